package dev.pulsecache.cli;

import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.config.ReplicaConfig;
import dev.pulsecache.config.ShardConfig;
import dev.pulsecache.http.AdminClient;
import dev.pulsecache.launcher.AcceptLossRoute;
import dev.pulsecache.launcher.local.LocalCluster;
import dev.pulsecache.launcher.local.ReplicaChanges;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The subcommands of {@code pulse store} that act on replicas. */
final class ReplicaCommands {
  private ReplicaCommands() {}

  @Command(
      name = "trust-disk",
      description =
          "Lets a replica that waits after a reboot rejoin with a bare majority. If its disk is an old copy, acknowledged writes may be lost.")
  static final class TrustDiskCommand extends AdminCommand {
    @Parameters(paramLabel = "ID", description = "A replica id from pulse status.")
    private String id = "";

    @Override
    int execute(ClusterConfig config, AdminClient client) throws IOException, InterruptedException {
      if (!(config.getProcess(id) instanceof ReplicaConfig replica)) {
        throw new InvalidInputException(id + " is not a store replica");
      }
      if (!AcceptLossRoute.trustDisk(client, replica)) {
        throw new IOException(
            id + " has caught up, or its disk is known to be old or empty. It is unchanged.");
      }
      System.out.println(id + " rejoins as soon as a majority of proven disks runs.");
      return ExitCode.OK;
    }
  }

  @Command(
      name = "add-replicas",
      description =
          "Gives each shard of a local cluster five replicas, one shard at a time, while it serves. If it is interrupted, run it again.")
  static final class AddCommand extends ClusterCommand {
    @Override
    void execute(LocalCluster cluster) throws IOException, InterruptedException {
      List<ShardConfig> shards = cluster.getConfig().store().shards();
      if (shards.isEmpty()) {
        throw new InvalidInputException("cluster " + cluster.getConfig().name() + " has no store");
      }
      var changes = new ReplicaChanges(cluster);
      for (ShardConfig shard : shards) {
        changes.addReplicas(shard);
        System.out.printf("Shard %d has five ready replicas.%n", shard.index());
      }
      System.out.println("Set store.replicas to 5 in the file that you pass to pulse up.");
    }
  }

  @Command(
      name = "replace-replica",
      description =
          "Replaces a lost or running replica of a local cluster by an empty one, which copies its peers' data.")
  static final class ReplaceCommand extends ClusterCommand {
    @Parameters(paramLabel = "ID", description = "A replica id from pulse status.")
    private String id = "";

    @Option(
        names = "--data-directory",
        paramLabel = "DIR",
        description = "An empty or missing directory. Default: a new one in the state directory.")
    private @Nullable Path dataDirectory;

    @Override
    void execute(LocalCluster cluster) throws IOException, InterruptedException {
      List<String> stoppedPeerIds = new ReplicaChanges(cluster).replaceReplica(id, dataDirectory);
      System.out.println(StartCommand.describeStart(id, stoppedPeerIds));
    }
  }
}
