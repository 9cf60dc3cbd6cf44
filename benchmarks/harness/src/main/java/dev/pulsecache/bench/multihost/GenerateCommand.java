package dev.pulsecache.bench.multihost;

import dev.pulsecache.bench.FinalStateRecorder;
import dev.pulsecache.bench.WorkloadOptions;
import dev.pulsecache.bench.load.LoadGenerator;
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
import java.nio.file.Files;
import java.nio.file.Path;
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
    ClusterConfig config =
        selectGateways(Plan.readClusterFile(options.planDirectory), index, plan.generatorCount());
    Path historyFile =
        Files.createDirectories(options.stateDirectory).resolve("history-" + index + ".bin");
    try (var coordinator = new CoordinatorClient(plan, config, index)) {
      GeneratorResult result;
      try (var history = new HistoryWriter(historyFile)) {
        result = offerTraffic(plan, config, coordinator, history);
      }
      coordinator.uploadResults(historyFile, result);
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

  private GeneratorResult offerTraffic(
      Plan plan, ClusterConfig config, CoordinatorClient coordinator, HistoryWriter history)
      throws IOException, InterruptedException {
    Workload workload = plan.parseWorkload();
    RunClock clock = coordinator.joinRun();
    Queue<SampledClockBounds.Exchange> exchanges =
        new ConcurrentLinkedQueue<>(List.of(coordinator.exchangeTimestamps(clock)));
    Thread clockThread =
        Thread.ofPlatform()
            .name("clock-sampler")
            .daemon()
            .start(() -> sampleClock(coordinator, clock, exchanges));
    try (var generator =
        new LoadGenerator(
            workload,
            () -> config,
            history,
            clock,
            threadCount,
            new TrafficShare(index, plan.generatorCount()))) {
      generator.runStreams(workload.streams(), workload.durationS());
      List<String> failures =
          new FinalStateRecorder(workload, history)
              .replayRecentReads(generator, workload.durationS());
      return new GeneratorResult(
          generator.getStatistics().createSnapshot(), List.copyOf(exchanges), failures);
    } finally {
      clockThread.interrupt();
    }
  }

  private static void sampleClock(
      CoordinatorClient coordinator, RunClock clock, Queue<SampledClockBounds.Exchange> exchanges) {
    try {
      while (true) {
        Thread.sleep(CoordinatorClient.POLL_INTERVAL);
        exchanges.add(coordinator.exchangeTimestamps(clock));
      }
    } catch (InterruptedException | IOException _) {
      // The clock's bounds widen after the last exchange, and remain valid.
    }
  }
}
