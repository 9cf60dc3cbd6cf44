package dev.pulsecache.store;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pulsecache.api.ServiceException;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.protocol.KeyRange;
import dev.pulsecache.runtime.store.KeyValue;
import dev.pulsecache.runtime.store.ScanAnswer;
import dev.pulsecache.runtime.store.ShardClient;
import dev.pulsecache.store.BackupManifest.ShardFile;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Makes a running store hold exactly the rows of a backup. It uses ordinary writes, so each change
 * passes the write barrier and no cached result survives that contradicts it.
 */
public final class Restore {
  /** These tables describe transactions and settings of one running cluster. */
  private static final KeyRange RESERVED = KeyRange.ofPrefix("pulse.".getBytes(US_ASCII));

  private static final int PAGE_ROW_COUNT = 2000;

  private final Path directory;
  private final BackupManifest manifest;
  private final List<ShardClient> shards;

  private Restore(Path directory, List<ShardClient> shards) {
    this.directory = directory;
    this.manifest = BackupManifest.readFrom(directory);
    this.shards = shards;
  }

  /**
   * Verifies the whole backup, and only then writes it.
   *
   * @param mayReplace whether the store may have rows, which are then overwritten or deleted
   * @param partitionPartCounts by table; see {@link RowPlacement#resolveTables}
   * @throws InvalidInputException if the backup or the store is unsuitable; nothing has changed
   */
  @CanIgnoreReturnValue
  public static BackupManifest restoreBackup(
      Path directory,
      List<ShardClient> shards,
      boolean mayReplace,
      Map<String, Integer> partitionPartCounts)
      throws IOException {
    var restore = new Restore(directory, shards);
    List<ShardFile> files = restore.manifest.shards();
    for (int index = 0; index < files.size(); index++) {
      verifyFile(BackupManifest.getShardPath(directory, index), files.get(index));
    }
    if (!mayReplace
        && ShardTasks.runAll(shards.size(), index -> restore.scanKeys(index).hasNext())
            .contains(true)) {
      throw new InvalidInputException(
          "the store is not empty; --replace overwrites or deletes all of its rows");
    }
    RowPlacement placement =
        files.size() == shards.size() ? null : restore.findPlacement(partitionPartCounts);
    try {
      if (placement == null) {
        var _ = ShardTasks.runAll(shards.size(), index -> restore.replaceShard(index, true));
      } else {
        var _ = ShardTasks.runAll(shards.size(), index -> restore.replaceShard(index, false));
        restore.distributeRows(placement);
      }
    } catch (IOException | ServiceException e) {
      throw new IOException(
          "The restore is incomplete; run it again with --replace. " + e.getMessage(), e);
    }
    return restore.manifest;
  }

  static boolean isReserved(byte[] key) {
    return RESERVED.contains(key);
  }

  private static void verifyFile(Path file, ShardFile expected) throws IOException {
    try (var input = new CheckedInputStream(Files.newInputStream(file), new CRC32C())) {
      input.transferTo(OutputStream.nullOutputStream());
      if (input.getChecksum().getValue() != expected.checksum()) {
        throw new InvalidInputException(
            "%s is damaged: its crc32c is %d, expected %d"
                .formatted(file, input.getChecksum().getValue(), expected.checksum()));
      }
    }
  }

  private RowPlacement findPlacement(Map<String, Integer> partitionPartCounts) throws IOException {
    var placement = new RowPlacement(manifest.shards().size());
    for (int index = 0; index < manifest.shards().size(); index++) {
      int shardIndex = index;
      readRows(shardIndex, row -> placement.recordRow(row.key(), shardIndex));
    }
    placement.resolveTables(partitionPartCounts);
    return placement;
  }

  /**
   * Merges the shard's keys with those of its file, so that a row in both is never absent.
   *
   * @param hasFile if false, the shard is emptied
   */
  private boolean replaceShard(int shardIndex, boolean hasFile) throws IOException {
    var writer = new BulkWriter(shards.get(shardIndex));
    KeyScan storedKeys = scanKeys(shardIndex);
    if (hasFile) {
      readRows(
          shardIndex,
          row -> {
            while (storedKeys.hasNext()
                && Arrays.compareUnsigned(storedKeys.keys.element(), row.key()) <= 0) {
              byte[] key = storedKeys.keys.remove();
              if (!Arrays.equals(key, row.key())) {
                writer.writeRow(new KeyValue(key, null));
              }
            }
            writer.writeRow(row);
          });
    }
    while (storedKeys.hasNext()) {
      writer.writeRow(new KeyValue(storedKeys.keys.remove(), null));
    }
    writer.flushRows();
    return true;
  }

  private void distributeRows(RowPlacement placement) throws IOException {
    List<BulkWriter> writers = shards.stream().map(BulkWriter::new).toList();
    for (int index = 0; index < manifest.shards().size(); index++) {
      readRows(
          index,
          row -> writers.get(placement.computeShardIndex(row.key(), writers.size())).writeRow(row));
    }
    writers.forEach(BulkWriter::flushRows);
  }

  private void readRows(int fileIndex, Consumer<KeyValue> consumer) throws IOException {
    Path file = BackupManifest.getShardPath(directory, fileIndex);
    try (InputStream input = new BufferedInputStream(Files.newInputStream(file))) {
      SnapshotFormat.readCommands(
          input, command -> consumer.accept(((Command.SetRow) command).row()));
    }
  }

  private KeyScan scanKeys(int shardIndex) {
    return new KeyScan(shards.get(shardIndex));
  }

  /** The keys of a shard, in order and without the reserved tables. */
  private static final class KeyScan {
    final Queue<byte[]> keys = new ArrayDeque<>();
    private final ShardClient shard;
    private @Nullable KeyRange remainingRange = KeyRange.ALL;

    KeyScan(ShardClient shard) {
      this.shard = shard;
    }

    /** Reads pages until {@link #keys} has an element, or the shard has no more. */
    boolean hasNext() {
      while (keys.isEmpty() && remainingRange != null) {
        ScanAnswer page = shard.scanRange(remainingRange, PAGE_ROW_COUNT);
        page.rows().stream().map(KeyValue::key).filter(key -> !isReserved(key)).forEach(keys::add);
        remainingRange =
            page.isTruncated() ? remainingRange.startAfter(page.rows().getLast().key()) : null;
      }
      return !keys.isEmpty();
    }
  }
}
