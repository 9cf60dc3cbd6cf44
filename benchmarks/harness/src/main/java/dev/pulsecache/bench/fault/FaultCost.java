package dev.pulsecache.bench.fault;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.pulsecache.bench.load.LoadStatistics;
import dev.pulsecache.bench.load.RequestStatistics;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.DoublePredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What clients saw at the start of a fault, while it lasted, and when its targets returned. The end
 * of the traffic shortens each period.
 *
 * @param lostCheckoutSeconds the lost checkouts of the first 20 s, or until the next fault, divided
 *     by the checkouts offered per second; null without checkouts
 * @param outage from 10 s after the start until the undoing begins; null if that is earlier
 * @param recovery from then until 30 s after it is complete, or until the next fault; null if the
 *     fault lasted until the traffic ended
 */
public record FaultCost(
    @Nullable Double lostCheckoutSeconds,
    long checkoutCount,
    long lostCheckoutCount,
    @Nullable Phase outage,
    @JsonProperty("return") @Nullable Phase recovery) {
  private static final int CHECKOUT_WINDOW_S = 20;
  private static final int FAILOVER_S = 10;
  private static final int RETURN_S = 30;

  /**
   * The requests that were due in {@code [startS, endS)}.
   *
   * @param maxErrorShare that of the worst second
   */
  public record Phase(
      int startS, int endS, double errorShare, double maxErrorShare, double readP99Ms) {
    private static @Nullable Phase measurePhase(LoadStatistics load, int startS, int endS) {
      if (startS >= endS) {
        return null;
      }
      RequestStatistics requests = load.getWindow(startS, endS);
      return new Phase(
          startS,
          endS,
          requests.getErrorShare(),
          IntStream.range(startS, endS)
              .mapToDouble(second -> load.getWindow(second, second + 1).getErrorShare())
              .max()
              .orElseThrow(),
          requests.getReadLatencyMs(99));
    }

    private String formatLine(String name) {
      return String.format(
          Locale.ROOT,
          "%s [%d, %d]: errors %.3f%% (worst second %.2f%%), read p99 %.1f ms",
          name,
          startS,
          endS,
          100 * errorShare,
          100 * maxErrorShare,
          readP99Ms);
    }
  }

  static FaultCost measureCost(
      FaultOutcome fault, List<FaultOutcome> faults, LoadStatistics load, int trafficEndS) {
    double exactStartS = Objects.requireNonNull(fault.startS());
    int startS = Math.min((int) exactStartS, trafficEndS);
    double undoneS = Objects.requireNonNullElse(fault.endS(), (double) trafficEndS);
    int undoS =
        (int)
            Math.min(
                trafficEndS, fault.durationS() > 0 ? exactStartS + fault.durationS() : undoneS);
    int returnEndS =
        findPeriodEndS(
            faults,
            otherStartS -> otherStartS > exactStartS && otherStartS >= undoS,
            Math.min(trafficEndS, (int) undoneS + RETURN_S));
    int checkoutEndS =
        findPeriodEndS(
            faults.stream().filter(FaultOutcome::injected).toList(),
            otherStartS -> otherStartS >= startS + 1,
            Math.min(trafficEndS, startS + CHECKOUT_WINDOW_S));
    RequestStatistics firstRequests = load.getWindow(startS, checkoutEndS);
    return new FaultCost(
        firstRequests.getLostCheckoutSeconds(checkoutEndS - startS),
        firstRequests.getCheckoutCount(),
        firstRequests.getLostCheckoutCount(),
        Phase.measurePhase(load, startS + FAILOVER_S, undoS),
        Phase.measurePhase(load, undoS, returnEndS));
  }

  /** Returns the second of the first start that {@code isLater} accepts, or {@code maxEndS}. */
  private static int findPeriodEndS(
      List<FaultOutcome> faults, DoublePredicate isLater, int maxEndS) {
    return faults.stream()
        .flatMap(fault -> Stream.ofNullable(fault.startS()))
        .filter(isLater::test)
        .mapToInt(Double::intValue)
        .reduce(maxEndS, Math::min);
  }

  /** Returns one line for each figure that was measured. */
  public List<String> formatLines() {
    List<String> lines = new ArrayList<>();
    if (lostCheckoutSeconds != null) {
      lines.add(
          String.format(
              Locale.ROOT,
              "%.2f lost checkout-seconds (%,d of %,d checkouts)",
              lostCheckoutSeconds,
              lostCheckoutCount,
              checkoutCount));
    }
    if (outage != null) {
      lines.add(outage.formatLine("outage"));
    }
    if (recovery != null) {
      lines.add(recovery.formatLine("return"));
    }
    return lines;
  }
}
