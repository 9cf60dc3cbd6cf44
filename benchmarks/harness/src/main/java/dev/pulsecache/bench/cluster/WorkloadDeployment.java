package dev.pulsecache.bench.cluster;

import dev.pulsecache.bench.database.WorkloadDatabase;
import dev.pulsecache.bench.process.BenchProcessMain;
import dev.pulsecache.bench.process.BenchmarkMode;
import dev.pulsecache.bench.service.PostgresApplication;
import dev.pulsecache.bench.service.WorkloadApplication;
import dev.pulsecache.bench.service.WorkloadCodec;
import dev.pulsecache.bench.service.WorkloadSchema;
import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.config.Zones;
import dev.pulsecache.launcher.local.LaunchOptions;
import dev.pulsecache.workload.Fault;
import dev.pulsecache.workload.Workload;
import dev.pulsecache.workload.WorkloadFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The cluster that runs a workload.
 *
 * @param baseFile supplies the cluster settings that the workload does not determine, with the
 *     zones
 * @param zoneRoundTrip added to each connection between two zones
 */
public record WorkloadDeployment(
    WorkloadFile workloadFile,
    BenchmarkMode mode,
    WorkloadCodec codec,
    StoreKind store,
    int shardCount,
    ClusterFile baseFile,
    Duration zoneRoundTrip,
    List<String> jvmOptions) {
  /** Creates a deployment on the built-in store. */
  public WorkloadDeployment(
      WorkloadFile workloadFile,
      BenchmarkMode mode,
      WorkloadCodec codec,
      int shardCount,
      ClusterFile baseFile,
      Duration zoneRoundTrip,
      List<String> jvmOptions) {
    this(
        workloadFile,
        mode,
        codec,
        StoreKind.BUILTIN,
        shardCount,
        baseFile,
        zoneRoundTrip,
        jvmOptions);
  }

  /** Returns the cluster file of a deployment on the built-in store. */
  public ClusterFile createClusterFile(Path directory) throws IOException {
    return createClusterFile(directory, null);
  }

  /**
   * Returns the cluster file. It refers to a copy of the workload in {@code directory}, so that a
   * restarted process runs the same application even if the original was edited.
   *
   * @param databaseUrl null for the built-in store
   */
  public ClusterFile createClusterFile(Path directory, @Nullable String databaseUrl)
      throws IOException {
    Workload workload = workloadFile.workload();
    Files.createDirectories(directory);
    Path copy =
        directory
            .toRealPath()
            .resolve("workload-%08x.yaml".formatted(workloadFile.mergedText().hashCode()));
    Files.writeString(copy, workloadFile.mergedText());
    Map<String, Object> services = new LinkedHashMap<>();
    for (Workload.Service service : workload.services()) {
      services.put(
          service.name(), Map.of("instances", service.instanceCount(), "entry", service.isEntry()));
    }
    // The audit would detect the stale results of an unsafe mode and turn its caching off.
    return (mode.isUnsafe() ? baseFile.withField("audit_sample_rate", 0) : baseFile)
        .withField(
            "application",
            databaseUrl == null
                ? WorkloadApplication.createConfigSection(copy, workload.scale(), codec)
                : new PostgresApplication.Settings(
                        copy.toString(), workload.scale(), codec, databaseUrl, isTracked())
                    .toConfigSection())
        .withField("services", services)
        .withField(
            "store",
            Map.of("shards", shardCount, "replicas", baseFile.getConfig().store().replicaCount()))
        .withField("caching", mode != BenchmarkMode.OFF && mode != BenchmarkMode.TTL)
        .withField(
            "memory",
            Map.of(
                "results",
                workload.resultLimitBytes() + "B",
                "dependencies",
                workload.dependencyLimitBytes() + "B"))
        .withField("request_timeout", workload.client().timeout().toMillis() + "ms");
  }

  /** Returns whether a PostgreSQL database gets the schema {@code pulse} and its triggers. */
  public boolean isTracked() {
    return mode == BenchmarkMode.STRICT;
  }

  /** Returns the database without starting it, or null for the built-in store. */
  public @Nullable WorkloadDatabase createDatabase(String cpuList, boolean acceptsFaults)
      throws IOException {
    Workload workload = workloadFile.workload();
    boolean hasStandby =
        acceptsFaults
            && workload.faults().stream()
                .anyMatch(fault -> fault.action() instanceof Fault.Failover);
    return store == StoreKind.BUILTIN
        ? null
        : new WorkloadDatabase(new WorkloadSchema(workload, codec), cpuList, hasStandby);
  }

  public Zones getZones() {
    return baseFile.getConfig().zones();
  }

  public WorkloadDeployment withMode(BenchmarkMode newMode) {
    return new WorkloadDeployment(
        workloadFile, newMode, codec, store, shardCount, baseFile, zoneRoundTrip, jvmOptions);
  }

  public LaunchOptions createLaunchOptions(boolean acceptsFaults) {
    return LaunchOptions.DEFAULT
        .withMainClass(BenchProcessMain.class)
        .withJvmOptions(
            Stream.concat(
                    BenchProcessMain.getJvmOptions(mode, acceptsFaults, zoneRoundTrip).stream(),
                    jvmOptions.stream())
                .toList());
  }
}
