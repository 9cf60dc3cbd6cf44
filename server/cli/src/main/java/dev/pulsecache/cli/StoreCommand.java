package dev.pulsecache.cli;

import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.config.ShardConfig;
import dev.pulsecache.http.AdminClient;
import dev.pulsecache.launcher.BackupRoutes;
import dev.pulsecache.runtime.NodeOptions;
import dev.pulsecache.runtime.ServiceNode;
import dev.pulsecache.store.Backup;
import dev.pulsecache.store.BackupManifest;
import dev.pulsecache.store.Restore;
import dev.pulsecache.transport.ChannelCustomizer;
import dev.pulsecache.transport.ChannelFactory;
import dev.pulsecache.transport.EpollLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "store",
    description = "Backs up or restores the built-in store of a running cluster.",
    subcommands = {StoreCommand.BackupCommand.class, StoreCommand.RestoreCommand.class})
final class StoreCommand {
  private StoreCommand() {}

  private static int parsePartCount(String table, String text) {
    if (!text.matches("(?i)all|\\d{1,9}")) {
      throw new InvalidInputException(
          "--partition-parts %s=%s: expected a count or all".formatted(table, text));
    }
    return text.equalsIgnoreCase("all") ? Integer.MAX_VALUE : Integer.parseInt(text);
  }

  private static List<ShardConfig> getShards(ClusterConfig config) {
    if (config.store().shards().isEmpty()) {
      throw new InvalidInputException(
          "cluster %s lists no replica address in store.shards".formatted(config.name()));
    }
    return config.store().shards();
  }

  @Command(
      name = "backup",
      description = "Copies every row, as of one instant, while the store serves.")
  static final class BackupCommand extends AdminCommand {
    @Parameters(paramLabel = "DIRECTORY", description = "The directory to create.")
    private Path directory = Path.of("");

    @Override
    int execute(ClusterConfig config, AdminClient client) throws IOException, InterruptedException {
      List<ShardConfig> shards = getShards(config);
      BackupManifest manifest =
          Backup.writeBackup(
              directory,
              config.name(),
              shards.size(),
              index -> BackupRoutes.findLeader(client, shards.get(index)));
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

    @Option(
        names = "--partition-parts",
        paramLabel = "TABLE=N",
        description =
            "A table's argument of withPartitionParts, or all. Needed for another shard count, if the backup does not show it.")
    private Map<String, String> partitionParts = new LinkedHashMap<>();

    @Override
    int execute(ClusterConfig config, AdminClient client) throws IOException {
      var _ = getShards(config);
      Map<String, Integer> partCounts = new LinkedHashMap<>();
      partitionParts.forEach((table, text) -> partCounts.put(table, parsePartCount(table, text)));
      NodeOptions options =
          NodeOptions.DEFAULT.withChannelFactory(
              ChannelFactory.create(config, ChannelCustomizer.NONE));
      try (var loop = new EpollLoop("pulse-restore");
          var node = ServiceNode.startClient(loop, config, "store-restore", options)) {
        BackupManifest manifest =
            Restore.restoreBackup(
                directory, node.getStoreClient().listShardClients(), mayReplace, partCounts);
        System.out.printf(
            "Restored %,d rows of cluster %s as of %s%n",
            manifest.getRowCount(), manifest.clusterName(), manifest.time());
      }
      return ExitCode.OK;
    }
  }
}
