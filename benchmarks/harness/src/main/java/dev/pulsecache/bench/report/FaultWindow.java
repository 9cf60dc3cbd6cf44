package dev.pulsecache.bench.report;

import dev.pulsecache.bench.fault.FaultOutcome;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The seconds {@code [startS, endS)} whose failures are attributed to a fault: from its actual
 * start until it has been undone and the cluster has recovered.
 *
 * @param errorsEndS the end of its last second above the error limit, or null if it has none
 */
record FaultWindow(int startS, int endS, @Nullable Integer errorsEndS) {
  private static final double MAX_ERROR_SHARE = 0.001;

  /** A recovery counts once it has lasted this long, or until the next fault. */
  private static final int STABLE_DURATION_S = 5;

  private static final int MIN_DURATION_S = 10;

  /** {@code errorShares} has one value for each second of the traffic. */
  static FaultWindow compute(FaultOutcome fault, List<FaultOutcome> faults, double[] errorShares) {
    int trafficEndS = errorShares.length;
    int faultStartS = Math.min(trafficEndS, Objects.requireNonNull(fault.startS()).intValue());
    int startS = faultStartS;
    int undoneS = fault.endS() == null ? trafficEndS : (int) Math.ceil(fault.endS());
    int limitS = Math.max(startS + MIN_DURATION_S, undoneS + STABLE_DURATION_S);
    // Requests count in the second in which they were due, and some were in flight at the start.
    if (hasErrors(errorShares, startS - 1) && !hasErrors(errorShares, startS - 2)) {
      startS--;
    }
    Integer errorsEndS = null;
    int second = startS;
    for (; second < Math.min(limitS, trafficEndS); second++) {
      if (second >= Math.max(undoneS, faultStartS + 1)
          && !hasErrors(errorShares, second - 1)
          && startsIn(faults, second)) {
        break;
      }
      if (hasErrors(errorShares, second)) {
        errorsEndS = second + 1;
        limitS = Math.max(limitS, errorsEndS + STABLE_DURATION_S);
      }
    }
    return new FaultWindow(startS, second, errorsEndS);
  }

  private static boolean hasErrors(double[] errorShares, int second) {
    return second >= 0 && errorShares[second] > MAX_ERROR_SHARE;
  }

  private static boolean startsIn(List<FaultOutcome> faults, int second) {
    return faults.stream()
        .map(FaultOutcome::startS)
        .anyMatch(startS -> startS != null && startS.intValue() == second);
  }
}
