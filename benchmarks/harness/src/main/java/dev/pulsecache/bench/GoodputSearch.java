package dev.pulsecache.bench;

import dev.pulsecache.bench.report.GoodputResult;
import dev.pulsecache.bench.report.PeriodReport;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Finds the highest rate that meets the goodput limits for 30 seconds.
 *
 * <p>Short probes raise the rate geometrically until one fails, then bisect. One failure does not
 * bound the search, because a process may still be compiling or pausing: once the bisection has
 * converged, the lowest failed rate is probed again, and the search goes on above it if it passes.
 * The confirmation then lowers the rate until it holds for the full period.
 */
final class GoodputSearch {
  /** Offers {@code rateFactor} times the workload's rate, and measures {@code durationS} of it. */
  interface Prober {
    PeriodReport runProbe(double rateFactor, int durationS)
        throws IOException, InterruptedException;
  }

  private static final double MAX_READ_P50_MS = 5;
  private static final double MAX_READ_P99_MS = 25;
  private static final double MAX_WRITE_P99_MS = 50;
  private static final double MAX_ERROR_SHARE = 0.001;

  private static final int PROBE_DURATION_S = 8;
  private static final int CONFIRMATION_DURATION_S = 30;
  private static final int MAX_PROBE_COUNT = 24;
  private static final int MAX_CONFIRMATION_COUNT = 6;
  private static final double GROWTH = 1.6;
  private static final double RESOLUTION = 1.07;
  private static final double MIN_RATE_FACTOR = 1.0 / 32;

  /** Shares of the result that are probed only to complete the curve of latency against load. */
  private static final List<Double> PARTIAL_LOADS = List.of(0.6, 0.25);

  private final Prober prober;
  private final Consumer<String> progressLog;
  private final List<GoodputResult.Probe> probes = new ArrayList<>();
  private boolean appliesLatencyLimits = true;

  GoodputSearch(Prober prober, Consumer<String> progressLog) {
    this.prober = prober;
    this.progressLog = progressLog;
  }

  GoodputResult findGoodput() throws IOException, InterruptedException {
    double factor = searchRateFactor();
    if (factor == 0) {
      appliesLatencyLimits = false;
      factor = searchRateFactor();
    }
    for (double share : PARTIAL_LOADS) {
      double partialFactor = share * factor;
      if (factor > 0 && probes.stream().allMatch(probe -> probe.rateFactor() > partialFactor)) {
        passesProbe(partialFactor, PROBE_DURATION_S);
      }
    }
    boolean isConfirmed = false;
    for (int count = 1; factor > 0 && !isConfirmed && count <= MAX_CONFIRMATION_COUNT; count++) {
      isConfirmed = passesProbe(factor, CONFIRMATION_DURATION_S);
      factor *= 1 - 0.05 * count;
    }
    return new GoodputResult(isConfirmed, appliesLatencyLimits, List.copyOf(probes), null);
  }

  /** Returns the highest factor that passed a short probe, or 0. */
  private double searchRateFactor() throws IOException, InterruptedException {
    double passedFactor = 0;
    var failureCounts = new TreeMap<Double, Integer>();
    double factor = 1;
    while (factor >= MIN_RATE_FACTOR && probes.size() < MAX_PROBE_COUNT) {
      if (passesProbe(factor, PROBE_DURATION_S)) {
        passedFactor = factor;
        if (failureCounts.containsKey(factor)) {
          // The cluster has become faster, so its earlier failures no longer bound it.
          failureCounts.clear();
        }
      } else if (failureCounts.merge(factor, 1, Integer::sum) == 2) {
        break;
      }
      if (failureCounts.isEmpty()) {
        factor *= GROWTH;
      } else if (passedFactor == 0) {
        factor /= 2;
      } else {
        double failedFactor = failureCounts.firstKey();
        factor =
            failedFactor > passedFactor * RESOLUTION
                ? Math.sqrt(passedFactor * failedFactor)
                : failedFactor;
      }
    }
    return passedFactor;
  }

  static boolean meetsLimits(PeriodReport figures, boolean appliesLatencyLimits) {
    boolean meetsLatencyLimits =
        figures.readP50Ms() <= MAX_READ_P50_MS
            && figures.readP99Ms() <= MAX_READ_P99_MS
            && figures.writeP99Ms() <= MAX_WRITE_P99_MS;
    return figures.achievedRps() > 0
        && figures.errorShare() <= MAX_ERROR_SHARE
        && (meetsLatencyLimits || !appliesLatencyLimits);
  }

  private boolean passesProbe(double factor, int durationS)
      throws IOException, InterruptedException {
    PeriodReport figures = prober.runProbe(factor, durationS);
    boolean passed = meetsLimits(figures, appliesLatencyLimits);
    probes.add(new GoodputResult.Probe(factor, passed, figures));
    progressLog.accept(
        "%d s probe %s: %s"
            .formatted(durationS, passed ? "passed" : "failed", figures.formatLine()));
    return passed;
  }
}
