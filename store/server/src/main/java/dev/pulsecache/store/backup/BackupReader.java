package dev.pulsecache.store.backup;

import static java.util.Objects.requireNonNullElse;

import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.config.StoreConfig;
import dev.pulsecache.store.client.KeyValue;
import dev.pulsecache.store.client.PartitionMap;
import dev.pulsecache.store.client.PartitionRange;
import dev.pulsecache.store.client.Shard;
import dev.pulsecache.store.state.Command;
import dev.pulsecache.store.state.ShardLayout;
import dev.pulsecache.store.state.SnapshotFormat;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.jspecify.annotations.Nullable;

/** Reads the files of a backup, whose checksums it has verified. */
final class BackupReader {
  final BackupManifest manifest;
  final List<ShardLayout> layouts;

  private final Path directory;

  private record NextRow(KeyValue row, int shardIndex, SnapshotFormat.Reader reader) {}

  /**
   * {@code declaredInitialCount} overrides the manifest's initial shard count, unless it is null.
   */
  BackupReader(Path directory, @Nullable Integer declaredInitialCount) throws IOException {
    this.directory = directory;
    this.manifest = BackupManifest.readFrom(directory);
    for (int index = 0; index < manifest.shards().size(); index++) {
      verifyChecksum(
          BackupManifest.getShardPath(directory, index), manifest.shards().get(index).checksum());
    }
    int initialCount = requireNonNullElse(declaredInitialCount, manifest.initialShardCount());
    this.layouts = readLayouts(initialCount);
    verifyInitialCount(initialCount, /* isDeclared= */ declaredInitialCount != null);
  }

  /**
   * The manifest has no checksum, and a wrong initial shard count would hide rows. So a count that
   * hides any must be the only possible one, or be confirmed by its copy or the operator.
   */
  private void verifyInitialCount(int initialCount, boolean isDeclared) throws IOException {
    var savedRowCount = new LongAdder();
    var routedRowCount = new LongAdder();
    var hiddenRowCount = new LongAdder();
    var nonEmptyShards = new BitSet();
    readAllRows(
        (row, shardIndex) -> {
          ShardLayout layout = layouts.get(shardIndex);
          savedRowCount.add(layout.isMovedCopy(row.key()) ? 0 : 1);
          (layout.isHidden(row.key()) ? hiddenRowCount : routedRowCount).increment();
          nonEmptyShards.set(shardIndex);
        });
    // Before the first move, only initial shards have rows.
    int minCount =
        layouts.stream().anyMatch(ShardLayout::mayHaveMovedRows) ? 1 : nonEmptyShards.length();
    List<Integer> possibleCounts =
        IntStream.rangeClosed(Math.max(1, minCount), StoreConfig.MAX_SHARD_COUNT)
            .filter(this::isPossibleInitialCount)
            .boxed()
            .toList();
    Path file = directory.resolve(BackupManifest.FILE_NAME);
    // Version 2 also saved and counted the copies that moves had left.
    if ((manifest.formatVersion() != 2 && savedRowCount.sum() != manifest.getRowCount())
        || (hiddenRowCount.sum() > 0 && !possibleCounts.contains(initialCount))) {
      throw new InvalidInputException(
          "%s: it lists %d rows, but with initial_shards %d the shards own %d"
              .formatted(
                  isDeclared
                      ? "--initial-shards is wrong, or " + file + " is damaged"
                      : file + " is damaged",
                  manifest.getRowCount(),
                  initialCount,
                  routedRowCount.sum()));
    }
    if (hiddenRowCount.sum() > 0
        && possibleCounts.size() > 1
        && !isDeclared
        && !manifest.matchesInitialCountCopy(directory)) {
      throw new InvalidInputException(
          "Cannot verify whether %s is damaged: its initial_shards %d hides %d rows, and the shard files allow the counts %s. Pass --initial-shards N, with store.initial_shards of the cluster that was backed up"
              .formatted(file, initialCount, hiddenRowCount.sum(), possibleCounts));
    }
  }

  /**
   * Returns whether the logged moves allow {@code shardCount}. It includes every shard whose
   * initial partitions have moved. Any further initial shard still owns all of its own, so it is
   * listed, and {@code Reshard#planMove} has moved none to it.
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

  /** Like {@link #readAllRows}, without the rows that their shard hides. */
  void readRows(ObjIntConsumer<KeyValue> consumer) throws IOException {
    readAllRows(
        (row, shardIndex) -> {
          if (!layouts.get(shardIndex).isHidden(row.key())) {
            consumer.accept(row, shardIndex);
          }
        });
  }

  /** Passes each row of the application, in key order, with the shard from which it came. */
  void readAllRows(ObjIntConsumer<KeyValue> consumer) throws IOException {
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
        if (!ShardLayout.isLayoutKey(next.row.key())) {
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
