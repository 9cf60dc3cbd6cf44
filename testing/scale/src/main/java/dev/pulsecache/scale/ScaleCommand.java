package dev.pulsecache.scale;

import dev.pulsecache.bench.WorkloadOptions;
import dev.pulsecache.bench.ZoneSettings;
import dev.pulsecache.bench.cluster.WorkloadDeployment;
import dev.pulsecache.bench.fault.FaultOutcome;
import dev.pulsecache.bench.load.Balancing;
import dev.pulsecache.bench.placement.LoadEstimate;
import dev.pulsecache.bench.process.BenchmarkMode;
import dev.pulsecache.bench.report.ObjectiveOutcome;
import dev.pulsecache.bench.report.TextReport;
import dev.pulsecache.bench.service.WorkloadCodec;
import dev.pulsecache.checker.HistoryChecker;
import dev.pulsecache.checker.history.HistoryWriter;
import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.config.Zones;
import dev.pulsecache.inmemory.CostModel;
import dev.pulsecache.inmemory.HostCapacity;
import dev.pulsecache.inmemory.InMemorySimulation;
import dev.pulsecache.launcher.local.Directories;
import dev.pulsecache.workload.Overrides;
import dev.pulsecache.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The entry point of {@code bin/simulate scale}. */
@Command(
    name = "simulate scale",
    description =
        "Runs a workload and its faults on the real service and store nodes, in simulated time.",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    showDefaultValues = true)
public final class ScaleCommand implements Callable<Integer> {
  // The proportions of the measured cluster: 2,500 instances and 100 shards.
  private static final int INSTANCES_PER_SHARD = 25;

  @Parameters(
      paramLabel = "FILE",
      arity = "1..*",
      description = "Workload files, merged in order.",
      showDefaultValue = CommandLine.Help.Visibility.NEVER)
  List<Path> workloadFiles = new ArrayList<>();

  @Option(names = "--json", paramLabel = "FILE", description = "Writes the full report.")
  @Nullable Path jsonFile;

  @Option(
      names = "--scale",
      paramLabel = "F",
      description = "Scales parameters, rates and instances.")
  double scale = 1;

  @Option(
      names = "--rate-factor",
      paramLabel = "X",
      description = "Multiplies the rates of scaled streams.")
  double rateFactor = 1;

  @Option(
      names = "--instance-factor",
      paramLabel = "N",
      description = "Multiplies the instances of every service.")
  int instanceFactor = 1;

  @Option(names = "--duration", paramLabel = "S", description = "Replaces the file's duration_s.")
  @Nullable Integer durationS;

  @Option(names = "--warmup", paramLabel = "S", description = "Replaces the file's warmup_s.")
  @Nullable Integer warmupS;

  @Option(
      names = "--key-share",
      paramLabel = "F",
      description =
          "Merges keys to this share of their number, and shortens the schedule equally; 1 is exact. Default: as little as keeps the run within 6 million requests.")
  @Nullable Double keyShare;

  @Option(
      names = "--real-time",
      description =
          "Shortens only the warm-up, so that faults and the recovery from them keep their timing.")
  boolean isRealTimeAfterWarmUp;

  @Option(
      names = "--shards",
      paramLabel = "N",
      description = "Store shards. Default: one per " + INSTANCES_PER_SHARD + " service instances.")
  @Nullable Integer shardCount;

  @Mixin HostOptions hosts = new HostOptions();

  @Option(names = "--zones", paramLabel = "N", description = ZoneSettings.ZONES_DESCRIPTION)
  @Nullable String zones;

  @Option(
      names = "--zone-round-trip",
      paramLabel = "DURATION",
      description = ZoneSettings.ROUND_TRIP_DESCRIPTION)
  @Nullable String zoneRoundTrip;

  @Option(
      names = "--base-config",
      paramLabel = "FILE",
      description = "A cluster file with settings such as lease and routing.")
  @Nullable Path baseConfigFile;

  @Option(
      names = "--codec",
      paramLabel = "CODEC",
      description =
          "As in pulse bench: ${COMPLETION-CANDIDATES}. Only padding is shrunk to fit the heap.")
  WorkloadCodec codec = WorkloadCodec.PADDING;

  @Option(names = "--no-cache", description = "Runs as pulse bench --mode off.")
  boolean isCacheOff;

  @Option(
      names = "--balancer",
      paramLabel = "POLICY",
      description = "As in pulse bench: ${COMPLETION-CANDIDATES}.")
  @Nullable Balancing balancing;

