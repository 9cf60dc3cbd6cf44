package dev.pulsecache.scale;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.checker.history.HistoryWriter;
import dev.pulsecache.checker.history.Recorder;
import dev.pulsecache.runtime.store.KeyValue;
import dev.pulsecache.scale.ScaleReport.Summary;
import dev.pulsecache.store.StoreNode;
import dev.pulsecache.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One run: start-up, warm-up, the scored period, and a period without traffic. */
final class ScaleRun {
  private static final long SAMPLE_INTERVAL_NS = 1_000_000_000;
  private static final long START_UP_NS = 1_000_000_000;
  private static final int CLIENT_COUNT = 16;
  private static final int ROWS_PER_PAGE = 100_000;

  private final ScaledWorkload scaled;
  private final SimulatedCluster cluster;
  private final @Nullable HistoryWriter history;
  private final Consumer<String> printer;
  private final List<Client> clients = new ArrayList<>();
  private final Sampler sampler;
  private final List<Summary> timeline = new ArrayList<>();

  ScaleRun(
      ScaledWorkload scaled,
      SimulatedCluster cluster,
      @Nullable HistoryWriter history,
      Consumer<String> printer) {
    this.scaled = scaled;
    this.cluster = cluster;
    this.history = history;
    this.printer = printer;
    this.sampler = new Sampler(cluster, clients);
  }

  ScaleReport runWorkload(long seed, boolean hasAffinity, Duration idleDuration) {
    Workload workload = cluster.workload;
    int processCount = cluster.getNodes().size();
    sampler.runAndSample(START_UP_NS);
    for (int index = 0; index < CLIENT_COUNT; index++) {
      clients.add(
          new Client(
              cluster,
              scaled,
              index,
              CLIENT_COUNT,
              hasAffinity,
              history == null ? null : history.createRecorder()));
    }
    FaultSchedule.scheduleFaults(cluster, scaled);
    printer.accept(Summary.HEADER);
    long warmUpEndNs = scaled.toSimulatedNs(workload.warmupS());
    runTraffic(0, warmUpEndNs, new Period());
    var scored = new Period();
    runTraffic(warmUpEndNs, scaled.toSimulatedNs(workload.durationS()), scored);
    Summary summary = Summary.summarize(workload.durationS(), scored, sampler);
    var breakdown = ScaleReport.Breakdown.summarize(scored, sampler);
    var idle = new Period();
    sampler.runAndSample(idleDuration.toNanos() / 2);
    sampler.runAndSample(idleDuration.toNanos() / 2, idle);
    var idleCost =
        new ScaleReport.Idle(
            sampler.countLinks(),
            idle.toRate(idle.frameCount),
            idle.toRate(idle.getBusyNs()) / 1e9);
    if (history != null) {
      cluster.simulation.runUntil(
          () -> clients.stream().allMatch(Client::isIdle),
          workload.client().timeout().multipliedBy(2));
      recordFinalRows(history.createRecorder());
    }
    Throwable failure = cluster.simulation.getFirstFailure();
    if (failure != null) {
      throw new IllegalStateException("a task on an event loop failed", failure);
    }
    return new ScaleReport(
        workload.name(),
        workload.scale(),
        scaled.keyShare(),
        seed,
        processCount,
        scored.frameCountsByHost.size(),
        summary,
        breakdown,
        idleCost,
        timeline,
        null);
  }

  private void runTraffic(long startNs, long endNs, Period total) {
    for (long timeNs = startNs; timeNs < endNs; timeNs += SAMPLE_INTERVAL_NS) {
      var interval = new Period();
      sampler.runAndSample(Math.min(SAMPLE_INTERVAL_NS, endNs - timeNs), interval, total);
      timeline.add(
          Summary.summarize(
              (timeNs + interval.durationNs) / 1e9 / scaled.keyShare(), interval, sampler));
      printer.accept(timeline.getLast().formatRow());
    }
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
