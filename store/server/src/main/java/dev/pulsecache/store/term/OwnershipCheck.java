package dev.pulsecache.store.term;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.pulsecache.api.Key;
import dev.pulsecache.api.internal.RowStamp;
import dev.pulsecache.api.internal.RowWriter;
import dev.pulsecache.protocol.ClusterVersion;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.origin.KeyRange;
import dev.pulsecache.store.client.CallExtent;
import dev.pulsecache.store.client.CallExtent.Partition;
import dev.pulsecache.store.client.CallExtent.Unchecked;
import dev.pulsecache.store.client.CallExtent.WholeShard;
import dev.pulsecache.store.client.KeyValue;
import dev.pulsecache.store.client.MapUpdate;
import dev.pulsecache.store.client.PartitionRange;
import dev.pulsecache.store.client.ReservedTables;
import dev.pulsecache.store.client.RoutedArgument;
import dev.pulsecache.store.client.Shard;
import dev.pulsecache.store.client.WriteOperation;
import dev.pulsecache.store.state.PartCountEvidence;
import dev.pulsecache.store.state.RowKey;
import dev.pulsecache.store.state.RowTable;
import dev.pulsecache.store.state.ShardLayout;
import dev.pulsecache.store.state.WriteReply;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Refuses, for one term, the calls during a restore, those whose partitions the shard does not
 * serve, those that would place a row otherwise than its table's recorded count does, and an
 * application's puts without stamps after the finalization. Event loop only.
 */
public final class OwnershipCheck {
  private static final WriteReply RESTORING =
      WriteReply.createError(Status.UNAVAILABLE, ShardLayout.UNFINISHED_RESTORE_MESSAGE);

  /** The number of rows that are checked against the first count declared for their table. */
  private static final int SAMPLED_ROW_COUNT = 64;

  /** What is refused in the range that is leaving. */
  public enum Freeze {
    NONE,
    WRITES,
    READS_AND_WRITES
  }

  public final ShardLayout layout;

  private final RowTable rows;
  private final BiConsumer<List<WriteOperation>, Consumer<WriteReply>> localWriter;

  private final ObjIntConsumer<String> partCountRequester;

  /** The first count that a call gave for each table that had none, until it is logged. */
  private final Map<String, Integer> claimedPartCounts = new HashMap<>();

  private final Set<String> recordingTables = new HashSet<>();
  private Freeze freeze = Freeze.NONE;
  private boolean isRestoring;

  public OwnershipCheck(
      Shard shard,
      RowTable rows,
      BiConsumer<List<WriteOperation>, Consumer<WriteReply>> localWriter,
      ObjIntConsumer<String> partCountRequester) {
    this.layout = ShardLayout.fromRows(shard, ShardLayout.listRows(rows));
    this.partCountRequester = partCountRequester;
    this.rows = rows;
    this.localWriter = localWriter;
    this.isRestoring = layout.getRestoreRow().value() != null;
  }

  public void applyRow(KeyValue row) {
    layout.applyRow(row);
    if (ShardLayout.isRestoreKey(row.key())) {
      isRestoring = row.value() != null;
    }
  }

  /** Refuses the application's calls already before the restore's row is committed. */
  public void beginRestore() {
    isRestoring = true;
  }

  /** Logs {@code partCount} unless the table has a count. */
  public void recordPartCount(String table, int partCount) {
    if (!layout.getPartCounts().containsKey(table) && recordingTables.add(table)) {
      KeyValue row =
          ShardLayout.createTableRow(
              table, claimedPartCounts.computeIfAbsent(table, _ -> partCount));
      localWriter.accept(
          List.of(
              new WriteOperation.Expect(new KeyValue(row.key(), null)),
              new WriteOperation.Put(row)),
          _ -> recordingTables.remove(table));
    }
  }

  /** Returns whether {@code refusal} makes the client repeat its call at this shard. */
  public boolean isRetryRequest(WriteReply refusal) {
    return refusal.status() == Status.WRONG_SHARD
        && Arrays.equals(refusal.body(), createRetryRequest().body());
  }

  public RoutedArgument decodeArgument(Frame.Request request) {
    return RoutedArgument.decode(request.key().getArgument());
  }

  public void setFreeze(Freeze next) {
    freeze = next;
  }

  private WriteReply createRedirect(List<PartitionRange> ranges) {
    return new WriteReply(Status.WRONG_SHARD, new MapUpdate(layout.getStoreId(), ranges).encode());
  }

  private WriteReply createRedirect() {
    return createRedirect(layout.getMap().listMovedRanges());
  }

  /** It is no write's recorded reply. */
  private WriteReply createRetryRequest() {
    return createRedirect(List.of());
  }

