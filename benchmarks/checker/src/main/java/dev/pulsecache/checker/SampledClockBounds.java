package dev.pulsecache.checker;

import java.util.Arrays;
import java.util.List;

/**
 * Bounds a generator's monotonic clock by exchanges with the reference clock. The reference clock
 * was read between the two local readings of an exchange, whatever the network's delays. Between
 * exchanges the bounds widen at the largest difference between the two clocks' rates.
 */
public final class SampledClockBounds implements ClockBounds {
  /**
   * A reading of the reference clock, and the local times before the request and after the reply.
   */
  public record Exchange(long sentNs, long referenceNs, long receivedNs) {}

  private final UpperBound upperBound;

  /** A lower bound is an upper bound of the negated times. */
  private final UpperBound negatedLowerBound;

  /**
   * Creates the bounds.
   *
   * @param exchanges at least one; consecutive and in time order
   * @param maxDrift the largest relative difference between the clocks' rates
   * @throws IllegalArgumentException if the exchanges show a larger difference
   */
  public SampledClockBounds(List<Exchange> exchanges, double maxDrift) {
    upperBound =
        new UpperBound(
            exchanges.stream().mapToLong(Exchange::sentNs).toArray(),
            exchanges.stream().mapToLong(Exchange::referenceNs).toArray(),
            maxDrift);
    negatedLowerBound =
        new UpperBound(
            exchanges.reversed().stream().mapToLong(exchange -> -exchange.receivedNs).toArray(),
            exchanges.reversed().stream().mapToLong(exchange -> -exchange.referenceNs).toArray(),
            maxDrift);
    for (Exchange exchange : exchanges) {
      if (toEarliestNs(exchange.sentNs) > toLatestNs(exchange.sentNs)) {
        throw new IllegalArgumentException(
            "the clocks' rates differ by more than " + maxDrift + " near " + exchange);
      }
    }
  }

  @Override
  public long toEarliestNs(long localNs) {
    return -negatedLowerBound.computeBoundNs(-localNs);
  }

  @Override
  public long toLatestNs(long localNs) {
    return upperBound.computeBoundNs(localNs);
  }

  /** The lower envelope of the bounds that a set of points gives. */
  private static final class UpperBound {
    private final long[] localTimesNs;
    private final long[] boundsNs;
    private final double maxDrift;

    UpperBound(long[] localTimesNs, long[] boundsNs, double maxDrift) {
      this.localTimesNs = localTimesNs;
      this.boundsNs = boundsNs;
      this.maxDrift = maxDrift;
      for (int index = 1; index < boundsNs.length; index++) {
        boundsNs[index] = Math.min(boundsNs[index], extrapolateNs(index - 1, localTimesNs[index]));
      }
      for (int index = boundsNs.length - 2; index >= 0; index--) {
        boundsNs[index] = Math.min(boundsNs[index], extrapolateNs(index + 1, localTimesNs[index]));
      }
    }

    long computeBoundNs(long localNs) {
      int found = Arrays.binarySearch(localTimesNs, localNs);
      int next = found < 0 ? -found - 1 : found;
      return Math.min(
          extrapolateNs(Math.max(next - 1, 0), localNs),
          extrapolateNs(Math.min(next, boundsNs.length - 1), localNs));
    }

    private long extrapolateNs(int index, long localNs) {
      long elapsedNs = localNs - localTimesNs[index];
      return boundsNs[index] + elapsedNs + (long) Math.ceil(Math.abs(elapsedNs) * maxDrift);
    }
  }
}
