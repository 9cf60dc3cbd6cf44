package dev.pulsecache.bench;

import dev.pulsecache.bench.cluster.CpuLayout;
import dev.pulsecache.bench.cluster.StoreKind;
import dev.pulsecache.bench.cluster.WorkloadDeployment;
import dev.pulsecache.bench.database.DetachedDatabase;
import dev.pulsecache.bench.database.WorkloadDatabase;
import dev.pulsecache.bench.process.BenchmarkMode;
import dev.pulsecache.bench.service.WorkloadCodec;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.launcher.local.LaunchOptions;
import dev.pulsecache.launcher.local.LocalCluster;
import dev.pulsecache.workload.Fault;
import dev.pulsecache.workload.Overrides;
import dev.pulsecache.workload.TableSpec;
import dev.pulsecache.workload.Workload;
import dev.pulsecache.workload.WorkloadFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that {@code pulse bench} and {@code pulse up --workload} share. */
public final class WorkloadOptions {
  private static final int INSTANCES_PER_SHARD = 32;

  @Option(
      names = "--mode",
      paramLabel = "MODE",
      description = "strict (default), off, or the unsafe comparisons async and ttl.")
  BenchmarkMode mode = BenchmarkMode.STRICT;

  @Option(
      names = "--codec",
      paramLabel = "CODEC",
      description =
          "default: typed records in the JSON codec that users get. padding: bytes that nothing parses.")
  WorkloadCodec codec = WorkloadCodec.DEFAULT;

  @Option(
      names = "--store",
      paramLabel = "STORE",
      description =
          "Where the tables are: builtin (default), or postgres in a temporary directory.")
  StoreKind store = StoreKind.BUILTIN;

  @Option(
      names = "--scale",
      paramLabel = "F",
      description = "Scales parameters, rates and instances. Default: the file's default_scale.")
  @Nullable Double scale;

  @Option(
      names = "--min-instances",
      paramLabel = "N",
      description = "Fewest instances of a service at a scale below 1. Default: 2.")
  int minInstanceCount = Overrides.NONE.minInstanceCount();

  @Option(
      names = "--shards",
      paramLabel = "N",
      description =
          "Store shards. Default: one per "
              + INSTANCES_PER_SHARD
              + " service instances, rounded up.")
  @Nullable Integer shardCount;

  @Option(
      names = "--replicas",
      paramLabel = "N",
      description = "Replicas of each shard, 3 or 5. Default: 5 with at least three zones, else 3.")
  @Nullable Integer replicaCount;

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
      description =
          "A cluster file with settings that a workload lacks, such as lease and security.")
  @Nullable Path baseConfigFile;

  @Option(
      names = "--jvm-option",
      paramLabel = "OPTION",
      description = "Passes an option to every server JVM. Repeatable.")
  List<String> jvmOptions = new ArrayList<>();

  /** Starts the cluster of a workload so that it outlives this process. */
  public LocalCluster startDetached(List<Path> workloadFiles, Path stateDirectory)
      throws IOException, InterruptedException {
    WorkloadDeployment deployment = createDeployment(workloadFiles, 1, null, null);
    CpuLayout cpus = CpuLayout.create(null).withoutGenerator();
    if (!deployment.getZones().isEmpty()) {
      cpus.checkZones(deployment.getZones());
    }
    LaunchOptions options =
        deployment.createLaunchOptions(false).withCpuList(cpus.getServerCpuList());
    var detachedDatabase = new DetachedDatabase(stateDirectory);
    detachedDatabase.checkAbsent();
    WorkloadDatabase database =
        deployment.createDatabase(cpus.getServerCpuList(), /* acceptsFaults= */ false);
    if (database == null) {
      return LocalCluster.startDetached(
          stateDirectory, deployment.createClusterFile(stateDirectory), options);
    }
    try {
      database.startServers(deployment.isTracked());
      LocalCluster cluster =
          LocalCluster.startDetached(
              stateDirectory,
              deployment.createClusterFile(stateDirectory, database.getUrl()),
              options);
      detachedDatabase.saveServer(database.getPrimary());
      return cluster;
    } catch (IOException | InterruptedException | RuntimeException e) {
      database.close();
      throw e;
    }
  }

  WorkloadDeployment createDeployment(
      List<Path> workloadFiles,
      double rateFactor,
      @Nullable Integer durationS,
      @Nullable Integer warmupS) {
    checkRange("--scale", scale, 1e-9, 1e6);
    checkRange("--min-instances", minInstanceCount, 1, 10_000);
    checkRange("--shards", shardCount, 1, 1024);
    var zoneSettings = ZoneSettings.parseOptions(zones, zoneRoundTrip, baseConfigFile);
    var file =
        WorkloadFile.read(
            workloadFiles,
            new Overrides(
                scale,
                minInstanceCount,
                rateFactor,
                durationS,
                warmupS,
                zoneSettings.getZones().getCount()));
    checkStore(file.workload(), zoneSettings);
    int instanceCount =
        file.workload().services().stream().mapToInt(Workload.Service::instanceCount).sum();
    return new WorkloadDeployment(
        file,
        mode,
        codec,
        store,
        Objects.requireNonNullElse(shardCount, Math.ceilDiv(instanceCount, INSTANCES_PER_SHARD)),
        replicaCount == null
            ? zoneSettings.baseFile()
            : zoneSettings.baseFile().withField("store", Map.of("replicas", replicaCount)),
        zoneSettings.roundTrip(),
        List.copyOf(jvmOptions));
  }

  private void checkStore(Workload workload, ZoneSettings zoneSettings) {
    if (store == StoreKind.BUILTIN) {
      if (workload.faults().stream().anyMatch(fault -> fault.target() instanceof Fault.Database)) {
        throw new InvalidInputException(
            "--store: expected postgres, because a fault has the target database, found builtin");
      }
      return;
    }
    if (mode.isUnsafe()) {
      throw new InvalidInputException(
          "--mode: expected strict or off with --store postgres, found " + mode);
    }
    if (!zoneSettings.getZones().isEmpty()) {
      throw new InvalidInputException("--store postgres excludes zones");
    }
    for (TableSpec table : workload.tables()) {
      if (table.keyNames().isEmpty()) {
        throw new InvalidInputException(
            "tables.%s.key: expected at least one part with --store postgres"
                .formatted(table.name()));
      }
    }
  }

  /** Rejects a {@code value} of {@code option} outside {@code [min, max]}. */
  public static void checkRange(String option, @Nullable Number value, Number min, Number max) {
    if (value != null
        && !(value.doubleValue() >= min.doubleValue()
            && value.doubleValue() <= max.doubleValue())) {
      throw new InvalidInputException(
          "%s: expected %s to %s, found %s".formatted(option, min, max, value));
    }
  }
}