  /** Returns the refusal of a get of {@code key}, or of a scan from it, or null. */
  public @Nullable WriteReply checkRead(RoutedArgument call, byte[] key, boolean isScan) {
    if (call.argument().length == 0 && !layout.getMap().listOwners().contains(layout.shardIndex)) {
      // A grant for a client's leader search would make it wait for this shard after its removal.
      return WriteReply.createError(Status.REJECTED, "the shard owns no partition");
    }
    if (isRestoring && isApplicationCall(call.extent(), key)) {
      return RESTORING;
    }
    WriteReply refusal = checkExtent(call.extent(), call.rangeVersion(), false);
    if (refusal == null && isScan && call.extent() instanceof WholeShard) {
      return checkShardScan(key);
    }
    if (refusal != null || !(call.extent() instanceof Partition extent)) {
      return refusal;
    }
    String table = Key.decodeTableName(key);
    Integer recorded = layout.getPartCounts().get(table);
    if (recorded == null && needsStoreWideCount(table)) {
      return requestPartCount(table, extent.partCount());
    }
    if (recorded == null && rows.containsPrefix(key)) {
      recordPartCount(table, extent.partCount());
    }
    recorded =
        recorded != null ? recorded : claimedPartCounts.getOrDefault(table, extent.partCount());
    return recorded == extent.partCount() || (!isScan && isInPartition(key, recorded, extent))
        ? null
        : createCountRefusal(table, extent.partCount(), recorded);
  }

  /** Without a count, a scan of a table with two placements cannot omit the outdated rows. */
  private @Nullable WriteReply checkShardScan(byte[] startKey) {
    String table = Key.decodeTableName(startKey);
    PartCountEvidence evidence = layout.getEvidenceByTable().get(table);
    return evidence != null
            && !layout.getPartCounts().containsKey(table)
            && evidence.allowsNoCount()
        ? WriteReply.createError(
            Status.FAILED,
            "the rows of table %s were placed by several partition part counts; run pulse store backup, then pulse store restore --replace --repartition --partition-parts %1$s=N"
                .formatted(table))
        : null;
  }

  /** Returns the refusal, or null after passing on the layout rows to commit with the write. */
  public @Nullable WriteReply checkWrite(
      PendingWrite write, ClusterVersion clusterVersion, Consumer<KeyValue> layoutRows) {
    if (isRestoring
        && write.keys.stream().anyMatch(key -> isApplicationCall(write.extent, key.bytes()))) {
      return RESTORING;
    }
    WriteReply refusal = checkExtent(write.extent, write.rangeVersion, true);
    if (refusal != null || !(write.extent instanceof Partition extent)) {
      return refusal;
    }
    if (clusterVersion.isAtLeast(ClusterVersion.V2) && hasUnstampedPut(write)) {
      // It was sent before the finalization. The reply carries the version, so the retry has
      // stamps.
      return createRetryRequest();
    }
    for (RowKey key : write.keys) {
      String table = Key.decodeTableName(key.bytes());
      int declared = write.request.partCounts().getOrDefault(table, extent.partCount());
      Integer recorded = layout.getPartCounts().get(table);
      if (recorded == null && needsStoreWideCount(table)) {
        return requestPartCount(table, declared);
      } else if (recorded == null) {
        recorded = claimedPartCounts.computeIfAbsent(table, _ -> declared);
        layoutRows.accept(ShardLayout.createTableRow(table, recorded));
      }
      if (recorded != declared && !isInPartition(key.bytes(), recorded, extent)) {
        return createCountRefusal(table, declared, recorded);
      }
    }
    return null;
  }

  private static boolean hasUnstampedPut(PendingWrite write) {
    return write.request.operations().stream()
        .anyMatch(
            operation ->
                operation instanceof WriteOperation.Put(KeyValue row, RowWriter writer)
                    && (writer == null || writer.stamp().equals(RowStamp.NONE))
                    && isApplicationCall(write.extent, row.key()));
  }

  /** Returns whether a call may touch the range that is leaving. */
  public boolean isLeaving(CallExtent extent) {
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
        return createRetryRequest(); // The client's map is no proof: it may be of another store.
      } else if (range.shardIndex() != layout.shardIndex || rangeVersion < range.version()) {
        // An outdated map may name a removed shard, which can be listed again before it runs.
        // The session table keeps the reply to a write, so that one is small.
        return isWrite ? createRedirect(List.of(range)) : createRedirect();
      }
    }
    boolean isFrozen = freeze == Freeze.READS_AND_WRITES || (isWrite && freeze == Freeze.WRITES);
    return isFrozen && isLeaving(extent) ? createRetryRequest() : null;
  }

  private static boolean isApplicationCall(CallExtent extent, byte[] key) {
    return !(extent instanceof Unchecked) && !ReservedTables.isReserved(new String(key, US_ASCII));
  }

  /**
   * Returns whether another shard could record another count. That of a reserved table is constant.
   */
  private boolean needsStoreWideCount(String table) {
    return !ReservedTables.isReserved(table) && !layout.getMap().isOwnedByFirstShard();
  }

  /** The rows of an earlier release, which recorded no counts, may disprove {@code declared}. */
  private WriteReply requestPartCount(String table, int declared) {
    PartCountEvidence evidence = layout.getEvidenceByTable().get(table);
    if ((evidence != null && !evidence.allowsCount(declared))
        || rows.streamKeys(KeyRange.ofPrefix((table + "\0").getBytes(US_ASCII)), SAMPLED_ROW_COUNT)
            .anyMatch(key -> layout.getMap().findShardIndex(key, declared) != layout.shardIndex)) {
      return WriteReply.createError(
          Status.FAILED,
          "the partition part count of table %s is %s, but its rows were placed by another; see Table.withPartitionParts"
              .formatted(table, ShardLayout.formatPartCount(declared)));
    }
    if (layout.getStoreId() != 0) { // The counts and the evidence of other shards come with the id.
      partCountRequester.accept(table, declared);
    }
    return createRetryRequest();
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
