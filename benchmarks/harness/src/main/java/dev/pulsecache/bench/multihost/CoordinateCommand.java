package dev.pulsecache.bench.multihost;

import dev.pulsecache.bench.FinalStateRecorder;
import dev.pulsecache.bench.RunDirectory;
import dev.pulsecache.bench.cluster.ClusterInspector;
import dev.pulsecache.bench.cluster.ClusterSampler;
import dev.pulsecache.bench.load.LoadStatistics;
import dev.pulsecache.bench.load.RunClock;
import dev.pulsecache.bench.report.BenchReport;
import dev.pulsecache.bench.report.Measurements;
import dev.pulsecache.bench.report.RunRecord;
import dev.pulsecache.bench.report.TextReport;
import dev.pulsecache.checker.CheckReport;
import dev.pulsecache.checker.ClockBounds;
import dev.pulsecache.checker.HistoryChecker;
import dev.pulsecache.checker.SampledClockBounds;
import dev.pulsecache.checker.history.HistoryWriter;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.config.ProcessConfig;
import dev.pulsecache.http.AdminClient;
import dev.pulsecache.launcher.local.ConcurrentTasks;
import dev.pulsecache.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.json.JsonMapper;

@Command(
    name = "coordinate",
    description =
        "Starts the generators' traffic, collects their histories, checks every reply and reports.")
final class CoordinateCommand implements Callable<Integer> {
  @Mixin ParticipantOptions options = new ParticipantOptions();

  private final List<HistoryChecker.Source> sources = new ArrayList<>();
  private final List<String> failures = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Plan plan = Plan.readPlan(options.planDirectory);
    ClusterConfig config = Plan.readClusterFile(options.planDirectory).getConfig();
    Path directory = RunDirectory.createEmptyDirectory(options.stateDirectory);
    Path historyFile = directory.resolve("coordinator.history");
    try (var server = new CoordinatorServer(plan, config, directory)) {
      RunRecord run;
      try (var history = new HistoryWriter(historyFile);
          var inspector = new ClusterInspector(() -> config)) {
        run = observeRun(plan, config, server, inspector, history);
      }
      sources.add(new HistoryChecker.Source(historyFile, ClockBounds.EXACT));
      System.err.println("checking the histories; the other hosts are no longer needed");
      CheckReport check =
          HistoryChecker.checkHistories(
              run.workload(), sources, Runtime.getRuntime().availableProcessors());
      BenchReport report = run.createReport(check, null);
      System.out.print(TextReport.formatReport(report));
      report.writeJson(directory.resolve("report.json"));
      return report.hasPassed() ? ExitCode.OK : ExitCode.SOFTWARE;
    }
  }

  private RunRecord observeRun(
      Plan plan,
      ClusterConfig config,
      CoordinatorServer server,
      ClusterInspector inspector,
      HistoryWriter history)
      throws IOException, InterruptedException {
    Workload workload = plan.parseWorkload();
    waitUntilReady(config);
    inspector.readRows(
        _ -> {
          throw new InvalidInputException(
              "a run starts from an empty store, but the cluster has rows; empty --data-dir on each store host");
        });
    double roundTripMs = inspector.measureRoundTripMs();
    System.err.println("waiting for " + plan.generatorCount() + " generators");
    RunClock clock = server.startRun(CoordinatorClient.PEER_TIMEOUT);
    System.err.println("second 0 of the run is " + Instant.now().minusNanos(clock.getTimeNs()));
    try (var sampler = new ClusterSampler(() -> config, clock, history.createRecorder())) {
      clock.sleepUntil(workload.durationS());
      System.err.println("collecting the histories");
      server.waitForUploads(CoordinatorClient.PEER_TIMEOUT);
      var measurements = new Measurements(new LoadStatistics(workload.objectives()), sampler);
      for (int index = 0; index < plan.generatorCount(); index++) {
        measurements
            .load()
            .addSnapshot(loadResult(server, index, config.lease().maxClockDrift()).statistics());
      }
      System.err.println(
          measurements.getPeriod(workload.warmupS(), workload.durationS()).formatLine());
      System.err.println("reading the final rows");
      new FinalStateRecorder(workload, history).recordFinalRows(inspector);
      return new RunRecord(
          workload,
          plan.mode(),
          config.getProcesses().size(),
          plan.serverCoreCount(),
          roundTripMs,
          measurements,
          List.of(),
          null,
          failures);
    }
  }

  private static void waitUntilReady(ClusterConfig config)
      throws IOException, InterruptedException {
    System.err.println("waiting for " + config.getProcesses().size() + " processes");
    long startNs = System.nanoTime();
    try (var client = new AdminClient(config, CoordinatorClient.REQUEST_TIMEOUT)) {
      ConcurrentTasks.runAll(
          config.getProcesses(),
          (ProcessConfig process) -> {
            while (!client.isReady(process.adminAddress()).join()) {
              if (System.nanoTime() - startNs > CoordinatorClient.PEER_TIMEOUT.toNanos()) {
                throw new IOException(
                    process.id() + " at " + process.adminAddress() + " is not ready");
              }
              Thread.sleep(Duration.ofSeconds(1));
            }
            return process;
          });
    }
  }

  private GeneratorResult loadResult(CoordinatorServer server, int index, double maxClockDrift)
      throws IOException {
    GeneratorResult result =
        JsonMapper.shared()
            .readValue(
                server.getFile(index, CoordinatorServer.FileKind.RESULT), GeneratorResult.class);
    failures.addAll(result.failures());
    try {
      var clock = new SampledClockBounds(result.clockExchanges(), maxClockDrift);
      sources.add(
          new HistoryChecker.Source(
              server.getFile(index, CoordinatorServer.FileKind.HISTORY), clock));
      LongSummaryStatistics widthsNs =
          result.clockExchanges().stream()
              .mapToLong(
                  exchange ->
                      clock.toLatestNs(exchange.sentNs()) - clock.toEarliestNs(exchange.sentNs()))
              .summaryStatistics();
      System.err.printf(
          Locale.ROOT,
          "generator %d: clock uncertainty mean %.2f ms, max %.2f ms%n",
          index,
          widthsNs.getAverage() / 1e6,
          widthsNs.getMax() / 1e6);
    } catch (IllegalArgumentException e) {
      throw new IOException(
          "the history of generator " + index + " cannot be checked: " + e.getMessage(), e);
    }
    return result;
  }
}
