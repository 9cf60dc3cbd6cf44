package dev.pulsecache.store.backup;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.pulsecache.api.Key;
import dev.pulsecache.api.internal.RowStamp;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.config.PrivateFiles;
import dev.pulsecache.store.backup.BackupManifest.ShardFile;
import dev.pulsecache.store.client.KeyValue;
import dev.pulsecache.store.client.PartitionMap;
import dev.pulsecache.store.client.ReservedTables;
import dev.pulsecache.store.client.Shard;
import dev.pulsecache.store.state.Command;
import dev.pulsecache.store.state.ShardLayout;
import dev.pulsecache.store.state.ShardTasks;
import dev.pulsecache.store.state.SnapshotFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;

/** Copies the rows of a serving store, as they were at one instant, into a directory. */
public final class Backup {
  private static final int MAX_ATTEMPT_COUNT = 5;

  /** Longer than the pause that a failed attempt leaves behind. */
  private static final long RETRY_DELAY_MS = 2000;

  /** Finds the current leader of a shard. */
  public interface LeaderFinder {
    BackupSource findLeader(int shardIndex) throws IOException;
  }

  private record View(BackupSource source, long id) {}

  private Backup() {}

  /**
   * Creates {@code directory}, and returns when the backup in it is durable.
   *
   * @throws InvalidInputException if {@code directory} exists
   */
  public static BackupManifest writeBackup(
      Path directory, ClusterConfig config, LeaderFinder finder)
      throws IOException, InterruptedException {
    int shardCount = config.store().shardCount();
    Path parent = directory.getParent();
    if (parent != null) {
      Files.createDirectories(parent);
    }
    try {
      // Atomic, so that no cleanup deletes another's backup.
      Files.createDirectory(directory, PrivateFiles.DIRECTORY_PERMISSIONS);
    } catch (FileAlreadyExistsException _) {
      throw new InvalidInputException(directory + " exists; name a new directory for the backup");
    }
    var cleanup = new Thread(() -> deleteAtExit(directory, shardCount));
    Runtime.getRuntime().addShutdownHook(cleanup);
    try {
      BackupManifest manifest = copyShards(directory, config, finder);
      manifest.writeInitialCountCopy(directory);
      manifest.writeTo(directory);
      for (Path path :
          List.of(
              directory.resolve(BackupManifest.FILE_NAME), directory, directory.resolve(".."))) {
        try (var channel = FileChannel.open(path)) {
          channel.force(true);
        }
      }
      return manifest;
    } catch (IOException e) {
      deleteBackup(directory, shardCount);
      throw new IOException("No backup was made: " + e.getMessage(), e);
    } finally {
      Runtime.getRuntime().removeShutdownHook(cleanup);
    }
  }

  /** Starts again if a range had left one shard, and not yet reached the other. */
  private static BackupManifest copyShards(
      Path directory, ClusterConfig config, LeaderFinder finder)
      throws IOException, InterruptedException {
    int shardCount = config.store().shardCount();
    int initialShardCount = config.store().initialShardCount();
    for (int attempt = 1; ; attempt++) {
      List<View> views = openViews(shardCount, finder);
      String time = Instant.now().toString();
      List<ShardLayout> layouts =
          IntStream.range(0, shardCount)
              .mapToObj(index -> new ShardLayout(new Shard(index, initialShardCount)))
              .toList();
      var hasStamps = new AtomicBoolean();
      List<ShardFile> files =
          ShardTasks.runAll(
              shardCount,
              index ->
                  copyView(
                      views.get(index),
                      layouts.get(index),
                      BackupManifest.getShardPath(directory, index),
                      hasStamps));
      Restore.checkNoRestore(layouts);
      if (isEveryPartitionOwned(layouts)) {
        return new BackupManifest(
            hasStamps.get() ? BackupManifest.STAMPED_FORMAT_VERSION : BackupManifest.FORMAT_VERSION,
            config.name(),
            time,
            initialShardCount,
            files);
      }
      if (attempt == MAX_ATTEMPT_COUNT) {
        throw new IOException("partitions are still passing between two shards; try again");
      }
      deleteShardFiles(directory, shardCount);
      Thread.sleep(RETRY_DELAY_MS);
    }
  }

