package dev.pulsecache.store;

import static java.util.Objects.requireNonNullElse;

import dev.pulsecache.api.Codec;
import dev.pulsecache.api.Key;
import dev.pulsecache.api.Table;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.store.client.ExternalKeys;
import dev.pulsecache.store.client.KeyValue;
import dev.pulsecache.store.client.PartitionMap;
import dev.pulsecache.store.client.ShardClient;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Determines each table's {@link Table#withPartitionParts partition part count}, which is needed to
 * move its rows.
 *
 * <p>Shards record it, but not for a table that only an earlier release has used. A count is also
 * ruled out by any row that it would have put on another shard, so the rows of several shards may
 * leave one. Rows cannot tell the length of their longest key from a higher count. Otherwise the
 * operator must declare it.
 */
final class PartCountResolver {
  private final PartitionMap map;
  private final Map<String, Integer> declaredCounts;
  private final boolean mayRepartition;
  private final Map<String, SortedSet<Integer>> recordedCounts = new TreeMap<>();
  private final Map<String, Evidence> evidenceByTable = new TreeMap<>();

  /** The count that was added last, which in a restore is that of the store. */
  private final Map<String, Integer> latestCounts = new TreeMap<>();

  private static final class Evidence {
    final Table<byte[]> table;
    final BitSet excludedCounts = new BitSet();

    /** This count and all higher ones are ruled out. */
    int countLimit = Integer.MAX_VALUE;

    /** The part count of the longest key. Every higher count places the rows as this one does. */
    int maxPartCount;

    Evidence(String tableName) {
      this.table = Table.of(tableName, Codec.bytes());
    }

    List<Integer> listPossibleCounts() {
      return IntStream.rangeClosed(0, maxPartCount)
          .filter(count -> count < countLimit && !excludedCounts.get(count))
          .boxed()
          .toList();
    }
  }

  /** If {@code mayRepartition}, the {@code declaredCounts} override all other knowledge. */
  PartCountResolver(PartitionMap map, Map<String, Integer> declaredCounts, boolean mayRepartition) {
    this.map = map;
    this.declaredCounts = declaredCounts;
    this.mayRepartition = mayRepartition;
  }

  static void writeCounts(
      List<ShardClient> shards, Map<String, Integer> partCounts, KeyValue expectedRestoreRow) {
    for (ShardClient shard : shards) {
      var writer = new BulkWriter(shard, expectedRestoreRow);
      partCounts.forEach(
          (table, count) -> writer.writeRow(ShardLayout.createTableRow(table, count)));
      writer.flushRows();
    }
  }

  /** Ignores a shard that was removed, which has missed any later repartition. */
  void addRecordedCounts(ShardLayout layout) {
    if (layout.shardIndex != 0 && !layout.ownsPartitions()) {
      return;
    }
    latestCounts.putAll(layout.getPartCounts());
    layout
        .getPartCounts()
        .forEach(
            (table, count) ->
                recordedCounts.computeIfAbsent(table, _ -> new TreeSet<>()).add(count));
  }

  /** Returns whether one count is recorded and undisputed, so that no row need be examined. */
  boolean isKnown(String table) {
    SortedSet<Integer> counts = recordedCounts.get(table);
    return counts != null
        && counts.size() == 1
        && counts.contains(declaredCounts.getOrDefault(table, counts.first()));
  }

  void addRow(byte[] key, int shardIndex) {
    String table = Key.decodeTableName(key);
    if (isKnown(table)) {
      return;
    }
    Evidence evidence = evidenceByTable.computeIfAbsent(table, Evidence::new);
    int partCount = Key.decode(evidence.table, key).getParts().size();
    evidence.maxPartCount = Math.max(evidence.maxPartCount, partCount);
    for (int count = evidence.excludedCounts.nextClearBit(0);
        count < partCount;
        count = evidence.excludedCounts.nextClearBit(count + 1)) {
      evidence.excludedCounts.set(count, map.findShardIndex(key, count) != shardIndex);
    }
    if (map.findShardIndex(key, partCount) != shardIndex) {
      evidence.countLimit = Math.min(evidence.countLimit, partCount);
    }
  }

  /**
   * Returns the counts by table.
   *
   * @param needsEveryCount if false, a table whose count is neither recorded nor declared is left
   *     out
   * @throws InvalidInputException if a count is ambiguous or contradicted
   */
  Map<String, Integer> resolveCounts(boolean needsEveryCount) {
    Map<String, Integer> resolved = new TreeMap<>();
    latestCounts.forEach(
        (table, count) ->
            resolved.put(
                table, mayRepartition ? declaredCounts.getOrDefault(table, count) : count));
    List<String> problems = new ArrayList<>();
    evidenceByTable.forEach(
        (table, evidence) -> {
          SortedSet<Integer> claimed =
              new TreeSet<>(recordedCounts.getOrDefault(table, new TreeSet<>()));
          String recorded =
              claimed.isEmpty()
                  ? ""
                  : "; recorded as " + claimed.stream().map(ShardLayout::formatPartCount).toList();
          Integer declared = declaredCounts.get(table);
          if (declared != null) {
            claimed.add(declared);
          } else if (claimed.isEmpty() && Restore.isReserved(table)) {
            claimed.add(ExternalKeys.BLOCKS.getPartitionPartCount());
          }
          List<Integer> possible = evidence.listPossibleCounts();
          List<Integer> effective =
              claimed.stream()
                  .map(count -> Math.min(count, evidence.maxPartCount))
                  .distinct()
                  .toList();
          if ((declared != null && mayRepartition)
              || (effective.size() == 1 && possible.containsAll(effective))) {
            resolved.put(
                table,
                requireNonNullElse(declared, latestCounts.getOrDefault(table, claimed.first())));
          } else if (claimed.isEmpty()
              && needsEveryCount
              && possible.size() == 1
              && possible.getFirst() < evidence.maxPartCount) {
            resolved.put(table, possible.getFirst());
          } else if (needsEveryCount || !claimed.isEmpty()) {
            problems.add(
                "  %s: %s%s; its rows allow the counts %s"
                    .formatted(
                        table,
                        declared == null ? "not declared" : "declared otherwise",
                        recorded,
                        possible));
          }
        });
    if (!problems.isEmpty()) {
      throw new InvalidInputException(
          "Placing rows needs each table's argument of withPartitionParts, as"
              + " --partition-parts TABLE=N, or TABLE=all if it has none:\n"
              + String.join("\n", problems));
    }
    return resolved;
  }
}
