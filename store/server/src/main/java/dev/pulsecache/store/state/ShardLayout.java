package dev.pulsecache.store.state;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.pulsecache.api.Key;
import dev.pulsecache.protocol.origin.KeyRange;
import dev.pulsecache.store.client.KeyValue;
import dev.pulsecache.store.client.PartitionMap;
import dev.pulsecache.store.client.PartitionRange;
import dev.pulsecache.store.client.ScanRequest;
import dev.pulsecache.store.client.Shard;
import dev.pulsecache.store.client.ShardClient;
import dev.pulsecache.store.client.WriteOperation;
import dev.pulsecache.transport.FieldCodec;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * What a shard's layout rows say: the store's random id, its partition map, its unfinished moves or
 * restore, and the partition part count of each table. They are logged, deduplicated and compared
 * like any rows. Their keys start with "$", so they precede all others, and no application can name
 * them.
 *
 * <p>One thread applies rows. Others may read the map and the counts.
 */
public final class ShardLayout {
  static final KeyRange KEYS = KeyRange.ofPrefix(new byte[] {'$'});
  public static final KeyRange DATA_KEYS = KeyRange.ALL.startAt(KEYS.getEnd());

  public static final String UNFINISHED_RESTORE_MESSAGE =
      "the store is being restored; if that was interrupted, run pulse store restore --replace";

  private static final String IDENTITY = "$identity";
  private static final String RESTORE = "$restore";
  private static final String RESTORED = "$restored";
  private static final String MAP = "$map";
  private static final String MOVE = "$move";
  private static final String RETIRED = "$retired";
  private static final String IMPORT_PREFIX = "$import-";
  private static final String TABLE_PREFIX = "$table-";
  private static final String EVIDENCE_PREFIX = "$evidence-";

  /**
   * One attempt to copy a range to this shard. Each batch of rows expects it, so a later attempt
   * fences off the earlier ones.
   */
  public record Import(PartitionRange range, long sourceTermId, int attemptNumber) {
    static Import decode(byte[] value) {
      return FieldCodec.decodeMessage(
          value,
          input -> new Import(PartitionRange.readFrom(input), input.readLong(), input.readInt()));
    }

    public KeyValue toRow(int sourceIndex) {
      return new KeyValue(
          encodeKey(IMPORT_PREFIX + sourceIndex),
          FieldCodec.encodeMessage(
              output -> {
                range.writeTo(output);
                output.writeLong(sourceTermId).writeInt(attemptNumber);
              }));
    }
  }

  public final int shardIndex;

  private final Map<String, Integer> partCounts = new ConcurrentHashMap<>();
  private final Map<String, PartCountEvidence> evidenceByTable = new HashMap<>();
  private final Map<Integer, Import> importsBySource = new HashMap<>();
  private volatile PartitionMap map;
  private KeyValue mapRow = new KeyValue(encodeKey(MAP), null);
  private KeyValue restoreRow = createRestoreRow(null);
  private byte @Nullable [] committedRestoreId;
  private volatile long storeId;
  private @Nullable PartitionRange move;
  private boolean isRetired;

  public ShardLayout(Shard shard) {
    this.shardIndex = shard.getIndex();
    this.map = shard.createInitialMap();
  }

  public static ShardLayout fromRows(Shard shard, List<KeyValue> rows) {
    var layout = new ShardLayout(shard);
    rows.forEach(layout::applyRow);
    return layout;
  }

  public static List<KeyValue> listRows(RowTable rows) {
    return rows.scanRange(KEYS, false).toList();
  }

  public static ShardLayout fetchLayout(ShardClient shard) {
    return fromRows(shard.getShard(), shard.scanRange(KEYS, ScanRequest.NO_LIMIT).rows());
  }

  /** Returns 0 if {@code rows} have no id. Thread-safe. */
  public static long readStoreId(RowTable rows) {
    byte[] value = rows.getValue(encodeKey(IDENTITY));
    return value == null ? 0 : FieldCodec.decodeMessage(value, ByteBuf::readLong);
  }

  /** Returns the layout of another shard, or throws if that is of another store. */
  public ShardLayout fetchPeerLayout(ShardClient shard) {
    ShardLayout peer = fetchLayout(shard);
    if (isOfOtherStore(peer)) {
      throw new IllegalStateException(shard.getShard() + " is of another store");
    }
    return peer;
  }

  /**
   * Also finds a count that {@code rows} have, but that has not reached {@link #applyRow}.
   * Thread-safe.
   */
  public @Nullable Integer findPartCount(RowTable rows, String table) {
    Integer known = partCounts.get(table);
    if (known != null) {
      return known;
    }
    byte[] value = rows.getValue(encodeKey(TABLE_PREFIX + table));
    return value == null ? null : FieldCodec.decodeMessage(value, ByteBuf::readInt);
  }

