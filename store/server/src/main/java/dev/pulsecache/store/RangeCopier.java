package dev.pulsecache.store;

import dev.pulsecache.api.Key;
import dev.pulsecache.store.client.KeyValue;
import dev.pulsecache.store.client.PartitionRange;
import dev.pulsecache.store.client.ShardClient;
import dev.pulsecache.store.client.WriteOperation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Writes the rows of one attempt of a {@link RangeMove} to its destination. It blocks. */
final class RangeCopier {
  private final ShardLayout source;
  private final RowTable rows;
  private final ShardLayout destination;
  private final BulkWriter writer;
  private final KeyValue importRow;

  /** Fences off every earlier attempt, and deletes the rows that it has left. */
  RangeCopier(ShardClient client, ShardLayout source, RowTable rows, ShardLayout.Import attempt) {
    this.source = source;
    this.rows = rows;
    this.destination = source.fetchPeerLayout(client);
    PartitionRange range = attempt.range();
    ShardLayout.Import earlier = destination.getImportsBySource().get(source.shardIndex);
    if (!destination.getMap().isOutdatedBy(range)
        || (earlier != null && earlier.sourceTermId() > attempt.sourceTermId())) {
      throw new IllegalStateException("a later leader has continued the move");
    }
    PartitionRange leaving = destination.getMove();
    if (leaving != null && leaving.overlaps(range)) {
      throw new IllegalStateException("the destination is still deleting rows of the range");
    }

    this.importRow = attempt.toRow(source.shardIndex);
    List<WriteOperation> operations = new ArrayList<>(destination.createMapUpdate(List.of()));
    operations.add(
        new WriteOperation.Expect(
            earlier == null
                ? new KeyValue(importRow.key(), null)
                : earlier.toRow(source.shardIndex)));
    operations.add(new WriteOperation.Put(importRow));
    if (!client.commitAsync(operations).join()) {
      throw new IllegalStateException("the layout of the destination has changed");
    }
    this.writer = new BulkWriter(client, importRow);
    if (earlier != null) {
      deleteRows(new RowScan(client), range);
    }
  }

  private void deleteRows(RowScan scan, PartitionRange range) {
    while (scan.hasNext()) {
      byte[] key = scan.takeRow().key();
      Integer partCount = source.getPartCounts().get(Key.decodeTableName(key));
      if (partCount != null && range.contains(source.getMap().computePartition(key, partCount))) {
        writer.writeRow(new KeyValue(key, null));
      }
    }
    writer.flushRows();
  }

  /** Returns when the destination has the current state of each of the distinct {@code keys}. */
  void copyRows(Stream<byte[]> keys) {
    keys.forEach(
        key -> {
          copyPartCount(key);
          writer.writeRow(new KeyValue(key, rows.getValue(key)));
        });
    writer.flushRows();
  }

  /** Removes an import that has copied no row. */
  void closeImport() {
    writer.writeRow(new KeyValue(importRow.key(), null));
    writer.flushRows();
  }

  /** The destination needs the count first, to hide the row. */
  private void copyPartCount(byte[] key) {
    String table = Key.decodeTableName(key);
    Integer partCount = source.findPartCount(rows, table);
    Integer recorded = destination.getPartCounts().get(table);
    if (partCount == null
        || (recorded != null
            && !recorded.equals(partCount)
            && source.getMap().computePartition(key, recorded)
                != source.getMap().computePartition(key, partCount))) {
      throw new IllegalStateException(
          "the shards have no common partition part count for table " + table);
    }
    if (recorded == null) {
      KeyValue row = ShardLayout.createTableRow(table, partCount);
      writer.writeRow(row);
      writer.flushRows();
      destination.applyRow(row);
    }
  }
}