  @Option(
      names = "--round-trip-ms",
      paramLabel = "MS",
      description = "The round trip between any two processes.")
  double roundTripMs = 2.5;

  @Option(names = "--idle", paramLabel = "S", description = "The time without traffic at the end.")
  int idleS = 20;

  @Option(names = "--no-check", description = "Does not check the replies.")
  boolean isCheckOff;

  @Option(
      names = "--meter",
      paramLabel = "NAME",
      description = "Adds a meter of the nodes, such as pulse.running.handlers, to the timeline.",
      showDefaultValue = CommandLine.Help.Visibility.NEVER)
  List<String> meterNames = new ArrayList<>();

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Seeds the keys, the load balancer and the nodes.")
  long seed;

  @Option(names = "--threads", paramLabel = "N", description = "Does not affect the results.")
  int threadCount = Runtime.getRuntime().availableProcessors();

  public static void main(String[] arguments) {
    System.exit(createCommandLine().execute(arguments));
  }

  static CommandLine createCommandLine() {
    return new CommandLine(new ScaleCommand())
        .setExecutionExceptionHandler(
            (exception, commandLine, _) -> {
              if (!(exception instanceof InvalidInputException)) {
                throw exception;
              }
              commandLine.getErr().println(exception.getMessage());
              return ExitCode.USAGE;
            });
  }

  @Override
  public Integer call() throws IOException {
    checkOptions();
    var zoneSettings = ZoneSettings.parseOptions(zones, zoneRoundTrip, baseConfigFile);
    ScaledWorkload scaled = readWorkload(keyShare, zoneSettings.getZones());
    Workload workload = scaled.getWorkload();
    ZoneSettings.checkFaults(workload, zoneSettings.getZones());
    WorkloadOptions.checkRange("--warmup", workload.warmupS(), 0, workload.durationS() - 1);
    Path directory = Files.createTempDirectory("pulse-scale");
    ScaleReport report;
    try {
      Path historyFile = directory.resolve("history");
      report =
          runSimulation(
              scaled,
              createClusterFile(scaled, zoneSettings, directory),
              zoneSettings.roundTrip(),
              historyFile);
      if (!isCheckOff) {
        report = report.withCheck(HistoryChecker.checkHistory(workload, historyFile, threadCount));
      }
    } finally {
      Directories.deleteRecursively(directory);
    }
    printReport(report);
    if (jsonFile != null) {
      report.writeJson(jsonFile);
    }
    return report.check() == null || report.check().violationCount() == 0
        ? ExitCode.OK
        : ExitCode.SOFTWARE;
  }

  private ScaledWorkload readWorkload(@Nullable Double share, Zones clusterZones) {
    return ScaledWorkload.read(
        workloadFiles,
        new Overrides(
            scale,
            Overrides.NONE.minInstanceCount(),
            rateFactor,
            durationS,
            warmupS,
            clusterZones.getCount()),
        share,
        instanceFactor,
        codec,
        isRealTimeAfterWarmUp);
  }

  private void checkOptions() {
    WorkloadOptions.checkRange("--scale", scale, 1e-9, 100);
    WorkloadOptions.checkRange("--rate-factor", rateFactor, 1e-9, 1e6);
    WorkloadOptions.checkRange("--instance-factor", instanceFactor, 1, 100);
    WorkloadOptions.checkRange("--duration", durationS, 1, Workload.MAX_DURATION_S);
    WorkloadOptions.checkRange("--key-share", keyShare, 1e-4, 1);
    WorkloadOptions.checkRange("--shards", shardCount, 1, 1024);
    hosts.checkOptions();
    WorkloadOptions.checkRange("--round-trip-ms", roundTripMs, 0.01, 1000);
    WorkloadOptions.checkRange("--idle", idleS, 1, 3600);
    WorkloadOptions.checkRange("--threads", threadCount, 1, 1024);
    if (jsonFile != null
        && !Files.isDirectory(jsonFile.toAbsolutePath().resolve("..").normalize())) {
      throw new InvalidInputException("--json: the directory of " + jsonFile + " does not exist");
    }
  }

