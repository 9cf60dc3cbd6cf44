package dev.pulsecache.bench.report;

import dev.pulsecache.bench.fault.FaultOutcome;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Compares the failed reads after each fault in two runs of one workload. */
public record FaultComparison(BenchReport cached, BenchReport uncached) {
  /** The share of reads that the cache may fail beyond those that fail without it. */
  private static final double TOLERANCE = 0.001;

  /** The result for one fault. */
  enum Outcome {
    NO_WORSE,
    WORSE,
    /** Dropping all caches has no counterpart without a cache. */
    EXEMPT,
    NOT_RUN
  }

  private record Row(FaultOutcome cached, FaultOutcome uncached) {}

  /**
   * Returns whether both runs were correct, and every fault ran and was no worse with the cache.
   */
  public boolean hasPassed() {
    return cached.hasPassed()
        && uncached.hasPassed()
        && listRows().stream()
            .map(row -> compareFault(row.cached, row.uncached))
            .allMatch(outcome -> outcome == Outcome.NO_WORSE || outcome == Outcome.EXEMPT);
  }

  public String formatTable() {
    var table =
        new StringBuilder(
            String.format(
                Locale.ROOT,
                "Failed reads: %s at %,.0f requests/s, off at %,.0f requests/s%n%8s %9s %9s  %-9s %s%n",
                cached.mode(),
                cached.scored().offeredRps(),
                uncached.scored().offeredRps(),
                "at",
                cached.mode(),
                "off",
                "result",
                "fault"));
    for (Row row : listRows()) {
      table.append(
          String.format(
              Locale.ROOT,
              "%6.1f s %9s %9s  %-9s %s%n",
              row.cached.atS(),
              formatShare(row.cached.impact(), row.uncached.impact()),
              formatShare(row.uncached.impact(), row.cached.impact()),
              compareFault(row.cached, row.uncached),
              row.cached.describeFault()));
    }
    return table + "Comparison " + (hasPassed() ? "PASSED" : "FAILED") + "\n";
  }

  static Outcome compareFault(FaultOutcome cached, FaultOutcome uncached) {
    FaultOutcome.Impact cachedImpact = cached.impact();
    FaultOutcome.Impact uncachedImpact = uncached.impact();
    if (cachedImpact == null || uncachedImpact == null) {
      return Outcome.NOT_RUN;
    }
    if (cached.dropsAllCaches()) {
      return Outcome.EXEMPT;
    }
    return computeShare(cachedImpact, uncachedImpact)
            > computeShare(uncachedImpact, cachedImpact) + TOLERANCE
        ? Outcome.WORSE
        : Outcome.NO_WORSE;
  }

  /** Returns the share of failed reads of {@code impact} over the longer of the two windows. */
  private static double computeShare(FaultOutcome.Impact impact, FaultOutcome.Impact other) {
    int durationS = Math.max(1, impact.endS() - impact.startS());
    return impact.readErrorShare() * durationS / Math.max(durationS, other.endS() - other.startS());
  }

  private List<Row> listRows() {
    List<FaultOutcome> first = sortByPlan(cached);
    List<FaultOutcome> second = sortByPlan(uncached);
    return IntStream.range(0, first.size())
        .mapToObj(index -> new Row(first.get(index), second.get(index)))
        .toList();
  }

  private static List<FaultOutcome> sortByPlan(BenchReport report) {
    return report.faults().stream()
        .sorted(
            Comparator.comparingDouble(FaultOutcome::atS)
                .thenComparing(FaultOutcome::action)
                .thenComparing(fault -> fault.targets().toString()))
        .toList();
  }

  private static String formatShare(
      FaultOutcome.@Nullable Impact impact, FaultOutcome.@Nullable Impact other) {
    return impact == null || other == null
        ? "-"
        : String.format(Locale.ROOT, "%.3f%%", 100 * computeShare(impact, other));
  }
}
