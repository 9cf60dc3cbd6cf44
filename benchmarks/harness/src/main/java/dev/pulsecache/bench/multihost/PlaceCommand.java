package dev.pulsecache.bench.multihost;

import dev.pulsecache.bench.TrafficOptions;
import dev.pulsecache.bench.WorkloadOptions;
import dev.pulsecache.bench.cluster.StoreKind;
import dev.pulsecache.bench.cluster.WorkloadDeployment;
import dev.pulsecache.bench.placement.LoadEstimate;
import dev.pulsecache.bench.placement.Placement;
import dev.pulsecache.bench.process.BenchmarkMode;
import dev.pulsecache.config.Address;
import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.config.ProcessConfig;
import dev.pulsecache.workload.Fault;
import dev.pulsecache.workload.Overrides;
import dev.pulsecache.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "place",
    description = "Assigns a workload's processes to hosts and writes a plan directory.",
    sortOptions = false)
final class PlaceCommand implements Callable<Integer> {
  private static final int MAX_GENERATOR_COUNT = 100;

  @Mixin TrafficOptions trafficOptions = new TrafficOptions();

  @Option(
      names = "--plan",
      required = true,
      paramLabel = "DIR",
      description = "The output directory. Every host needs a copy at the same path.")
  Path planDirectory = Path.of("");

  @Option(
      names = "--hosts",
      required = true,
      arity = "1..*",
      split = ",",
      paramLabel = "HOST",
      description =
          "The hosts of the service instances. One that is listed twice gets two shares. With --zones, write HOST@ZONE, or the hosts join the zones in turn.")
  List<String> hosts = new ArrayList<>();

  @Option(
      names = "--store-hosts",
      arity = "1..*",
      split = ",",
      paramLabel = "HOST",
      description = "The hosts of the store replicas, at least three. Default: --hosts.")
  List<String> storeHosts = new ArrayList<>();

  @Option(
      names = "--data-dir",
      required = true,
      paramLabel = "DIR",
      description =
          "The directory for the replicas' data on each store host. A run needs it empty.")
  Path dataDirectory = Path.of("");

  @Option(
      names = "--coordinator",
      required = true,
      paramLabel = "HOST",
      description = "The host that runs the coordinate command.")
  String coordinatorHost = "";

  @Option(
      names = "--generators",
      paramLabel = "N",
      description = "The number of load generators. Default: 1.")
  int generatorCount = 1;

  @Option(
      names = "--first-port",
      paramLabel = "PORT",
      description = "The first of the consecutive ports on each host. Default: 7000.")
  int firstPort = 7000;

  @Option(
      names = "--server-cores",
      paramLabel = "N",
      description = "The cores of all server hosts, for the report.")
  int serverCoreCount;

  @Override
  public Integer call() throws IOException {
    WorkloadOptions.checkRange("--generators", generatorCount, 1, MAX_GENERATOR_COUNT);
    WorkloadOptions.checkRange("--first-port", firstPort, 1, 65_535);
    WorkloadDeployment deployment = trafficOptions.createDeployment();
    Workload workload = deployment.workloadFile().workload();
    WorkloadOptions.checkRange("--warmup", workload.warmupS(), 0, workload.durationS() - 1);
    if (deployment.store() != StoreKind.BUILTIN) {
      throw new InvalidInputException(
          "--store " + deployment.store() + " needs a run on one machine");
    }
    if (workload.faults().stream().anyMatch(fault -> fault.action() instanceof Fault.Resize)) {
      throw new InvalidInputException(
          "workload " + workload.name() + ": the fault action resize needs a run on one machine");
    }
    ClusterFile counts = deployment.createClusterFile(planDirectory);
    var zonedHosts = new ZonedHosts(deployment.getZones());
    List<String> serviceHostNames = zonedHosts.parseHosts("--hosts", hosts);
    List<String> storeHostNames =
        storeHosts.isEmpty()
            ? serviceHostNames
            : zonedHosts.parseHosts("--store-hosts", storeHosts);
    var placement =
        new Placement(
            firstPort + 1,
            LoadEstimate.sampleWorkload(
                deployment.workloadFile(),
                counts.getConfig(),
                trafficOptions.getBalancing(deployment),
                deployment.mode() != BenchmarkMode.OFF),
            zonedHosts.getZonesByHost());
    Address coordinator = placement.allocateAddress(coordinatorHost);
    List<ProcessConfig> processes =
        placement.placeProcesses(
            counts.getConfig(), serviceHostNames, storeHostNames, dataDirectory.toAbsolutePath());
    // The cluster file lists the instances, so the participants need no minimum instance count.
    var overrides =
        new Overrides(
            workload.scale(),
            1,
            trafficOptions.getRateFactor(),
            workload.durationS(),
            workload.warmupS());
    new Plan(
            deployment.workloadFile().mergedText(),
            overrides,
            deployment.mode(),
            deployment.codec(),
            trafficOptions.getBalancing(deployment),
            deployment.zoneRoundTrip(),
            deployment.createLaunchOptions(
                workload.faults().stream().anyMatch(PlaceCommand::needsEffect)),
            processes.stream().map(process -> process.linkAddress().host()).distinct().toList(),
            firstPort,
            coordinator.toString(),
            generatorCount,
            serverCoreCount)
        .writePlan(planDirectory, counts.withProcesses(processes));
    System.out.printf(
        Locale.ROOT,
        "Wrote the plan for %d processes to %s. The highest expected load of a host is %.2f times the mean.%n",
        processes.size(),
        planDirectory,
        placement.getLoadImbalance());
    return ExitCode.OK;
  }

  /** Returns whether the fault acts inside a process, whose channels then need an extra handler. */
  private static boolean needsEffect(Fault fault) {
    return switch (fault.action()) {
      case Fault.Partition _, Fault.Delay _, Fault.ClockStep _ -> true;
      default -> false;
    };
  }
}
