package dev.pulsecache.store;

import dev.pulsecache.api.Key;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.store.client.KeyValue;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Selects the current copy of a row that several shards of a backup hold. Earlier releases let an
 * application change a table's partition part count, which left the old copies on their shards.
 */
final class CopySelector {
  private final BackupReader backup;
  private final Map<String, Integer> partCounts;

  private record Copy(KeyValue row, ShardLayout layout) {
    boolean isPlacedBy(@Nullable Integer partCount) {
      return partCount != null
          && layout.getMap().findShardIndex(row.key(), partCount) == layout.shardIndex;
    }
  }

  /** {@code partCounts} place the restored rows. Other tables keep each copy on its shard. */
  CopySelector(BackupReader backup, Map<String, Integer> partCounts) {
    this.backup = backup;
    this.partCounts = partCounts;
  }

  /**
   * Like {@link BackupReader#readRows}, without the old copies.
   *
   * @throws InvalidInputException if the current copy of a row is unknown
   */
  void readRows(ObjIntConsumer<KeyValue> consumer) throws IOException {
    List<Copy> copies = new ArrayList<>();
    Runnable flushCopies =
        () -> {
          selectCopies(copies).forEach(copy -> consumer.accept(copy.row, copy.layout.shardIndex));
          copies.clear();
        };
    backup.readRows(
        (row, shardIndex) -> {
          if (!copies.isEmpty() && !Arrays.equals(copies.getFirst().row.key(), row.key())) {
            flushCopies.run();
          }
          copies.add(new Copy(row, backup.layouts.get(shardIndex)));
        });
    flushCopies.run();
  }

  /** Prefers the copy that the store served, and otherwise the one that the new count reads. */
  private List<Copy> selectCopies(List<Copy> copies) {
    if (copies.size() <= 1) {
      return copies;
    }
    String table = Key.decodeTableName(copies.getFirst().row.key());
    Integer partCount = partCounts.get(table);
    if (partCount == null) {
      return copies;
    }
    List<Copy> selected =
        copies.stream()
            .filter(copy -> copy.isPlacedBy(copy.layout.getPartCounts().get(table)))
            .toList();
    if (selected.size() != 1) {
      selected = copies.stream().filter(copy -> copy.isPlacedBy(partCount)).toList();
    }
    if (selected.size() != 1) {
      throw new InvalidInputException(
          "the shards %s of the backup hold the same row of table %s, and the partition part count %s selects no copy; restore with --repartition and the count that wrote the row last"
              .formatted(
                  copies.stream().map(copy -> copy.layout.shardIndex).sorted().toList(),
                  table,
                  ShardLayout.formatPartCount(partCount)));
    }
    return selected;
  }
}
