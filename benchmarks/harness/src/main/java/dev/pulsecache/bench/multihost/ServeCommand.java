package dev.pulsecache.bench.multihost;

import dev.pulsecache.bench.cluster.BenchCluster;
import dev.pulsecache.bench.cluster.ClusterInspector;
import dev.pulsecache.bench.cluster.ClusterSampler;
import dev.pulsecache.bench.cluster.CollectorLog;
import dev.pulsecache.bench.fault.FaultInjector;
import dev.pulsecache.bench.fault.FaultOutcome;
import dev.pulsecache.bench.load.RunClock;
import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.workload.Workload;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "serve",
    description =
        "Runs one host's processes until the run ends, samples them, and injects the plan's faults into them.")
final class ServeCommand implements Callable<Integer> {
  @Mixin ParticipantOptions options = new ParticipantOptions();

  @Option(
      names = "--host",
      required = true,
      paramLabel = "HOST",
      description = "This host's name in the plan.")
  String host = "";

  @Override
  public Integer call() throws IOException, InterruptedException {
    Plan plan = Plan.readPlan(options.planDirectory);
    ClusterFile file = Plan.readClusterFile(options.planDirectory);
    String name = host.toLowerCase(Locale.ROOT);
    if (!plan.hosts().contains(name)) {
      throw new InvalidInputException(
          "--host: expected one of " + Barriers.formatNames(plan.hosts()) + ", found " + host);
    }
    try (var _ = new ConnectivityProbe(name, plan.probePort());
        var coordinator = new CoordinatorClient(plan, file.getConfig(), name)) {
      ConnectivityProbe.probeHosts(plan, coordinator);
      try (BenchCluster servers = startProcesses(plan, file, coordinator)) {
        coordinator.passBarrier(Stage.READY, List.of());
        observeRun(plan.parseWorkload(), servers, coordinator);
      }
    }
    return ExitCode.OK;
  }

  private BenchCluster startProcesses(Plan plan, ClusterFile file, CoordinatorClient coordinator)
      throws IOException, InterruptedException {
    try {
      return BenchCluster.startProcesses(
          options.stateDirectory,
          file,
          plan.launchOptions().withHosts(List.of(coordinator.sender.name())),
          new CollectorLog(options.stateDirectory.resolve("collector-logs")));
    } catch (IOException | InvalidInputException e) {
      coordinator.reportStage(Stage.READY, List.of(String.valueOf(e.getMessage())), List.of());
      throw e;
    }
  }

  private static void observeRun(
      Workload workload, BenchCluster servers, CoordinatorClient coordinator)
      throws IOException, InterruptedException {
    Consumer<String> progressLog = System.err::println;
    RunClock clock = coordinator.alignClock();
    try (var reporter = new ProgressReporter(coordinator, clock, workload.durationS());
        var _ =
            new ClusterSampler(servers, clock, (_, samples) -> reporter.addSamples(samples, null));
        var inspector = new ClusterInspector(servers::getConfig);
        var injector = new FaultInjector(workload, servers, inspector, clock, progressLog)) {
      injector.scheduleFaults(workload.faults(), false);
      reporter.waitUntilTrafficReported();
      Map<Integer, FaultOutcome> faults = injector.finishFaults();
      coordinator.passBarrier(Stage.TRAFFIC_ENDED, List.of(), faults);
      coordinator.passBarrier(Stage.REPLAYED, List.of());
      coordinator.reportStage(
          Stage.FINISHED, servers.describeExitedProcesses(), servers.findOutOfMemoryIds());
    }
  }
}
