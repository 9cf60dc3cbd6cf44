package dev.pulsecache.bench.report;

import dev.pulsecache.bench.fault.FaultOutcome;
import dev.pulsecache.bench.load.ObjectiveStatistics;
import dev.pulsecache.bench.load.RequestStatistics;
import dev.pulsecache.bench.process.CacheMode;
import dev.pulsecache.checker.CheckReport;
import dev.pulsecache.workload.Objective;
import dev.pulsecache.workload.Workload;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Everything that was observed while a cluster ran.
 *
 * @param goodput null unless the run was a goodput search
 * @param failures what failed the run besides violations
 */
public record RunRecord(
    Workload workload,
    CacheMode mode,
    int processCount,
    int serverCoreCount,
    double roundTripMs,
    Measurements measurements,
    List<FaultOutcome> faults,
    @Nullable GoodputResult goodput,
    List<String> failures) {

  /** Builds the report. {@code baseline} is that of the same load in mode {@code off}, if any. */
  public BenchReport createReport(CheckReport check, @Nullable BenchReport baseline)
      throws InterruptedException {
    PeriodReport scored =
        goodput == null
            ? measurements.getPeriod(workload.warmupS(), workload.durationS())
            : goodput.probes().getLast().figures();
    List<PeriodReport> timeline = new ArrayList<>();
    OverloadResult overload = goodput == null ? null : goodput.overload();
    int endS = (overload == null ? scored : overload.doubleLoad()).endS();
    for (int second = 0; second < endS; second++) {
      timeline.add(measurements.getPeriod(second, second + 1));
    }
    Map<String, Long> violations = new LinkedHashMap<>();
    new TreeMap<>(check.violationCounts())
        .forEach((invariant, count) -> violations.put(invariant.getName(), count));
    Map<String, Double> cpuCores = new TreeMap<>();
    measurements
        .servers()
        .getUsageByProcess(scored.startS(), scored.endS())
        .forEach(
            (id, usage) ->
                cpuCores.put(id, usage.cpuTimeNs() / 1e9 / (scored.endS() - scored.startS())));
    List<ObjectiveOutcome> objectives = new ArrayList<>();
    if (goodput == null) {
      for (ObjectiveStatistics statistics : measurements.load().getObjectives()) {
        scoreObjective(statistics, check, baseline, objectives);
      }
    }
    // The unsafe modes are compared at their rate within the other limits.
    boolean hasGoodput =
        goodput != null
            && goodput.confirmed()
            && (check.getViolationCount() == 0 || mode.isUnsafe());
    return new BenchReport(
        workload.name(),
        mode.toString(),
        workload.scale(),
        processCount,
        serverCoreCount,
        roundTripMs,
        scored,
        measurements.getCallsSaved(check, scored.startS(), scored.endS()),
        check.replyCount(),
        check.checkedCount(),
        violations,
        check.examples(),
        check.undecidedExamples(),
        failures,
        objectives,
        faults,
        hasGoodput ? scored.offeredRps() : null,
        goodput,
        cpuCores,
        timeline);
  }

  private void scoreObjective(
      ObjectiveStatistics statistics,
      CheckReport check,
      @Nullable BenchReport baseline,
      List<ObjectiveOutcome> outcomes)
      throws InterruptedException {
    Objective objective = statistics.getObjective();
    RequestStatistics requests = statistics.getRequests();
    int startS = objective.startS();
    int endS = Math.min(objective.endS(), workload.durationS());
    for (var limit : objective.limits().entrySet()) {
      Objective.Metric metric = limit.getKey();
      if (metric == Objective.Metric.MAX_CPU_VS_UNCACHED && baseline == null) {
        continue;
      }
      Double value = null;
      if (startS < endS && requests.getOfferedCount() > 0) {
        value =
            switch (metric) {
              case READ_P50_MS -> omitZero(requests.getReadLatencyMs(50));
              case READ_P99_MS -> omitZero(requests.getReadLatencyMs(99));
              case WRITE_P50_MS -> omitZero(requests.getWriteLatencyMs(50));
              case WRITE_P99_MS -> omitZero(requests.getWriteLatencyMs(99));
              case WRITE_MAX_MS -> omitZero(requests.getWriteLatencyMs(100));
              case MAX_ERROR_SHARE -> requests.getErrorShare();
              case MAX_GAP_S -> statistics.getMaxGapS(endS);
              case MIN_CALLS_SAVED -> measurements.getCallsSaved(check, startS, endS);
              case MAX_CPU_VS_UNCACHED ->
                  getCpuRatio(Objects.requireNonNull(baseline), startS, endS);
            };
      }
      outcomes.add(
          new ObjectiveOutcome(
              workload.streams().get(objective.streamIndex()).name(),
              metric.getFieldName(),
              limit.getValue(),
              value,
              value != null && metric.isMet(value, limit.getValue()),
              List.of(startS, objective.endS())));
    }
  }

  private @Nullable Double getCpuRatio(BenchReport baseline, int startS, int endS)
      throws InterruptedException {
    if (baseline.timeline().size() < endS) {
      return null;
    }
    double baselineCpuS =
        baseline.timeline().subList(startS, endS).stream()
            .mapToDouble(PeriodReport::serverCpuCores)
            .sum();
    return measurements.servers().getUsage(startS, endS).cpuTimeNs() / 1e9 / baselineCpuS;
  }

  /** A latency of zero means that no such request succeeded. */
  private static @Nullable Double omitZero(double latencyMs) {
    return latencyMs == 0 ? null : latencyMs;
  }
}