  private static void deleteShardFiles(Path directory, int shardCount) throws IOException {
    for (int index = 0; index < shardCount; index++) {
      Files.deleteIfExists(BackupManifest.getShardPath(directory, index));
    }
  }

  private static void deleteBackup(Path directory, int shardCount) throws IOException {
    deleteShardFiles(directory, shardCount);
    Files.deleteIfExists(directory.resolve(BackupManifest.FILE_NAME));
    Files.deleteIfExists(directory.resolve(BackupManifest.INITIAL_COUNT_FILE_NAME));
    Files.deleteIfExists(directory);
  }

  private static void deleteAtExit(Path directory, int shardCount) {
    try {
      deleteBackup(directory, shardCount);
    } catch (DirectoryNotEmptyException e) {
      // The backup's threads still run, and may have created another file.
      if (IntStream.range(0, shardCount)
              .anyMatch(index -> Files.exists(BackupManifest.getShardPath(directory, index)))
          || Files.exists(directory.resolve(BackupManifest.INITIAL_COUNT_FILE_NAME))
          || Files.exists(directory.resolve(BackupManifest.FILE_NAME))) {
        deleteAtExit(directory, shardCount);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Leaders are found first, so that the writes are paused for two round trips only. */
  private static List<View> openViews(int shardCount, LeaderFinder finder)
      throws IOException, InterruptedException {
    for (int attempt = 1; ; attempt++) {
      try {
        List<BackupSource> leaders = ShardTasks.runAll(shardCount, finder::findLeader);
        List<View> views =
            ShardTasks.runAll(
                shardCount,
                index -> new View(leaders.get(index), leaders.get(index).openView().join()));
        var _ =
            ShardTasks.runAll(
                shardCount, index -> leaders.get(index).resumeWrites(views.get(index).id).join());
        return views;
      } catch (IOException e) {
        if (attempt == MAX_ATTEMPT_COUNT) {
          throw e;
        }
        Thread.sleep(RETRY_DELAY_MS);
      }
    }
  }

  private static boolean isEveryPartitionOwned(List<ShardLayout> layouts) throws IOException {
    PartitionMap map = ShardLayout.mergeMaps(layouts);
    return layouts.stream()
        .allMatch(
            layout ->
                layout.getMap().getOwnershipHash(layout.shardIndex)
                    == map.getOwnershipHash(layout.shardIndex));
  }

  /** The layout rows come first, and tell which other rows the shard owns. */
  private static ShardFile copyView(
      View view, ShardLayout layout, Path file, AtomicBoolean hasStamps) throws IOException {
    try (var channel = FileChannel.open(file, CREATE_NEW, WRITE)) {
      var output = new CheckedOutputStream(Channels.newOutputStream(channel), new CRC32C());
      var writer = new SnapshotFormat.Writer(output);
      long rowCount = 0;
      List<KeyValue> rows = view.source.readRows(view.id, new byte[0]).join();
      while (!rows.isEmpty()) {
        var nextRows = view.source.readRows(view.id, rows.getLast().key());
        for (KeyValue row : rows) {
          layout.applyRow(row);
          if (!ReservedTables.isReserved(Key.decodeTableName(row.key()))
              && !ShardLayout.isCommandKey(row.key())
              && !layout.isMovedCopy(row.key())) {
            // The order of builds is in a reserved table.
            writer.writeCommand(new Command.SetRow(row.withoutBuild()));
            if (!row.stamp().equals(RowStamp.NONE)) {
              hasStamps.set(true);
            }
            rowCount += ShardLayout.isLayoutKey(row.key()) ? 0 : 1;
          }
        }
        rows = nextRows.join();
      }
      writer.writeEnd();
      channel.force(true);
      return new ShardFile(rowCount, output.getChecksum().getValue());
    }
  }
}
