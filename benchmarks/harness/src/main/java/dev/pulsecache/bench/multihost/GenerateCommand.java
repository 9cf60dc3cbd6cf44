package dev.pulsecache.bench.multihost;

import dev.pulsecache.bench.FinalStateRecorder;
import dev.pulsecache.bench.WorkloadOptions;
import dev.pulsecache.bench.load.LoadGenerator;
import dev.pulsecache.bench.load.LoadStatistics;
import dev.pulsecache.bench.load.RunClock;
import dev.pulsecache.bench.load.TrafficShare;
import dev.pulsecache.checker.SampledClockBounds;
import dev.pulsecache.checker.history.HistoryWriter;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.config.InstanceConfig;
import dev.pulsecache.config.ServiceConfig;
import dev.pulsecache.workload.Workload;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "generate",
    description =
        "Offers one generator's share of the traffic and sends its history to the coordinator.")
final class GenerateCommand implements Callable<Integer> {
  /** Bounds a generator's connection pools and health probes in a large cluster. */
  private static final int GATEWAYS_PER_GENERATOR = 32;

  private static final Duration CLOCK_INTERVAL = Duration.ofMillis(100);

  @Mixin ParticipantOptions options = new ParticipantOptions();

  @Option(
      names = "--index",
      required = true,
      paramLabel = "N",
      description = "This generator's index, from 0.")
  int index;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "The number of event loops. Default: half of the cores.")
  int threadCount = Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2);

  @Override
  public Integer call() throws IOException, InterruptedException {
    Plan plan = Plan.readPlan(options.planDirectory);
    WorkloadOptions.checkRange("--index", index, 0, plan.generatorCount() - 1);
    WorkloadOptions.checkRange("--threads", threadCount, 1, 1024);
    ClusterFile file = Plan.readClusterFile(options.planDirectory);
    // With affinity, every generator must map a key to the same gateway.
    ClusterConfig config =
        plan.balancing().hasAffinity()
            ? file.getConfig()
            : selectGateways(file, index, plan.generatorCount());
    Path historyFile =
        Files.createDirectories(options.stateDirectory).resolve("history-" + index + ".bin");
    try (var coordinator = new CoordinatorClient(plan, config, plan.listGenerators().get(index))) {
      ConnectivityProbe.probeHosts(plan, coordinator);
      try (var history = new HistoryWriter(historyFile)) {
        offerTraffic(plan, config, coordinator, history);
      }
      try (InputStream history = Files.newInputStream(historyFile)) {
        coordinator.uploadFile(CoordinatorMessages.FileKind.HISTORY, history);
      }
      coordinator.reportStage(Stage.FINISHED, List.of(), List.of());
    }
    return ExitCode.OK;
  }

  /** Returns a cluster of one generator's gateways. Every gateway has equally many generators. */
  static ClusterConfig selectGateways(ClusterFile file, int generatorIndex, int generatorCount) {
    List<InstanceConfig> gateways =
        file.getConfig().services().values().stream()
            .filter(ServiceConfig::entry)
            .flatMap(service -> service.instances().stream())
            .toList();
    int count = gateways.size();
    int overlap =
        Math.min(generatorCount, Math.ceilDiv(GATEWAYS_PER_GENERATOR * generatorCount, count));
    return file.withProcesses(
            IntStream.range(
                    generatorIndex * count / generatorCount,
                    (generatorIndex + overlap) * count / generatorCount)
                .mapToObj(position -> gateways.get(position % count))
                .toList())
        .getConfig();
  }

  private void offerTraffic(
      Plan plan, ClusterConfig config, CoordinatorClient coordinator, HistoryWriter history)
      throws IOException, InterruptedException {
    Workload workload = plan.parseWorkload();
    coordinator.passBarrier(Stage.READY, List.of());
    RunClock clock = coordinator.alignClock();
    Queue<SampledClockBounds.Exchange> exchanges =
        new ConcurrentLinkedQueue<>(List.of(coordinator.exchangeTimestamps(clock)));
    List<Thread> threads = new ArrayList<>();
    try (var reporter = new ProgressReporter(coordinator, clock, workload.durationS());
        var generator =
            new LoadGenerator(
                workload,
                () -> config,
                plan.balancing(),
                history,
                clock,
                threadCount,
                new TrafficShare(index, plan.generatorCount()))) {
      Thread.Builder builder = Thread.ofPlatform().name("sampler-", 0).daemon();
      threads.add(builder.start(() -> sampleClock(coordinator, clock, exchanges)));
      threads.add(builder.start(() -> reportProgress(reporter, clock, generator.getStatistics())));
      generator.runStreams(workload.streams(), workload.durationS());
      coordinator.uploadJson(
          CoordinatorMessages.FileKind.STATISTICS, generator.getStatistics().createSnapshot());
      coordinator.passBarrier(Stage.TRAFFIC_ENDED, List.of());
      List<String> failures =
          new FinalStateRecorder(workload, history)
              .replayRecentReads(generator, workload.durationS());
      coordinator.uploadJson(CoordinatorMessages.FileKind.CLOCK_EXCHANGES, List.copyOf(exchanges));
      // An upload would compete with the final rows for the coordinator's network.
      coordinator.passBarrier(Stage.REPLAYED, failures);
    } finally {
      threads.forEach(Thread::interrupt);
    }
  }

  /** Reports the requests of each interval a second after its end, when most are complete. */
  private static void reportProgress(
      ProgressReporter reporter, RunClock clock, LoadStatistics load) {
    int intervalS = CoordinatorMessages.PROGRESS_INTERVAL_S;
    try {
      for (int timeS = 0; ; timeS++) {
        clock.sleepUntil(timeS);
        reporter.addSamples(
            List.of(),
            timeS % intervalS == 1 ? load.createSnapshot(timeS - 1 - intervalS, timeS - 1) : null);
      }
    } catch (InterruptedException _) {
      // The run has ended.
    }
  }

  private static void sampleClock(
      CoordinatorClient coordinator, RunClock clock, Queue<SampledClockBounds.Exchange> exchanges) {
    try {
      while (true) {
        Thread.sleep(CLOCK_INTERVAL);
        exchanges.add(coordinator.exchangeTimestamps(clock));
      }
    } catch (InterruptedException | IOException _) {
      // The clock's bounds widen after the last exchange, and remain valid.
    }
  }
}
