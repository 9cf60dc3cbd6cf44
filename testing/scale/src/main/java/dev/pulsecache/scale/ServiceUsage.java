package dev.pulsecache.scale;

import dev.pulsecache.protocol.manager.ManagerStats;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The CPU time and the memory of one service's processes over a {@link Period}. */
final class ServiceUsage {
  /** The bytes are those of the fullest process, and are scaled like the budgets. */
  record Totals(
      long processCount,
      double cores,
      double maxProcessCores,
      long maxResultBytes,
      long maxDependencyBytes) {}

  private final Map<String, Long> busyNsByProcess = new HashMap<>();
  private long maxResultBytes;
  private long maxDependencyBytes;

  void addSample(String processId, long busyNs, @Nullable ManagerStats stats) {
    busyNsByProcess.merge(processId, busyNs, Long::sum);
    if (stats != null) {
      maxResultBytes = Math.max(maxResultBytes, stats.resultBytes());
      maxDependencyBytes = Math.max(maxDependencyBytes, stats.dependencyBytes());
    }
  }

  /** Returns the totals by service, in descending order of their cores. */
  static Map<String, Totals> summarize(Period period) {
    Map<String, Totals> totalsByService = new LinkedHashMap<>();
    period.usagesByService.entrySet().stream()
        .map(entry -> Map.entry(entry.getKey(), entry.getValue().computeTotals(period)))
        .sorted(Comparator.comparingDouble(entry -> -entry.getValue().cores()))
        .forEach(entry -> totalsByService.put(entry.getKey(), entry.getValue()));
    return totalsByService;
  }

  private Totals computeTotals(Period period) {
    LongSummaryStatistics busyNs =
        busyNsByProcess.values().stream().mapToLong(Long::longValue).summaryStatistics();
    return new Totals(
        busyNs.getCount(),
        period.toRate(busyNs.getSum()) / 1e9,
        period.toRate(busyNs.getMax()) / 1e9,
        maxResultBytes,
        maxDependencyBytes);
  }
}
