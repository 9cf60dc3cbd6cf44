package dev.pulsecache.scale;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.bench.fault.FaultOutcome;
import dev.pulsecache.bench.load.Balancing;
import dev.pulsecache.bench.load.LoadStatistics;
import dev.pulsecache.bench.load.ObjectiveStatistics;
import dev.pulsecache.bench.load.RequestStatistics;
import dev.pulsecache.bench.report.ObjectiveOutcome;
import dev.pulsecache.checker.history.HistoryWriter;
import dev.pulsecache.checker.history.Recorder;
import dev.pulsecache.store.StoreNode;
import dev.pulsecache.store.client.KeyValue;
import dev.pulsecache.workload.Objective;
import dev.pulsecache.workload.Workload;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One run: start-up, warm-up, the scored period, and a period without traffic. */
final class ScaleRun {

  static final long START_UP_NS = 1_000_000_000;
  private static final int CLIENT_COUNT = 16;
  private static final int ROWS_PER_PAGE = 100_000;

  private record Interval(int startS, int endS, Period period) {}

  private final ScaledWorkload scaled;
  private final SimulatedCluster cluster;
  private final @Nullable HistoryWriter history;
  private final Consumer<String> printer;
  private final List<LoadClient> clients = new ArrayList<>();
  private final Sampler sampler;
  private final List<Summary> timeline = new ArrayList<>();
  private final LoadStatistics statistics;

  /** The sampled intervals, until all their requests have ended. */
  private final Queue<Interval> openIntervals = new ArrayDeque<>();

  ScaleRun(
      ScaledWorkload scaled,
      SimulatedCluster cluster,
      @Nullable HistoryWriter history,
      List<String> meterNames,
      Consumer<String> printer) {
    this.scaled = scaled;
    this.cluster = cluster;
    this.history = history;
    this.printer = printer;
    this.sampler = new Sampler(cluster, meterNames);
    this.statistics = new LoadStatistics(cluster.workload.objectives());
  }

  ScaleReport runWorkload(long seed, Balancing balancing, Duration idleDuration) {
    Workload workload = cluster.workload;
    int processCount = cluster.getNodes().size();
    sampler.runAndSample(START_UP_NS);
    for (int index = 0; index < CLIENT_COUNT; index++) {
      clients.add(
          new LoadClient(
              cluster,
              scaled,
              index,
              CLIENT_COUNT,
              balancing,
              statistics,
              history == null ? null : history.createRecorder()));
    }
    List<FaultOutcome> faults = FaultSchedule.scheduleFaults(cluster, scaled).getOutcomes();
    printer.accept(Summary.HEADER);
    runTraffic(0, workload.warmupS(), new Period());
    var scored = new Period();
    runTraffic(workload.warmupS(), workload.durationS(), scored);
    Map<String, Long> linkCountsByEdge = sampler.countLinksByEdge();
    var idle = new Period();
    sampler.runAndSample(idleDuration.toNanos() / 2);
    sampler.runAndSample(idleDuration.toNanos() / 2, idle);
    var idleCost =
        new ScaleReport.Idle(
            idle.linkCount, idle.toRate(idle.frameCount), idle.toRate(idle.getBusyNs()) / 1e9);
    reportEndedIntervals();
    while (!openIntervals.isEmpty() || !clients.stream().allMatch(LoadClient::isIdle)) {
      cluster.simulation.runFor(Duration.ofSeconds(1));
      reportEndedIntervals();
    }
    scored.requests = statistics.getWindow(workload.warmupS(), workload.durationS());
    if (history != null) {
      recordFinalRows(history.createRecorder());
    }
    Throwable failure = cluster.simulation.getFirstFailure();
    if (failure != null) {
      throw new IllegalStateException("a task on an event loop failed", failure);
    }
    return new ScaleReport(
        workload.name(),
        cluster.codec.toString(),
        workload.scale(),
        scaled.keyShare(),
        seed,
        processCount,
        scored.frameCountsByHost.size(),
        Summary.summarize(workload.warmupS(), workload.durationS(), scored),
        ScaleReport.Breakdown.summarize(scored, linkCountsByEdge),
        idleCost,
        timeline,
        scoreObjectives(),
        faults.stream()
            .map(fault -> fault.withCost(faults, statistics, workload.durationS()))
            .toList(),
        null);
  }

  /** Samples whole seconds of the schedule, about one simulated second at a time. */
  private void runTraffic(int startS, int endS, Period total) {
    int stepS = startS < scaled.realTimeStartS() ? (int) Math.round(1 / scaled.keyShare()) : 1;
    for (int timeS = startS; timeS < endS; timeS += stepS) {
      var interval = new Interval(timeS, Math.min(timeS + stepS, endS), new Period());
      sampler.runAndSample(
          scaled.toSimulatedNs(interval.endS) - scaled.toSimulatedNs(timeS),
          interval.period,
          total);
      openIntervals.add(interval);
      reportEndedIntervals();
    }
  }

  private void reportEndedIntervals() {
    while (!openIntervals.isEmpty()) {
      Interval interval = openIntervals.element();
      RequestStatistics requests = statistics.getWindow(interval.startS, interval.endS);
      if (requests.getSuccessCount() + requests.getFailureCount() < requests.getOfferedCount()) {
        return;
      }
      openIntervals.remove();
      interval.period.requests = requests;
      timeline.add(Summary.summarize(interval.startS, interval.endS, interval.period));
      printer.accept(timeline.getLast().formatRow());
    }
  }

  /** Omits the objectives whose window starts after the run. */
  private List<ObjectiveOutcome> scoreObjectives() {
    List<ObjectiveOutcome> outcomes = new ArrayList<>();
    for (ObjectiveStatistics measured : statistics.getObjectives()) {
      Objective objective = measured.getObjective();
      int endS = Math.min(objective.endS(), cluster.workload.durationS());
      if (objective.startS() < endS) {
        String stream = cluster.workload.streams().get(objective.streamIndex()).name();
        objective
            .limits()
            .forEach(
                (metric, limit) -> {
                  Double value = measured.measureMetric(metric, endS);
                  boolean isMet = value != null && metric.isMet(value, limit);
                  outcomes.add(
                      new ObjectiveOutcome(
                          stream,
                          metric.getFieldName(),
                          limit,
                          value,
                          isMet,
                          List.of(objective.startS(), endS)));
                });
      }
    }
    return outcomes;
  }

  private void recordFinalRows(Recorder recorder) {
    for (int shard = 0; shard < cluster.getConfig().store().shardCount(); shard++) {
      StoreNode leader = requireNonNull(cluster.findLeader(shard).store);
      for (byte[] afterKey = new byte[0]; ; ) {
        List<KeyValue> rows =
            cluster.simulation.runUntilDone(
                leader.listRows(afterKey, ROWS_PER_PAGE), Duration.ofSeconds(10));
        rows.forEach(
            row ->
                recorder.recordEvent(
                    cluster.schema.decodeRow(row.key(), requireNonNull(row.value()))));
        if (rows.isEmpty()) {
          break;
        }
        afterKey = rows.getLast().key();
      }
    }
  }
}
