package dev.pulsecache.bench.report;

import dev.pulsecache.bench.cluster.StoreKind;
import dev.pulsecache.bench.fault.FaultOutcome;
import dev.pulsecache.bench.load.Balancing;
import dev.pulsecache.bench.load.ObjectiveStatistics;
import dev.pulsecache.bench.load.RequestStatistics;
import dev.pulsecache.bench.process.BenchmarkMode;
import dev.pulsecache.bench.process.Metric;
import dev.pulsecache.bench.service.WorkloadCodec;
import dev.pulsecache.workload.Objective;
import dev.pulsecache.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Everything that was observed while a cluster ran.
 *
 * @param endS the end of the traffic
 * @param search null unless the run was a goodput search
 * @param hosts empty on one machine
 * @param failures what failed the run besides violations
 */
public record RunRecord(
    Workload workload,
    BenchmarkMode mode,
    WorkloadCodec codec,
    StoreKind store,
    Balancing balancing,
    int processCount,
    int serverCoreCount,
    double roundTripMs,
    Duration zoneRoundTrip,
    int endS,
    Measurements measurements,
    List<FaultOutcome> faults,
    @Nullable GoodputResult search,
    List<HostReport> hosts,
    List<String> failures) {

  /**
   * Builds the report, without the results of the check. {@code baseline} is that of the same load
   * in mode {@code off}, if any.
   */
  public BenchReport createReport(@Nullable BenchReport baseline) {
    PeriodReport scored = getScoredPeriod();
    List<ObjectiveOutcome> objectives = new ArrayList<>();
    if (search == null) {
      for (ObjectiveStatistics statistics : measurements.load().getObjectives()) {
        scoreObjective(statistics, baseline, objectives);
      }
    }
    List<PeriodReport> timeline =
        IntStream.range(0, endS)
            .mapToObj(second -> measurements.getPeriod(second, second + 1))
            .toList();
    double[] errorShares = timeline.stream().mapToDouble(PeriodReport::errorShare).toArray();
    return new BenchReport(
        workload.name(),
        mode.toString(),
        codec.toString(),
        store.toString(),
        balancing.toString(),
        workload.scale(),
        processCount,
        serverCoreCount,
        roundTripMs,
        zoneRoundTrip.toNanos() / 1e6,
        scored,
        CheckSummary.ofUnchecked(
            measurements.load().getWindow(0, Integer.MAX_VALUE).getSuccessCount()),
        failures,
        objectives,
        faults.stream()
            .map(
                fault ->
                    measureImpact(fault, errorShares).withCost(faults, measurements.load(), endS))
            .sorted(
                Comparator.comparingDouble(
                    fault -> Objects.requireNonNullElse(fault.startS(), fault.atS())))
            .toList(),
        search,
        measurements.load().getWindow(scored.startS(), scored.endS()).getSuccessShareByEndpoint(),
        measurements.getCpuCoresByProcess(scored.startS(), scored.endS()),
        measurements.getMaxPauseMsByProcess(scored.startS(), scored.endS()),
        hosts,
        timeline);
  }

  private PeriodReport getScoredPeriod() {
    if (search == null) {
      return measurements.getPeriod(workload.warmupS(), workload.durationS());
    }
    GoodputResult.Capacity goodput = search.goodput();
    return (goodput == null ? search.probes().getLast() : goodput.confirmation()).figures();
  }

  private FaultOutcome measureImpact(FaultOutcome fault, double[] errorShares) {
    if (!fault.injected() || fault.startS() == null) {
      return fault;
    }
    var window = FaultWindow.compute(fault, faults, errorShares);
    RequestStatistics requests = measurements.load().getWindow(window.startS(), window.endS());
    return fault.withImpact(
        new FaultOutcome.Impact(
            window.startS(),
            window.endS(),
            window.errorsEndS(),
            requests.getFailureCount(),
            requests.getReadErrorShare()));
  }

  private void scoreObjective(
      ObjectiveStatistics statistics,
      @Nullable BenchReport baseline,
      List<ObjectiveOutcome> outcomes) {
    Objective objective = statistics.getObjective();
    RequestStatistics requests = statistics.getRequests();
    int startS = objective.startS();
    int windowEndS = Math.min(objective.endS(), endS);
    for (var limit : objective.limits().entrySet()) {
      Objective.Metric metric = limit.getKey();
      if (metric == Objective.Metric.MAX_CPU_VS_UNCACHED && baseline == null) {
        continue;
      }
      Double value = null;
      if (startS < windowEndS && requests.getOfferedCount() > 0) {
        value =
            metric == Objective.Metric.MAX_CPU_VS_UNCACHED
                ? getCpuRatio(Objects.requireNonNull(baseline), startS, windowEndS)
                : statistics.measureMetric(metric, windowEndS);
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

  private @Nullable Double getCpuRatio(BenchReport baseline, int startS, int windowEndS) {
    if (baseline.timeline().size() < windowEndS) {
      return null;
    }
    double baselineCpuS =
        baseline.timeline().subList(startS, windowEndS).stream()
            .mapToDouble(PeriodReport::serverCpuCores)
            .sum();
    return measurements.servers().getUsage(startS, windowEndS).getValue(Metric.CPU_TIME_NS)
        / 1e9
        / baselineCpuS;
  }
}
