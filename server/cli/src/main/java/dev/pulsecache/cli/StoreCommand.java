package dev.pulsecache.cli;

import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.config.ShardConfig;
import dev.pulsecache.config.StoreConfig;
import dev.pulsecache.http.AdminClient;
import dev.pulsecache.launcher.AcceptLossRoute;
import dev.pulsecache.launcher.BackupRoutes;
import dev.pulsecache.launcher.InitRoute;
import dev.pulsecache.launcher.UsageRoute;
import dev.pulsecache.runtime.NodeOptions;
import dev.pulsecache.runtime.ServiceNode;
import dev.pulsecache.store.backup.Backup;
import dev.pulsecache.store.backup.BackupManifest;
import dev.pulsecache.store.backup.Restore;
import dev.pulsecache.store.bulk.RowExport;
import dev.pulsecache.store.bulk.StoreIdWait;
import dev.pulsecache.store.client.ShardClient;
import dev.pulsecache.store.client.StoreClient;
import dev.pulsecache.store.reshard.Reshard;
import dev.pulsecache.store.state.ShardUsage;
import dev.pulsecache.transport.ChannelCustomizer;
import dev.pulsecache.transport.ChannelFactory;
import dev.pulsecache.transport.EpollLoop;
import dev.pulsecache.transport.IoLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "store",
    description =
        "Initializes, backs up, restores or reshards the built-in store of a running cluster, or changes its replicas.",
    subcommands = {
      StoreCommand.InitCommand.class,
      StoreCommand.AcceptLossCommand.class,
      StoreCommand.BackupCommand.class,
      StoreCommand.RestoreCommand.class,
      StoreCommand.ReshardCommand.class,
      ReplicaCommands.TrustDiskCommand.class,
      ReplicaCommands.AddCommand.class,
      ReplicaCommands.ReplaceCommand.class
    })
final class StoreCommand {
  private StoreCommand() {}

  private static int parsePartCount(String table, String text) {
    if (!text.matches("(?i)all|\\d{1,9}")) {
      throw new InvalidInputException(
          "--partition-parts %s=%s: expected a count or all".formatted(table, text));
    }
    return text.equalsIgnoreCase("all") ? Integer.MAX_VALUE : Integer.parseInt(text);
  }

  private static void checkShardCount(String option, int count) {
    if (count < 1 || count > StoreConfig.MAX_SHARD_COUNT) {
      throw new InvalidInputException(
          "%s is %d, expected 1 to %d".formatted(option, count, StoreConfig.MAX_SHARD_COUNT));
    }
  }

  private static ServiceNode startClient(IoLoop loop, ClusterConfig config) {
    return ServiceNode.startClient(
        loop,
        config,
        "store-command",
        NodeOptions.DEFAULT.withChannelFactory(
            ChannelFactory.create(config, ChannelCustomizer.NONE)));
  }

  private static List<ShardConfig> getShards(ClusterConfig config) {
    if (config.store().shards().isEmpty()) {
      throw new InvalidInputException(
          "cluster %s lists no replica address in store.shards".formatted(config.name()));
    }
    return config.store().shards();
  }

  @Command(
      name = "init",
      description =
          "Creates each shard whose running replicas wait because they are all empty, and reactivates each that a reshard has retired.")
  static final class InitCommand extends AdminCommand {
    @Override
    int execute(ClusterConfig config, AdminClient client) throws IOException, InterruptedException {
      List<Boolean> areCreated = new ArrayList<>();
      for (ShardConfig shard : getShards(config)) {
        areCreated.add(InitRoute.createShard(client, shard));
        if (areCreated.getLast()) {
          System.out.printf("Created shard %d, with no rows.%n", shard.index());
        }
      }
      try (var loop = new EpollLoop("pulse-init");
          var node = startClient(loop, config)) {
        List<ShardClient> shards = StoreClient.fromNode(node).listShardClients();
        for (int index = 0; index < shards.size(); index++) {
          if (!areCreated.get(index)) {
            // No reshard retires shard 0.
            System.out.println(
                index > 0 && Reshard.reactivateShard(shards.get(index))
                    ? "Shard %d was retired, and accepts rows again.".formatted(index)
                    : "Shard %d exists, and is unchanged.".formatted(index));
          }
        }
      }
      return ExitCode.OK;
    }
  }

  @Command(
      name = "accept-loss",
      description =
          "Continues a shard with its most advanced disk, when too few disks are trusted. Its latest writes may be missing.")
  static final class AcceptLossCommand extends AdminCommand {
    @Option(
        names = "--shard",
        required = true,
        paramLabel = "N",
        description = "The shard's index.")
    private int shardIndex;

    @Override
    int execute(ClusterConfig config, AdminClient client) throws IOException, InterruptedException {
      List<ShardConfig> shards = getShards(config);
      if (shardIndex < 0 || shardIndex >= shards.size()) {
        throw new InvalidInputException(
            "--shard is %d, expected 0 to %d".formatted(shardIndex, shards.size() - 1));
      }
      ShardConfig shard = shards.get(shardIndex);
      if (trustStoppedLocalShard(shard)) {
        System.out.printf(
            "The next start of shard %d uses its data directories as they are. If it has replicas on other hosts, run this there too.%n",
            shardIndex);
      } else if (AcceptLossRoute.acceptLoss(client, shard)) {
        System.out.printf("Shard %d continues with its most advanced disk.%n", shardIndex);
      } else {
        throw new IOException(
            "Shard %d does not wait because of lost disks, and is unchanged."
                .formatted(shardIndex));
      }
      return ExitCode.OK;
    }
  }

