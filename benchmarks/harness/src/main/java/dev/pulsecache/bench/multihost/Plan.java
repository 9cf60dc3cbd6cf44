package dev.pulsecache.bench.multihost;

import dev.pulsecache.bench.load.Balancing;
import dev.pulsecache.bench.process.BenchmarkMode;
import dev.pulsecache.bench.service.WorkloadCodec;
import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.launcher.local.LaunchOptions;
import dev.pulsecache.workload.Overrides;
import dev.pulsecache.workload.Workload;
import dev.pulsecache.workload.WorkloadFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/**
 * What every participant of a run must agree on. A plan directory holds it with the cluster file
 * and the workload.
 *
 * @param hosts the hosts that have processes
 * @param probePort where each of them answers the {@link ConnectivityProbe}
 */
record Plan(
    String workloadText,
    Overrides overrides,
    BenchmarkMode mode,
    WorkloadCodec codec,
    Balancing balancing,
    Duration zoneRoundTrip,
    LaunchOptions launchOptions,
    List<String> hosts,
    int probePort,
    String coordinatorAddress,
    int generatorCount,
    int serverCoreCount) {
  private static final String PLAN_FILE = "plan.json";
  private static final String CLUSTER_FILE = "cluster.yaml";

  static Plan readPlan(Path directory) {
    try {
      return JsonMapper.shared().readValue(directory.resolve(PLAN_FILE), Plan.class);
    } catch (JacksonException e) {
      throw new InvalidInputException(
          directory + ": expected the output of pulse multihost place: " + e.getOriginalMessage());
    }
  }

  static ClusterFile readClusterFile(Path directory) {
    return ClusterFile.readResolved(directory.resolve(CLUSTER_FILE));
  }

  void writePlan(Path directory, ClusterFile clusterFile) throws IOException {
    clusterFile.write(directory.resolve(CLUSTER_FILE));
    Files.write(directory.resolve(PLAN_FILE), JsonMapper.shared().writeValueAsBytes(this));
  }

  List<String> listGenerators() {
    return IntStream.range(0, generatorCount).mapToObj(index -> "generator_" + index).toList();
  }

  List<String> listParticipants() {
    return Stream.concat(hosts.stream(), listGenerators().stream()).toList();
  }

  Workload parseWorkload() {
    return WorkloadFile.parse(workloadText, overrides).workload();
  }
}
