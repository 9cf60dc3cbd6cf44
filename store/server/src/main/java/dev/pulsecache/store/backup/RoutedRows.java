package dev.pulsecache.store.backup;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.api.Key;
import dev.pulsecache.store.bulk.RowExport;
import dev.pulsecache.store.client.KeyValue;
import dev.pulsecache.store.state.PartCountEvidence;
import dev.pulsecache.store.state.ShardLayout;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ObjIntConsumer;

/**
 * Divides the rows of a backup into those that their table's partition part count routes to the
 * shard that holds them, and the unrouted rest. Earlier releases left unrouted rows after a change
 * of the count or a move. No read returns one, and only the operator knows whether it was deleted.
 */
final class RoutedRows {
  private final BackupReader backup;

  /** The counts by which the backup's store routed. A table is absent if no row depends on it. */
  private final Map<String, Integer> sourceCounts;

  /**
   * A table without a recorded count was routed by its entry in {@code targetCounts}, unless one
   * count routes all of its rows.
   */
  RoutedRows(
      BackupReader backup, Map<String, Integer> recordedCounts, Map<String, Integer> targetCounts)
      throws IOException {
    this.backup = backup;
    this.sourceCounts = new HashMap<>(recordedCounts);
    Map<String, PartCountEvidence> evidenceByTable = new HashMap<>();
    backup.readRows(
        (row, shardIndex) -> {
          String table = Key.decodeTableName(row.key());
          if (!recordedCounts.containsKey(table) && targetCounts.containsKey(table)) {
            evidenceByTable
                .computeIfAbsent(table, _ -> new PartCountEvidence())
                .addRow(row.key(), backup.layouts.get(shardIndex).getMap(), shardIndex);
          }
        });
    evidenceByTable.forEach(
        (table, evidence) -> {
          if (evidence.allowsNoCount()) {
            sourceCounts.put(table, requireNonNull(targetCounts.get(table)));
          }
        });
  }

  /** Passes each routed row, in key order, with the shard from which it came. */
  void readRows(ObjIntConsumer<KeyValue> consumer) throws IOException {
    readRows(/* expectsRouted= */ true, consumer);
  }

  /** Returns the number of unrouted rows. */
  long exportUnroutedRows(Path file) throws IOException {
    return RowExport.exportRows(consumer -> readRows(/* expectsRouted= */ false, consumer), file);
  }

  private void readRows(boolean expectsRouted, ObjIntConsumer<KeyValue> consumer)
      throws IOException {
    backup.readAllRows(
        (row, shardIndex) -> {
          if (isRouted(row.key(), backup.layouts.get(shardIndex)) == expectsRouted) {
            consumer.accept(row, shardIndex);
          }
        });
  }

  private boolean isRouted(byte[] key, ShardLayout layout) {
    Integer partCount = sourceCounts.get(Key.decodeTableName(key));
    return partCount == null
        ? !layout.isHidden(key)
        : layout.getMap().findShardIndex(key, partCount) == layout.shardIndex;
  }
}
