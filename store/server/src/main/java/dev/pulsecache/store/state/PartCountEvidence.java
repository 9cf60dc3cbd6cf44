package dev.pulsecache.store.state;

import dev.pulsecache.api.Codec;
import dev.pulsecache.api.Key;
import dev.pulsecache.api.Table;
import dev.pulsecache.store.client.PartitionMap;
import dev.pulsecache.store.client.ReservedTables;
import dev.pulsecache.transport.FieldCodec;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * What the placement of a table's rows says about its partition part count, which an earlier
 * release did not record. A count is ruled out by any row that it would put on another shard.
 */
public final class PartCountEvidence {
  private final BitSet excludedCounts = new BitSet();

  /** This count and all higher ones are ruled out, unless it is the maximum. */
  private int countLimit = Integer.MAX_VALUE;

  /** The part count of the longest key. Every higher count places the rows as this one does. */
  private int maxPartCount;

  /** Returns the evidence of a shard's tables that have no count. It reads every key. */
  public static Map<String, PartCountEvidence> scanRows(ShardLayout layout, RowTable rows) {
    Map<String, PartCountEvidence> evidenceByTable = new TreeMap<>();
    rows.streamKeys()
        .filter(key -> !ShardLayout.isLayoutKey(key))
        .forEach(
            key -> {
              String table = Key.decodeTableName(key);
              if (!layout.getPartCounts().containsKey(table) && !ReservedTables.isReserved(table)) {
                evidenceByTable
                    .computeIfAbsent(table, _ -> new PartCountEvidence())
                    .addRow(key, layout.getMap(), layout.shardIndex);
              }
            });
    return evidenceByTable;
  }

  static PartCountEvidence decode(byte[] value) {
    return FieldCodec.decodeMessage(
        value,
        input -> {
          var evidence = new PartCountEvidence();
          evidence.countLimit = input.readInt();
          evidence.maxPartCount = input.readInt();
          evidence.excludedCounts.or(BitSet.valueOf(FieldCodec.readBytes(input)));
          return evidence;
        });
  }

  byte[] encode() {
    return FieldCodec.encodeMessage(
        output ->
            FieldCodec.writeBytes(
                output.writeInt(countLimit).writeInt(maxPartCount), excludedCounts.toByteArray()));
  }

  public void addRow(byte[] key, PartitionMap map, int shardIndex) {
    int partCount =
        Key.decode(Table.of(Key.decodeTableName(key), Codec.bytes()), key).getParts().size();
    maxPartCount = Math.max(maxPartCount, partCount);
    for (int count = excludedCounts.nextClearBit(0);
        count < partCount;
        count = excludedCounts.nextClearBit(count + 1)) {
      excludedCounts.set(count, map.findShardIndex(key, count) != shardIndex);
    }
    if (map.findShardIndex(key, partCount) != shardIndex) {
      countLimit = Math.min(countLimit, partCount);
    }
  }

  public void addEvidence(PartCountEvidence other) {
    excludedCounts.or(other.excludedCounts);
    countLimit = Math.min(countLimit, other.countLimit);
    maxPartCount = Math.max(maxPartCount, other.maxPartCount);
  }

  public int getMaxPartCount() {
    return maxPartCount;
  }

  public boolean allowsCount(int partCount) {
    int effectiveCount = Math.min(partCount, maxPartCount);
    return effectiveCount < countLimit && !excludedCounts.get(effectiveCount);
  }

  /** Returns whether the rows were placed by more than one count. */
  public boolean allowsNoCount() {
    return listPossibleCounts().isEmpty();
  }

  public List<Integer> listPossibleCounts() {
    return IntStream.rangeClosed(0, maxPartCount).filter(this::allowsCount).boxed().toList();
  }
}