  private ClusterFile createClusterFile(
      ScaledWorkload scaled, ZoneSettings zoneSettings, Path directory) throws IOException {
    Workload workload = scaled.getWorkload();
    var deployment =
        new WorkloadDeployment(
            scaled.file(),
            isCacheOff ? BenchmarkMode.OFF : BenchmarkMode.STRICT,
            codec,
            shardCount != null
                ? shardCount
                : Math.ceilDiv(countInstances(workload), INSTANCES_PER_SHARD),
            zoneSettings.baseFile(),
            zoneSettings.roundTrip(),
            List.of());
    // Budgets fill at about the same point of the schedule.
    double budgetShare = scaled.toSimulatedNs(workload.durationS()) / 1e9 / workload.durationS();
    long resultBytes =
        Math.round(
            workload.resultLimitBytes() * budgetShare / ScaledWorkload.getSizeDivisor(codec));
    long dependencyBytes = Math.round(workload.dependencyLimitBytes() * budgetShare);
    // With an application, each replica would hash the class path and poll it on a real thread.
    return deployment
        .createClusterFile(directory)
        .withoutField("application")
        .withField(
            "memory", Map.of("results", resultBytes + "B", "dependencies", dependencyBytes + "B"));
  }

  private static int countInstances(Workload workload) {
    return workload.services().stream().mapToInt(Workload.Service::instanceCount).sum();
  }

  /** The cluster is unreachable afterwards, which leaves the heap to the checker. */
  private ScaleReport runSimulation(
      ScaledWorkload scaled, ClusterFile counts, Duration addedRoundTrip, Path historyFile)
      throws IOException {
    Workload workload = scaled.getWorkload();
    int processCount =
        countInstances(workload)
            + counts.getConfig().store().shardCount() * counts.getConfig().store().replicaCount();
    Zones clusterZones = counts.getConfig().zones();
    Balancing policy = Balancing.resolveOption(balancing, clusterZones);
    List<HostCapacity> capacities =
        hosts.createCapacities(processCount, clusterZones.getCount(), seed);
    System.out.printf(
        "%s at scale %s: %,d processes on %,d hosts, key share %.3g, codec %s%n",
        workload.name(), scale, processCount, capacities.size(), scaled.keyShare(), codec);
    try (var simulation =
            new InMemorySimulation(
                seed,
                CostModel.DEFAULT.withLatencyNs(Math.round(roundTripMs * 1e6 / 2)),
                threadCount);
        var history = isCheckOff ? null : new HistoryWriter(historyFile)) {
      var cluster =
          new SimulatedCluster(
              simulation,
              workload,
              codec,
              counts,
              LoadEstimate.sampleWorkload(
                  readWorkload(1.0, clusterZones).file(), counts.getConfig(), policy, !isCacheOff),
              capacities,
              addedRoundTrip);
      SlowHosts.scheduleContention(
          cluster,
          hosts.slowHostShare,
          seed,
          ScaleRun.START_UP_NS + scaled.toSimulatedNs(workload.warmupS()));
      return new ScaleRun(scaled, cluster, history, meterNames, System.out::println)
          .runWorkload(seed, policy, Duration.ofSeconds(idleS));
    }
  }

  private static void printReport(ScaleReport report) {
    System.out.printf(
        "%nAfter the warm-up:%n%s%n%s%nFrames per request:",
        Summary.HEADER, report.scored().formatRow());
    report
        .breakdown()
        .framesPerRequestByType()
        .forEach((type, count) -> System.out.printf(" %s %.2f", type, count));
    System.out.printf(
        "%nIdle: %,d links, %,.0f frames/s%n",
        report.idle().linkCount(), report.idle().framesPerSecond());
    Summary scored = report.scored();
    if (!scored.cpuCoresByZone().isEmpty()) {
      System.out.println(
          "Zones: " + TextReport.formatZones(scored.cpuCoresByZone(), scored.crossZoneByteShare()));
    }
    for (FaultOutcome fault : report.faults()) {
      System.out.printf("Fault at %.1f s: %s%n", fault.atS(), fault.describeFault());
      if (fault.cost() != null) {
        fault.cost().formatLines().forEach(line -> System.out.println("  " + line));
      }
    }
    for (ObjectiveOutcome objective : report.objectives()) {
      System.out.printf(
          "Objective %s %s %s, limit %s: %s%n",
          objective.stream(),
          objective.windowS(),
          objective.name(),
          objective.limit(),
          objective.value() == null
              ? "not measured"
              : "%.5f, %s".formatted(objective.value(), objective.met() ? "met" : "NOT MET"));
    }
    ScaleReport.Check check = report.check();
    if (check != null) {
      System.out.printf(
          "Checked %,d of %,d replies: %,d violations%n",
          check.repliesChecked(), check.repliesReceived(), check.violationCount());
      check.examples().forEach(System.out::println);
    }
  }
}
