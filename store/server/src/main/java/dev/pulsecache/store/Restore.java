package dev.pulsecache.store;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.protocol.KeyRange;
import dev.pulsecache.runtime.store.KeyValue;
import dev.pulsecache.runtime.store.ScanAnswer;
import dev.pulsecache.runtime.store.ShardClient;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;

/**
 * Makes a running store hold exactly the rows of a backup. It uses ordinary writes, so each change
 * passes the write barrier and no cached result survives that contradicts it.
 */
public final class Restore {
  /** These tables describe transactions and settings of one running cluster. */
  private static final KeyRange RESERVED = KeyRange.ofPrefix("pulse.".getBytes(US_ASCII));

  private static final int MAX_BATCH_ROW_COUNT = 2000;
  private static final int TARGET_BATCH_BYTES = 1 << 20;

  private final ShardClient shard;
  private final List<KeyValue> batch = new ArrayList<>();
  private int batchBytes;

  /** The keys after the last batch. */
  private KeyRange remainingKeys = KeyRange.ALL;

  private Restore(ShardClient shard) {
    this.shard = shard;
  }

  /**
   * Verifies the whole backup, and only then writes it.
   *
   * @param mayReplace whether the store may have rows, which are then overwritten or deleted
   * @throws InvalidInputException if the backup or the store is unsuitable; nothing has changed
   */
  public static BackupManifest restoreBackup(
      Path directory, List<ShardClient> shards, boolean mayReplace) throws IOException {
    BackupManifest manifest = BackupManifest.readFrom(directory);
    if (manifest.shards().size() != shards.size()) {
      throw new InvalidInputException(
          "store.shards is %d, but the backup in %s has %d shards"
              .formatted(shards.size(), directory, manifest.shards().size()));
    }
    for (int index = 0; index < shards.size(); index++) {
      verifyFile(BackupManifest.getShardPath(directory, index), manifest.shards().get(index));
    }
    if (!mayReplace
        && ShardTasks.runAll(shards.size(), index -> hasRows(shards.get(index))).contains(true)) {
      throw new InvalidInputException(
          "the store is not empty; --replace overwrites or deletes all of its rows");
    }
    try {
      var _ =
          ShardTasks.runAll(
              shards.size(),
              index ->
                  new Restore(shards.get(index))
                      .restoreFile(BackupManifest.getShardPath(directory, index)));
    } catch (IOException e) {
      throw new IOException(
          "The restore is incomplete; run it again with --replace. " + e.getMessage(), e);
    }
    return manifest;
  }

  static boolean isReserved(byte[] key) {
    return RESERVED.contains(key);
  }

  private static void verifyFile(Path file, BackupManifest.ShardFile expected) throws IOException {
    try (var input = new CheckedInputStream(Files.newInputStream(file), new CRC32C())) {
      input.transferTo(OutputStream.nullOutputStream());
      if (input.getChecksum().getValue() != expected.checksum()) {
        throw new InvalidInputException(
            "%s is damaged: its crc32c is %d, expected %d"
                .formatted(file, input.getChecksum().getValue(), expected.checksum()));
      }
    }
  }

  private static boolean hasRows(ShardClient shard) {
    return !shard.scanRange(KeyRange.ALL.endBefore(RESERVED.getStart()), 1).rows().isEmpty()
        || !shard.scanRange(KeyRange.ALL.startAt(RESERVED.getEnd()), 1).rows().isEmpty();
  }

  private boolean restoreFile(Path file) throws IOException {
    try (InputStream input = new BufferedInputStream(Files.newInputStream(file))) {
      SnapshotFormat.readCommands(input, command -> addRow(((Command.SetRow) command).row()));
    }
    replaceRange(remainingKeys);
    return true;
  }

  private void addRow(KeyValue row) {
    batch.add(row);
    batchBytes += row.getEncodedBytes();
    if (batch.size() == MAX_BATCH_ROW_COUNT || batchBytes >= TARGET_BATCH_BYTES) {
      replaceRange(remainingKeys.endAt(row.key()));
      remainingKeys = remainingKeys.startAfter(row.key());
    }
  }

  /** Deletes first, so that a full shard has room for the batch. */
  private void replaceRange(KeyRange range) {
    Set<byte[]> restoredKeys = new TreeSet<>(Arrays::compareUnsigned);
    batch.forEach(row -> restoredKeys.add(row.key()));
    KeyRange unscanned = range;
    while (true) {
      ScanAnswer page = shard.scanRange(unscanned, MAX_BATCH_ROW_COUNT);
      shard.writeRows(
          page.rows().stream()
              .filter(row -> !isReserved(row.key()) && !restoredKeys.contains(row.key()))
              .map(row -> new KeyValue(row.key(), null))
              .toList());
      if (!page.isTruncated()) {
        break;
      }
      unscanned = unscanned.startAfter(page.rows().getLast().key());
    }
    shard.writeRows(batch);
    batch.clear();
    batchBytes = 0;
  }
}
