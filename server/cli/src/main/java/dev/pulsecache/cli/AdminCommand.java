package dev.pulsecache.cli;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.config.InstanceConfig;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.config.ProcessConfig;
import dev.pulsecache.config.ServiceConfig;
import dev.pulsecache.config.ShardConfig;
import dev.pulsecache.http.AdminClient;
import dev.pulsecache.launcher.local.LocalCluster;
import dev.pulsecache.runtime.discovery.Discovery;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that calls the admin servers of a running cluster, on this machine or on others. */
abstract class AdminCommand implements Callable<Integer> {
  @Mixin private StateDirectoryOption stateDirectory;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "A cluster file with addresses, in place of a state directory.")
  private @Nullable Path configFile;

  /** Returns the exit status. */
  abstract int execute(ClusterConfig config, AdminClient client)
      throws IOException, InterruptedException;

  @Override
  public final Integer call() throws IOException, InterruptedException {
    ClusterConfig config = readConfig();
    try (var client = new AdminClient(config, config.requestTimeout().plusSeconds(1))) {
      return execute(config, client);
    }
  }

  final ClusterConfig readConfig() throws IOException {
    if (configFile != null) {
      return ClusterFile.read(configFile).getConfig();
    }
    try (LocalCluster cluster = LocalCluster.open(stateDirectory.path)) {
      return cluster.getConfig();
    }
  }

  /**
   * Excludes other reshards of a local cluster, which could stop a shard that this one fills, until
   * the result is closed. Returns null if a cluster file was given.
   */
  final @Nullable FileChannel lockLocalStore() throws IOException {
    if (configFile != null) {
      return null;
    }
    var channel =
        FileChannel.open(
            stateDirectory.path.resolve("reshard-lock"), CREATE, WRITE, NOFOLLOW_LINKS);
    if (channel.tryLock() == null) {
      channel.close();
      throw new IOException("another reshard is running in " + stateDirectory.path);
    }
    return channel;
  }

  /** Calls {@link LocalCluster#lockReplicas}. Returns null if a cluster file was given. */
  final @Nullable FileChannel lockLocalReplicas() throws IOException {
    if (configFile != null) {
      return null;
    }
    try (LocalCluster cluster = LocalCluster.open(stateDirectory.path)) {
      return cluster.lockReplicas();
    }
  }

  /** Starts or stops shards of a local cluster. Does nothing if a cluster file was given. */
  final void resizeLocalStore(int shardCount) throws IOException, InterruptedException {
    if (configFile == null) {
      try (LocalCluster cluster = LocalCluster.open(stateDirectory.path)) {
        cluster.resizeStore(shardCount);
        cluster.getNotices().forEach(System.out::println);
      }
    }
  }

  /** Calls {@link LocalCluster#trustStoppedShard}. Returns false if a cluster file was given. */
  final boolean trustStoppedLocalShard(ShardConfig shard) throws IOException {
    if (configFile != null) {
      return false;
    }
    try (LocalCluster cluster = LocalCluster.open(stateDirectory.path)) {
      return cluster.trustStoppedShard(shard);
    }
  }

  /** Returns every service instance and store replica. */
  static List<ProcessConfig> resolveProcesses(ClusterConfig config) {
    List<ProcessConfig> processes = new ArrayList<>();
    config.store().shards().forEach(shard -> processes.addAll(shard.replicas()));
    processes.addAll(resolveInstances(config, ""));
    return processes;
  }

  /** Returns the instances of one service, or of all if {@code serviceName} is empty. */
  static List<InstanceConfig> resolveInstances(ClusterConfig config, String serviceName) {
    List<InstanceConfig> instances = new ArrayList<>();
    for (ServiceConfig service : config.services().values()) {
      if (serviceName.isEmpty() || serviceName.equals(service.name())) {
        instances.addAll(Discovery.SYSTEM.resolveInstances(service));
      }
    }
    if (instances.isEmpty()) {
      throw new InvalidInputException(
          "cluster %s lists no instance address for \"%s\"; its services are %s"
              .formatted(config.name(), serviceName, config.services().keySet()));
    }
    return instances;
  }
}
