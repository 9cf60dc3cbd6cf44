package dev.pulsecache.launcher.local;

import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.config.ProcessConfig;
import dev.pulsecache.config.ReplicaConfig;
import dev.pulsecache.config.ShardConfig;
import dev.pulsecache.http.VersionRoutes;
import dev.pulsecache.protocol.ClusterVersion;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adds and replaces the replicas of a local cluster while it serves. */
public final class ReplicaChanges {
  private final LocalCluster cluster;
  private final StateDirectory state;

  public ReplicaChanges(LocalCluster cluster) throws IOException {
    this.cluster = cluster;
    this.state = StateDirectory.create(cluster.getStateDirectory());
    List<String> hosts = state.readLaunchOptions().hosts();
    if (!hosts.isEmpty()) {
      throw new InvalidInputException(
          "this state directory runs only the hosts %s; change the replicas in every cluster file, and start the new ones"
              .formatted(hosts));
    }
  }

  /** Gives a shard five replicas, and waits until they are ready. It may be repeated. */
  public void addReplicas(ShardConfig shard) throws IOException, InterruptedException {
    try (var _ = cluster.lockReplicas()) {
      growShard(cluster.getConfig().store().shards().get(shard.index()));
    }
  }

  private void growShard(ShardConfig shard) throws IOException, InterruptedException {
    List<ReplicaConfig> replicas = new ArrayList<>(shard.replicas());
    if (replicas.size() < ShardConfig.MAX_REPLICA_COUNT) {
      checkReadyToGrow(shard);
      var resolver = new ClusterResolver(state);
      while (replicas.size() < ShardConfig.MAX_REPLICA_COUNT) {
        replicas.add(
            resolver.createReplica(shard.index(), replicas.size(), cluster.getConfig().zones()));
      }
      changeProcesses(
          processes ->
              processes.addAll(replicas.subList(shard.replicas().size(), replicas.size())));
    }
    cluster.startProcessesAtOnce(replicas.stream().map(ReplicaConfig::id).toList());
  }

  private void checkReadyToGrow(ShardConfig shard) throws IOException, InterruptedException {
    Set<String> readyIds = cluster.collectReadyIds(shard, _ -> false);
    for (ReplicaConfig replica : shard.replicas()) {
      if (!readyIds.contains(replica.id())) {
        throw new LaunchException(
            "shard %d needs all of its replicas to add more, but %s is not ready; start or replace it"
                .formatted(shard.index(), replica.id()));
      }
      try {
        var report =
            VersionRoutes.fetchReport(cluster.getAdminClient(), replica.adminAddress()).get();
        if (report.clusterVersion() < ClusterVersion.V2.getNumber()) {
          throw new LaunchException(
              "%s has cluster version %d, but adding replicas needs 2; run pulse upgrade finalize"
                  .formatted(replica.id(), report.clusterVersion()));
        }
      } catch (ExecutionException e) {
        throw new IOException(replica.id() + " did not report its version: " + e.getCause(), e);
      }
    }
  }

  /**
   * Stops a replica, and starts its id at new addresses with an empty directory. The previous
   * directory stays. It waits until the replica is ready, unless that needs stopped peers.
   *
   * @param dataDirectory null for a new one in the state directory
   * @return the ids of those peers
   */
  public List<String> replaceReplica(String id, @Nullable Path dataDirectory)
      throws IOException, InterruptedException {
    try (var _ = cluster.lockReplicas()) {
      return replaceLocked(id, dataDirectory);
    }
  }

  private List<String> replaceLocked(String id, @Nullable Path dataDirectory)
      throws IOException, InterruptedException {
    ClusterConfig config = cluster.getConfig();
    if (!(config.getProcess(id) instanceof ReplicaConfig previous)) {
      throw new InvalidInputException(id + " is not a store replica");
    }
    Path directory =
        dataDirectory == null ? findUnusedDirectory(previous) : checkEmpty(dataDirectory);
    if (!isEmpty(previous.dataDirectory())) {
      checkDispensable(previous);
    }
    ReplicaConfig replacement =
        new ClusterResolver(state)
            .createReplica(id, previous.shardIndex(), directory, previous.zone());
    cluster.stopProcess(id);
    swapProcess(previous, replacement);
    try {
      return cluster.startProcess(id);
    } catch (InvalidInputException e) {
      swapProcess(replacement, previous); // The shard cannot do without the previous directory.
      throw e;
    }
  }

  /** Without a ready majority of others, the replica may have the only copy of a write. */
  private void checkDispensable(ReplicaConfig replica) throws IOException, InterruptedException {
    List<String> ids = cluster.addDrainedPeerIds(List.of(replica.id()));
    try {
      ShardMajority.checkRemainder(
          cluster.getConfig(), ids, cluster.collectReadyPeerIds(ids)::contains);
    } catch (LaunchException e) {
      throw new LaunchException(
          "%s. Start the others first. If the data of %s is unusable, stop it and move %s aside"
              .formatted(e.getMessage(), replica.id(), replica.dataDirectory()));
    }
  }

  private Path findUnusedDirectory(ReplicaConfig replica) {
    return Stream.iterate(2, number -> number + 1)
        .map(number -> state.getDataDirectory(replica.id() + "." + number))
        .filter(path -> Files.notExists(path) && !path.equals(replica.dataDirectory()))
        .findFirst()
        .orElseThrow();
  }

  private static boolean isEmpty(Path directory) {
    String[] names = directory.toFile().list((_, name) -> !name.equals("lost+found"));
    return !Files.exists(directory) || (names != null && names.length == 0);
  }

  private static Path checkEmpty(Path directory) {
    if (!isEmpty(directory)) {
      throw new InvalidInputException(
          "--data-directory: expected an empty or missing directory, found " + directory);
    }
    return directory.toAbsolutePath().normalize();
  }

  private void swapProcess(ReplicaConfig previous, ReplicaConfig next) throws IOException {
    changeProcesses(
        processes -> processes.replaceAll(process -> process.equals(previous) ? next : process));
  }

  private void changeProcesses(Consumer<List<ProcessConfig>> change) throws IOException {
    state.runLocked(
        _ -> {
          ClusterFile file = ClusterFile.read(state.getClusterFile());
          List<ProcessConfig> processes = new ArrayList<>(file.getConfig().getProcesses());
          change.accept(processes);
          file.withProcesses(processes).write(state.getClusterFile());
          return file;
        });
  }
}
