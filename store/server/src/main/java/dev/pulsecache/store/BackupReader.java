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
    var rowCount = new LongAdder();
    readRows((_, _) -> rowCount.increment());
    long hiddenCount = manifest.getRowCount() - rowCount.sum();
    boolean mayHaveStaleCopies = manifest.formatVersion() == 2 && hiddenCount > 0;
    if (hiddenCount == 0 || (mayHaveStaleCopies && isInitialShardCountProven())) {
      return;
    }
    String message =
        "%s is damaged: it lists %d rows, but with initial_shards %d the shards hold %d"
            .formatted(
                directory.resolve(BackupManifest.FILE_NAME),
                manifest.getRowCount(),
                manifest.initialShardCount(),
                rowCount.sum());
    if (mayHaveStaleCopies) {
      message +=
          ". Correct initial_shards to the store's first shard count. Only if it is correct, the other %d rows are a reshard's stale copies: subtract them from the fields 'rows'"
              .formatted(hiddenCount);
    }
    throw new InvalidInputException(message);
  }

  /**
   * Returns whether the logged moves allow no other count than the manifest's. A move of the last
   * initial shard's partitions rules out a lower count. With a higher one, the next shard would
   * still own all of its initial partitions, and {@link Reshard#planMove} moves none to such a
   * shard.
   */
  private boolean isInitialShardCountProven() {
    int shardCount = manifest.initialShardCount();
    List<PartitionRange> moves =
        layouts.stream().flatMap(layout -> layout.listLoggedRanges().stream()).toList();
    int lastSourceIndex =
        moves.stream()
            .mapToInt(move -> PartitionMap.getInitialShardIndex(move.start()))
            .max()
            .orElse(-1);
    return lastSourceIndex == shardCount - 1
        && (layouts.size() <= shardCount
            || moves.stream().anyMatch(move -> move.shardIndex() == shardCount));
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
            && !layouts.get(next.shardIndex).isHidden(next.row.key())) {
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
