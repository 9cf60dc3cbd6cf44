package dev.pulsecache.workload;

import dev.pulsecache.workload.expression.Bindings;
import dev.pulsecache.workload.expression.Expression;
import dev.pulsecache.workload.expression.Value;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * An open-loop source of requests.
 *
 * @param rate points joined by straight lines, in time order; the rate is zero outside them
 */
public record StreamSpec(
    int index,
    String name,
    Arrival arrival,
    boolean isScaled,
    List<RatePoint> rate,
    WeightedChoice<MixEntry> mix) {

  /** How the gaps between arrivals are distributed. */
  public enum Arrival {
    POISSON,
    EVEN
  }

  /** The arrival rate at one time. */
  public record RatePoint(double timeS, double arrivalsPerSecond) {
    /** Returns the point at {@code targetS} on the line from this point to {@code next}. */
    public RatePoint interpolateTo(RatePoint next, double targetS) {
      double slope = (next.arrivalsPerSecond - arrivalsPerSecond) / (next.timeS - timeS);
      return new RatePoint(targetS, arrivalsPerSecond + slope * (targetS - timeS));
    }
  }

  /**
   * What one arrival sends. Its bindings hold {@code t}, {@code seq} and {@code uid}, then one draw
   * from each of {@code variables}.
   *
   * @param requests the first request, then its follow-ups
   * @param isCheckout whether the requests count towards the lost checkout-seconds, as one checkout
   */
  public record MixEntry(
      List<Distribution> variables, List<Request> requests, int slotCount, boolean isCheckout) {
    /** Draws the variables of an arrival. */
    public Bindings drawBindings(RandomGenerator random, double timeS, long sequence, long uid) {
      var bindings = new Bindings(slotCount);
      bindings.set(0, Value.of((long) timeS));
      bindings.set(1, Value.of(sequence));
      bindings.set(2, Value.of(uid));
      for (int index = 0; index < variables.size(); index++) {
        bindings.set(3 + index, Value.of(variables.get(index).drawValue(random, timeS)));
      }
      return bindings;
    }
  }

  /** A call of the entry service, due {@code delay} after the previous request succeeded. */
  public record Request(EndpointSpec endpoint, List<Expression> arguments, Duration delay) {}

  /** Returns the highest number of arrivals per second. */
  public double getPeakRate() {
    return rate.stream().mapToDouble(RatePoint::arrivalsPerSecond).max().orElse(0);
  }

  public StreamSpec withRate(List<RatePoint> newRate) {
    return new StreamSpec(index, name, arrival, isScaled, newRate, mix);
  }
}