  @Command(
      name = "backup",
      description = "Copies every row, as of one instant, while the store serves.")
  static final class BackupCommand extends AdminCommand {
    @Parameters(paramLabel = "DIRECTORY", description = "The directory to create.")
    private Path directory = Path.of("");

    @Override
    int execute(ClusterConfig config, AdminClient client) throws IOException, InterruptedException {
      var _ = getShards(config);
      BackupManifest manifest =
          Backup.writeBackup(
              directory, config, index -> BackupRoutes.findLeader(client, config, index));
      System.out.printf(
          "Saved %,d rows as of %s in %s%n", manifest.getRowCount(), manifest.time(), directory);
      return ExitCode.OK;
    }
  }

  @Command(
      name = "restore",
      description = "Writes a backup into a running store with any number of shards.")
  static final class RestoreCommand extends AdminCommand {
    @Parameters(paramLabel = "DIRECTORY", description = "A directory that backup created.")
    private Path directory = Path.of("");

    @Option(
        names = "--replace",
        description = "Overwrite or delete the store's rows. Without it, the store must be empty.")
    private boolean mayReplace;

    @Mixin private PartCountOption partCounts = new PartCountOption();

    @Option(
        names = "--repartition",
        description = "Change the tables of --partition-parts to those counts.")
    private boolean mayRepartition;

    @Option(
        names = "--initial-shards",
        paramLabel = "N",
        description =
            "store.initial_shards of the cluster that was backed up. Needed only if the command asks for it.")
    private @Nullable Integer initialShardCount;

    @Option(
        names = "--export-file",
        paramLabel = "FILE",
        description =
            "Receives the rows that are on the wrong shard of the backup. Default: DIRECTORY.unrouted.jsonl.")
    private @Nullable Path exportFile;

    @Override
    int execute(ClusterConfig config, AdminClient client) throws IOException {
      if (initialShardCount != null) {
        checkShardCount("--initial-shards", initialShardCount);
      }
      List<ShardUsage> usages = UsageRoute.fetchUsages(client, getShards(config));
      try (var loop = new EpollLoop("pulse-restore");
          var node = startClient(loop, config)) {
        Restore.Result result =
            Restore.restoreBackup(
                directory,
                StoreClient.fromNode(node).listShardClients(),
                usages,
                new Restore.Options(
                    mayReplace,
                    partCounts.parseCounts(),
                    mayRepartition,
                    initialShardCount,
                    exportFile));
        System.out.printf(
            "Restored %,d rows of cluster %s as of %s%n",
            result.restoredRowCount(), result.manifest().clusterName(), result.manifest().time());
        if (result.exportedRowCount() > 0) {
          System.out.println(
              RowExport.describeExport(result.exportedRowCount(), result.exportFile()));
        }
      }
      return ExitCode.OK;
    }
  }

  @Command(
      name = "reshard",
      description =
          "Changes the number of shards while the store serves. If it is interrupted, run it again.")
  static final class ReshardCommand extends AdminCommand {
    @Option(
        names = "--shards",
        required = true,
        paramLabel = "N",
        description =
            "The new count. A local cluster starts or stops replicas to match. With --config, every shard must be listed and running.")
    private int shardCount;

    @Option(
        names = "--export-file",
        paramLabel = "FILE",
        description =
            "Receives the rows that an earlier release left on the wrong shard. Default: unrouted-TIME.jsonl.")
    private Path exportFile = Path.of("unrouted-" + System.currentTimeMillis() + ".jsonl");

    @Mixin private PartCountOption partCounts = new PartCountOption();

    @Override
    int execute(ClusterConfig config, AdminClient client) throws IOException, InterruptedException {
      Map<String, Integer> declaredCounts = partCounts.parseCounts();
      checkShardCount("--shards", shardCount);
      try (var lock = lockLocalStore()) {
        reshardStore(client, declaredCounts, /* isExclusive= */ lock != null);
      }
      System.out.println("The shard count is " + shardCount + ".");
      return ExitCode.OK;
    }

    private void reshardStore(
        AdminClient client, Map<String, Integer> declaredCounts, boolean isExclusive)
        throws IOException, InterruptedException {
      ClusterConfig previous = readConfig();
      int previousCount = getShards(previous).size();
      try (var loop = new EpollLoop("pulse-reshard");
          var node = startClient(loop, previous)) {
        StoreIdWait.waitForStoreId(StoreClient.fromNode(node).listShardClients().getFirst());
      }
      resizeLocalStore(Math.max(shardCount, previousCount));
      ClusterConfig config = readConfig();
      List<ShardConfig> shards = getShards(config);
      if (shardCount > shards.size()) {
        throw new InvalidInputException(
            "--shards is %d, but store.shards lists only %d".formatted(shardCount, shards.size()));
      }
      try (var loop = new EpollLoop("pulse-reshard");
          var node = startClient(loop, config)) {
        List<ShardUsage> usages = UsageRoute.fetchUsages(client, shards);
        List<ShardClient> clients = StoreClient.fromNode(node).listShardClients();
        if (isExclusive) {
          clients.subList(0, shardCount).forEach(Reshard::reactivateShard);
        }
        new Reshard(clients, exportFile, System.out::println)
            .spreadPartitions(shardCount, usages, declaredCounts);
      }
      resizeLocalStore(shardCount);
    }
  }

  static final class PartCountOption {
    @Option(
        names = "--partition-parts",
        paramLabel = "TABLE=N",
        description =
            "A table's argument of withPartitionParts, or all. Needed only if the command asks for it.")
    private Map<String, String> textsByTable = new LinkedHashMap<>();

    Map<String, Integer> parseCounts() {
      Map<String, Integer> counts = new LinkedHashMap<>();
      textsByTable.forEach((table, text) -> counts.put(table, parsePartCount(table, text)));
      return counts;
    }
  }
}
