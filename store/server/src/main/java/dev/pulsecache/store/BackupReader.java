package dev.pulsecache.store;

import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.store.client.KeyValue;
import dev.pulsecache.store.client.PartitionMap;
import dev.pulsecache.store.client.PartitionRange;
import dev.pulsecache.store.client.Shard;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ObjIntConsumer;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;

/** Reads the files of a backup, whose checksums it has verified. */
final class BackupReader {
  final BackupManifest manifest;
  final List<ShardLayout> layouts;

  private final Path directory;

  private record NextRow(KeyValue row, int shardIndex, SnapshotFormat.Reader reader) {}

  BackupReader(Path directory) throws IOException {
    this.directory = directory;
    this.manifest = BackupManifest.readFrom(directory);
    for (int index = 0; index < manifest.shards().size(); index++) {
      verifyChecksum(
          BackupManifest.getShardPath(directory, index), manifest.shards().get(index).checksum());
    }
    this.layouts = readLayouts(manifest.initialShardCount());
    verifyRowCount();
  }

  /** The manifest has no checksum, and a wrong initial shard count would hide rows. */
  private void verifyRowCount() throws IOException {
    long rowCount = countRows(layouts);
    if (rowCount == manifest.getRowCount()) {
      return;
    }
    // Version 2 also counts stale copies, which no initial shard count makes all visible.
    boolean isDamaged =
        manifest.formatVersion() != 2 || !isPossibleInitialCount(manifest.initialShardCount());
    for (int shardCount = 1; !isDamaged && shardCount <= layouts.size(); shardCount++) {
      isDamaged =
          isPossibleInitialCount(shardCount)
              && countRows(readLayouts(shardCount)) == manifest.getRowCount();
    }
    if (isDamaged) {
      throw new InvalidInputException(
          "%s is damaged: it lists %d rows, but with initial_shards %d the shards hold %d"
              .formatted(
                  directory.resolve(BackupManifest.FILE_NAME),
                  manifest.getRowCount(),
                  manifest.initialShardCount(),
                  rowCount));
    }
  }

  /**
   * Returns whether the logged moves allow {@code shardCount}. It includes every shard whose
   * initial partitions have moved. Any further initial shard still owns all of its own, so it is
   * listed, and {@link Reshard#planMove} has moved none to it.
   */
  private boolean isPossibleInitialCount(int shardCount) {
    List<PartitionRange> moves =
        layouts.stream().flatMap(layout -> layout.listLoggedRanges().stream()).toList();
    int minCount =
        moves.stream()
            .mapToInt(move -> PartitionMap.getInitialShardIndex(move.start()) + 1)
            .max()
            .orElse(0);
    return shardCount >= minCount
        && shardCount <= Math.max(minCount, layouts.size())
        && moves.stream()
            .noneMatch(move -> move.shardIndex() >= minCount && move.shardIndex() < shardCount);
  }

  private long countRows(List<ShardLayout> assumedLayouts) throws IOException {
    var rowCount = new LongAdder();
    readRows(assumedLayouts, (_, _) -> rowCount.increment());
    return rowCount.sum();
  }

  private List<ShardLayout> readLayouts(int initialShardCount) throws IOException {
    List<ShardLayout> result = new ArrayList<>();
    for (int index = 0; index < manifest.shards().size(); index++) {
      var layout = new ShardLayout(new Shard(index, initialShardCount));
      try (InputStream input =
          Files.newInputStream(BackupManifest.getShardPath(directory, index))) {
        var reader = new SnapshotFormat.Reader(input);
        while (reader.readCommand() instanceof Command.SetRow(KeyValue row)
            && ShardLayout.isLayoutKey(row.key())) {
          layout.applyRow(row);
        }
      }
      result.add(layout);
    }
    return result;
  }

  /** Passes each row of the application, in key order, with the shard from which it came. */
  void readRows(ObjIntConsumer<KeyValue> consumer) throws IOException {
    readRows(layouts, consumer);
  }

  private void readRows(List<ShardLayout> assumedLayouts, ObjIntConsumer<KeyValue> consumer)
      throws IOException {
    Queue<NextRow> nextRows =
        new PriorityQueue<>(
            Comparator.comparing((NextRow next) -> next.row.key(), Arrays::compareUnsigned));
    List<InputStream> inputs = new ArrayList<>();
    try {
      for (int index = 0; index < layouts.size(); index++) {
        inputs.add(Files.newInputStream(BackupManifest.getShardPath(directory, index)));
        readNextRow(new SnapshotFormat.Reader(inputs.getLast()), index, nextRows);
      }
      for (NextRow next; (next = nextRows.poll()) != null; ) {
        if (!ShardLayout.isLayoutKey(next.row.key())
            && !assumedLayouts.get(next.shardIndex).isHidden(next.row.key())) {
          consumer.accept(next.row, next.shardIndex);
        }
        readNextRow(next.reader, next.shardIndex, nextRows);
      }
    } finally {
      for (InputStream input : inputs) {
        input.close();
      }
    }
  }

  private static void readNextRow(
      SnapshotFormat.Reader reader, int shardIndex, Queue<NextRow> nextRows) throws IOException {
    if (reader.readCommand() instanceof Command.SetRow(KeyValue row)) {
      nextRows.add(new NextRow(row, shardIndex, reader));
    }
  }

  private static void verifyChecksum(Path file, long expectedChecksum) throws IOException {
    try (var input = new CheckedInputStream(Files.newInputStream(file), new CRC32C())) {
      input.transferTo(OutputStream.nullOutputStream());
      if (input.getChecksum().getValue() != expectedChecksum) {
        throw new InvalidInputException(
            "%s is damaged: its crc32c is %d, expected %d"
                .formatted(file, input.getChecksum().getValue(), expectedChecksum));
      }
    }
  }
}
