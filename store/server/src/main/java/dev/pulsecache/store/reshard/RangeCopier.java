package dev.pulsecache.store.reshard;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.api.Key;
import dev.pulsecache.protocol.ClusterVersion;
import dev.pulsecache.store.bulk.BulkWriter;
import dev.pulsecache.store.bulk.RowScan;
import dev.pulsecache.store.client.KeyValue;
import dev.pulsecache.store.client.PartitionRange;
import dev.pulsecache.store.client.ShardClient;
import dev.pulsecache.store.client.WriteOperation;
import dev.pulsecache.store.state.RowTable;
import dev.pulsecache.store.state.ShardLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Writes the rows of one attempt of a {@link RangeMove} to its destination. It blocks. */
public final class RangeCopier {
  private final ShardLayout source;
  private final RowTable rows;
  private final ShardLayout destination;
  private final BulkWriter writer;
  private final KeyValue importRow;
  private final ShardClient client;

  /**
   * Fences off every earlier attempt, and deletes the rows that it has left.
   *
   * @param leadershipCheck returns whether the attempt's term still commits. Terms cannot tell,
   *     because a forced recovery may repeat them.
   */
  public RangeCopier(
      List<ShardClient> shards,
      ShardLayout source,
      RowTable rows,
      ShardLayout.Import attempt,
      BooleanSupplier leadershipCheck) {
    this.client = shards.get(attempt.range().shardIndex());
    this.source = source;
    this.rows = rows;
    this.destination = source.fetchPeerLayout(client);
    PartitionRange range = attempt.range();
    ShardLayout.Import earlier = destination.getImportsBySource().get(source.shardIndex);
    if (!destination.getMap().isOutdatedBy(range)
        || (earlier != null && !leadershipCheck.getAsBoolean())) {
      throw new IllegalStateException("a later leader has continued the move");
    }
    PartitionRange leaving = destination.getMove();
    if (leaving != null && leaving.overlaps(range)) {
      throw new IllegalStateException("the destination is still deleting rows of the range");
    }

    this.importRow = attempt.toRow(source.shardIndex);
    List<WriteOperation> operations = new ArrayList<>(destination.createMapUpdate(List.of()));
    operations.add(new WriteOperation.Expect(destination.getImportRow(source.shardIndex)));
    operations.add(
        new WriteOperation.Expect(ShardLayout.createRetiredRow(destination.isRetired())));
    operations.add(new WriteOperation.Put(importRow));
    if (!client.commitAsync(operations).join()) {
      throw new IllegalStateException("the layout of the destination has changed");
    }
    this.writer = new BulkWriter(client, importRow);
    deleteAbandonedRows(shards.size(), range);
  }

  /**
   * After a forced recovery of its source, an abandoned import may have any range, and earlier
   * releases left copies without one. So this deletes every hidden row that is in {@code range} or
   * in no other shard's import. Each batch expects all imports and the map to be unchanged.
   */
  private void deleteAbandonedRows(int shardCount, PartitionRange range) {
    ShardLayout fenced = source.fetchPeerLayout(client);
    List<WriteOperation> expectations =
        new ArrayList<>(List.of(fenced.createMapUpdate(List.of()).getFirst()));
    IntStream.range(0, shardCount)
        .forEach(index -> expectations.add(new WriteOperation.Expect(fenced.getImportRow(index))));
    var deleter =
        new BulkWriter(
            client.getShard(),
            batch ->
                client.commitAsync(Stream.concat(batch.stream(), expectations.stream()).toList()),
            importRow);
    for (var scan = new RowScan(client); scan.hasNext(); ) {
      byte[] key = scan.takeRow().key();
      if (fenced.isHidden(key)) {
        int partition =
            fenced
                .getMap()
                .computePartition(
                    key, requireNonNull(fenced.getPartCounts().get(Key.decodeTableName(key))));
        if (range.contains(partition)
            || fenced.getImportsBySource().values().stream()
                .noneMatch(other -> other.range().contains(partition))) {
          deleter.writeRow(new KeyValue(key, null));
        }
      }
    }
    deleter.flushRows();
  }

  /**
   * Returns when the destination has the current state of each of the distinct {@code keys}. It
   * adopts {@code sourceVersion}, which may rise meanwhile, before it receives a row of that
   * version.
   */
  public void copyRows(Stream<byte[]> keys, Supplier<ClusterVersion> sourceVersion) {
    keys.forEach(
        key -> {
          copyPartCount(key);
          var row = rows.getRow(key);
          client.raiseClusterVersion(sourceVersion.get());
          writer.writeRow(row);
        });
    writer.flushRows();
  }

  /** If it returns false, the destination cannot retire until the import is closed. */
  boolean isDestinationRetired() {
    return destination.isRetired();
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