  /** Throws {@link IllegalArgumentException} for a layout row that no client may write. */
  public static void checkClientRow(Shard shard, KeyValue row) {
    if (Key.decodeTableName(row.key()).equals(IDENTITY)) {
      throw new IllegalArgumentException("the layout row " + IDENTITY + " is read-only");
    }
    new ShardLayout(shard).applyRow(row);
  }

  public static List<ShardLayout> fetchLayouts(List<ShardClient> shards) throws IOException {
    return ShardTasks.runAll(shards.size(), index -> fetchLayout(shards.get(index)));
  }

  /**
   * Returns the latest map that the {@code layouts} of all shards contain.
   *
   * @throws IOException if it names a further shard, or the shards are of different stores
   */
  public static PartitionMap mergeMaps(List<ShardLayout> layouts) throws IOException {
    PartitionMap merged = layouts.getFirst().map;
    for (ShardLayout layout : layouts) {
      if (layouts.stream().anyMatch(layout::isOfOtherStore)) {
        throw new IOException("store.shards lists shards of different stores");
      }
      merged = merged.mergeRanges(layout.map.getRanges());
    }
    int lastOwner = merged.listOwners().getLast();
    if (lastOwner >= layouts.size()) {
      throw new IOException(
          "shard %d owns partitions, but store.shards does not list it; in a new store, store.initial_shards must not exceed the shard count"
              .formatted(lastOwner));
    }
    return merged;
  }

  public static boolean isLayoutKey(byte[] key) {
    return key.length > 0 && key[0] == '$';
  }

  static boolean isMapKey(byte[] key) {
    return isLayoutKey(key) && Key.decodeTableName(key).equals(MAP);
  }

  /** Returns whether {@code key} is that of the id or of a count, on which no grant depends. */
  public static boolean isDeclaration(byte[] key) {
    if (!isLayoutKey(key)) {
      return false;
    }
    String name = Key.decodeTableName(key);
    return name.equals(IDENTITY)
        || name.startsWith(TABLE_PREFIX)
        || name.startsWith(EVIDENCE_PREFIX);
  }

  public static boolean isRestoreKey(byte[] key) {
    return isLayoutKey(key) && Key.decodeTableName(key).equals(RESTORE);
  }

  public static KeyValue createIdentityRow(long storeId) {
    return new KeyValue(
        encodeKey(IDENTITY), FieldCodec.encodeMessage(output -> output.writeLong(storeId)));
  }

  /** Each batch of a restore expects this row, so a later restore fences off the earlier ones. */
  public static KeyValue createRestoreRow(@Nullable Long restoreId) {
    return new KeyValue(
        encodeKey(RESTORE),
        restoreId == null ? null : FieldCodec.encodeMessage(output -> output.writeLong(restoreId)));
  }

  /**
   * Records on shard 0 that the restore of {@code marker} has committed. Needs cluster version 3.
   */
  public static KeyValue createRestoredRow(KeyValue marker) {
    return new KeyValue(encodeKey(RESTORED), marker.value());
  }

  /** Returns whether {@code key} only concerns commands on this store, so that backups omit it. */
  public static boolean isCommandKey(byte[] key) {
    return isLayoutKey(key) && Set.of(RESTORED, RETIRED).contains(Key.decodeTableName(key));
  }

  /** The row needs cluster version 3. */
  public static KeyValue createRetiredRow(boolean isRetired) {
    return new KeyValue(encodeKey(RETIRED), isRetired ? new byte[0] : null);
  }

  public static KeyValue createMapRow(PartitionMap map) {
    return new KeyValue(encodeKey(MAP), map.encode());
  }

  public static KeyValue createMoveRow(@Nullable PartitionRange range) {
    return new KeyValue(
        encodeKey(MOVE), range == null ? null : FieldCodec.encodeMessage(range::writeTo));
  }

  public static KeyValue createTableRow(String table, @Nullable Integer partCount) {
    return new KeyValue(
        encodeKey(TABLE_PREFIX + table),
        partCount == null ? null : FieldCodec.encodeMessage(output -> output.writeInt(partCount)));
  }

  public static KeyValue createEvidenceRow(String table, @Nullable PartCountEvidence evidence) {
    return new KeyValue(
        encodeKey(EVIDENCE_PREFIX + table), evidence == null ? null : evidence.encode());
  }

