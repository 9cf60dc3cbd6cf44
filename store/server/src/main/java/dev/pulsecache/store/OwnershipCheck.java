package dev.pulsecache.store;

import dev.pulsecache.api.Key;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.store.client.CallExtent;
import dev.pulsecache.store.client.CallExtent.Partition;
import dev.pulsecache.store.client.CallExtent.Unchecked;
import dev.pulsecache.store.client.CallExtent.WholeShard;
import dev.pulsecache.store.client.KeyValue;
import dev.pulsecache.store.client.PartitionRange;
import dev.pulsecache.store.client.RoutedArgument;
import dev.pulsecache.store.client.Shard;
import dev.pulsecache.store.client.WriteOperation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Refuses, for one term, the calls whose partitions the shard does not serve, and those that would
 * place a row otherwise than its table's recorded count does. Event loop only.
 */
final class OwnershipCheck {
  /** Makes the client repeat the call at this shard. It is no write's recorded reply. */
  static final WriteReply MOVING = new WriteReply(Status.WRONG_SHARD, new byte[0]);

  /** What is refused in the range that is leaving. */
  enum Freeze {
    NONE,
    WRITES,
    READS_AND_WRITES
  }

  final ShardLayout layout;

  private final RowTable rows;
  private final Consumer<List<WriteOperation>> localWriter;
  private final CallExtent initialExtent;

  /** The first count that a call gave for each table that had none, until it is logged. */
  private final Map<String, Integer> claimedPartCounts = new HashMap<>();

  private Freeze freeze = Freeze.NONE;
  private ShardLayout.@Nullable Import acceptedImport;

  OwnershipCheck(Shard shard, RowTable rows, Consumer<List<WriteOperation>> localWriter) {
    this.layout = new ShardLayout(shard);
    this.rows = rows;
    this.localWriter = localWriter;
    this.initialExtent = new WholeShard(layout.getMap().getOwnershipHash(shard.getIndex()));
    rows.scanRange(ShardLayout.KEYS, false).forEach(layout::applyRow);
  }

  RoutedArgument decodeArgument(Frame.Request request) {
    return RoutedArgument.decode(request.key().getArgument(), initialExtent);
  }

  void setFreeze(Freeze next) {
    freeze = next;
  }

  WriteReply createRedirect() {
    return new WriteReply(Status.WRONG_SHARD, layout.getMap().encode());
  }

  /** Returns the refusal of a get of {@code key}, or of a scan from it, or null. */
  @Nullable WriteReply checkRead(RoutedArgument call, byte[] key, boolean isScan) {
    if (call.argument().length == 0 && !layout.getMap().listOwners().contains(layout.shardIndex)) {
      // A grant for a client's leader search would make it wait for this shard after its removal.
      return WriteReply.createError(Status.REJECTED, "the shard owns no partition");
    }
    WriteReply refusal = checkExtent(call.extent(), call.rangeVersion(), false);
    if (refusal != null || !(call.extent() instanceof Partition extent)) {
      return refusal;
    }
    String table = Key.decodeTableName(key);
    Integer recorded = findPartCount(table);
    if (recorded == null) {
      if (rows.containsPrefix(key)) {
        claimedPartCounts.put(table, extent.partCount());
        localWriter.accept(
            List.of(new WriteOperation.Put(ShardLayout.createTableRow(table, extent.partCount()))));
      }
      return null;
    }
    return recorded == extent.partCount() || (!isScan && isInPartition(key, recorded, extent))
        ? null
        : createCountRefusal(table, extent.partCount(), recorded);
  }

  /** Returns the refusal, or null after passing on the layout rows to commit with the write. */
  @Nullable WriteReply checkWrite(PendingWrite write, Consumer<KeyValue> layoutRows) {
    WriteReply refusal = checkExtent(write.extent, write.rangeVersion, true);
    if (refusal != null || !(write.extent instanceof Partition extent)) {
      return refusal;
    }
    for (RowKey key : write.keys) {
      String table = Key.decodeTableName(key.bytes());
      int declared = write.request.partCounts().getOrDefault(table, extent.partCount());
      Integer recorded = layout.getPartCounts().get(table);
      if (recorded == null) {
        recorded = claimedPartCounts.computeIfAbsent(table, _ -> declared);
        layoutRows.accept(ShardLayout.createTableRow(table, recorded));
      }
      if (recorded != declared && !isInPartition(key.bytes(), recorded, extent)) {
        return createCountRefusal(table, declared, recorded);
      }
    }
    return null;
  }

  /** Returns whether a call may touch the range that is leaving. */
  boolean isLeaving(CallExtent extent) {
    PartitionRange move = layout.getMove();
    return move != null
        && switch (extent) {
          case Unchecked _ -> false;
          case Partition(int partition, _) -> move.contains(partition);
          case WholeShard _ -> true;
        };
  }

  private @Nullable WriteReply checkExtent(CallExtent extent, int rangeVersion, boolean isWrite) {
    if (extent instanceof WholeShard(long hash)
        && hash != layout.getMap().getOwnershipHash(layout.shardIndex)) {
      return createRedirect();
    }
    if (extent instanceof Partition(int partition, _)) {
      PartitionRange range = layout.getMap().findRange(partition);
      if (rangeVersion > range.version()) {
        acceptReleasedImport(partition, rangeVersion);
        return MOVING;
      } else if (range.shardIndex() != layout.shardIndex) {
        // The session table keeps the reply to a write, so that one is small.
        return isWrite
            ? new WriteReply(Status.WRONG_SHARD, PartitionRange.encodeList(List.of(range)))
            : createRedirect();
      }
    }
    boolean isFrozen = freeze == Freeze.READS_AND_WRITES || (isWrite && freeze == Freeze.WRITES);
    return isFrozen && isLeaving(extent) ? MOVING : null;
  }

  /**
   * A client can know an import's version only if the source has released the range. So the range
   * is served at once, even if the source fails before it says so.
   */
  private void acceptReleasedImport(int partition, int rangeVersion) {
    for (ShardLayout.Import pending : layout.getImportsBySource().values()) {
      PartitionRange range = pending.range();
      if (range.contains(partition)
          && range.version() == rangeVersion
          && !pending.equals(acceptedImport)) {
        acceptedImport = pending;
        localWriter.accept(layout.createMapUpdate(List.of(range)));
      }
    }
  }

  private @Nullable Integer findPartCount(String table) {
    Integer recorded = layout.getPartCounts().get(table);
    return recorded != null ? recorded : claimedPartCounts.get(table);
  }

  private boolean isInPartition(byte[] key, int partCount, Partition extent) {
    return layout.getMap().computePartition(key, partCount) == extent.partition();
  }

  private static WriteReply createCountRefusal(String table, int declared, int recorded) {
    return WriteReply.createError(
        Status.FAILED,
        "the partition part count of table %s is %s, but the store has recorded %s; see Table.withPartitionParts"
            .formatted(
                table,
                ShardLayout.formatPartCount(declared),
                ShardLayout.formatPartCount(recorded)));
  }
}