  /**
   * Ignores a row of an application. Throws {@link IllegalArgumentException} if it is malformed.
   */
  public void applyRow(KeyValue row) {
    if (!isLayoutKey(row.key())) {
      return;
    }
    String name = Key.decodeTableName(row.key());
    byte[] value = row.value();
    if (name.equals(MOVE)) {
      move = value == null ? null : FieldCodec.decodeMessage(value, PartitionRange::readFrom);
    } else if (name.startsWith(IMPORT_PREFIX)) {
      importsBySource.compute(
          Integer.valueOf(name.substring(IMPORT_PREFIX.length())),
          (_, _) -> value == null ? null : Import.decode(value));
    } else if (name.startsWith(EVIDENCE_PREFIX)) {
      evidenceByTable.compute(
          name.substring(EVIDENCE_PREFIX.length()),
          (_, _) -> value == null ? null : PartCountEvidence.decode(value));
    } else if (name.equals(RETIRED)) {
      isRetired = value != null;
    } else if (name.equals(RESTORED)) {
      committedRestoreId = value;
    } else if (name.equals(RESTORE)) {
      restoreRow = row;
    } else if (value == null) {
      throw new IllegalArgumentException("the layout row " + name + " cannot be deleted");
    } else if (name.equals(IDENTITY)) {
      storeId = FieldCodec.decodeMessage(value, ByteBuf::readLong);
    } else if (name.equals(MAP)) {
      mapRow = row;
      mergeRanges(PartitionRange.decodeList(value));
    } else if (name.startsWith(TABLE_PREFIX)) {
      partCounts.put(
          name.substring(TABLE_PREFIX.length()), FieldCodec.decodeMessage(value, ByteBuf::readInt));
    } else {
      throw new IllegalArgumentException("unknown layout row " + name);
    }
  }

  private void mergeRanges(List<PartitionRange> ranges) {
    map = getMap().mergeRanges(ranges);
  }

  /** Returns a write that logs the map with {@code ranges}, unless another has changed it first. */
  public List<WriteOperation> createMapUpdate(List<PartitionRange> ranges) {
    return List.of(
        new WriteOperation.Expect(mapRow),
        new WriteOperation.Put(createMapRow(map.mergeRanges(ranges))));
  }

  /** Returns 0 until the shard has adopted an id; see {@code LayoutSync}. */
  public long getStoreId() {
    return storeId;
  }

  public boolean isOfOtherStore(ShardLayout other) {
    return storeId != 0 && other.storeId != 0 && storeId != other.storeId;
  }

  /** Returns whether a reshard or a repartition has begun. Shard 0 records that first. */
  public boolean mayHaveMovedRows() {
    return mapRow.value() != null;
  }

  /** Returns whether a reshard has reported that the shard may be removed. It accepts no move. */
  public boolean isRetired() {
    return isRetired;
  }

  public boolean ownsPartitions() {
    return map.listOwners().contains(shardIndex);
  }

  /** The row has a value while a restore is unfinished. */
  public KeyValue getRestoreRow() {
    return restoreRow;
  }

  /** Returns whether this layout, of shard 0, has the commit of the restore of {@code marker}. */
  public boolean hasCommittedRestore(KeyValue marker) {
    return committedRestoreId != null && Arrays.equals(committedRestoreId, marker.value());
  }

  public PartitionMap getMap() {
    return map;
  }

  /** Returns the moved ranges as logged, which do not depend on the initial shard count. */
  public List<PartitionRange> listLoggedRanges() {
    byte[] value = mapRow.value();
    return value == null ? List.of() : PartitionRange.decodeList(value);
  }

  /** Returns the range that is leaving this shard, with its next shard and version. */
  public @Nullable PartitionRange getMove() {
    return move;
  }

  /** The row has a value while an import from that shard is unfinished. */
  public KeyValue getImportRow(int sourceIndex) {
    Import pending = importsBySource.get(sourceIndex);
    return pending == null
        ? new KeyValue(encodeKey(IMPORT_PREFIX + sourceIndex), null)
        : pending.toRow(sourceIndex);
  }

  public Map<Integer, Import> getImportsBySource() {
    return importsBySource;
  }

  /**
   * Returns the counts by table. A table that an earlier release wrote has none until it is used.
   */
  public Map<String, Integer> getPartCounts() {
    return partCounts;
  }

  /** Returns what the rows of all shards say about the tables of an earlier release. */
  public Map<String, PartCountEvidence> getEvidenceByTable() {
    return evidenceByTable;
  }

  /**
   * Returns whether the recorded count of its table routes {@code key} to another shard. Its range
   * has not yet arrived or has already left, or an earlier release placed it by another count.
   */
  public boolean isHidden(byte[] key) {
    Integer partCount = partCounts.get(Key.decodeTableName(key));
    return partCount != null && map.findShardIndex(key, partCount) != shardIndex;
  }

  /**
   * Returns whether a backup omits {@code key}. Before the first move, a hidden row is no copy that
   * a move has made, so a backup keeps it for the operator.
   */
  public boolean isMovedCopy(byte[] key) {
    return mayHaveMovedRows() && isHidden(key);
  }

  public static String formatPartCount(int partCount) {
    return partCount == Integer.MAX_VALUE ? "all" : Integer.toString(partCount);
  }

  private static byte[] encodeKey(String name) {
    return (name + "\0").getBytes(US_ASCII);
  }
}
