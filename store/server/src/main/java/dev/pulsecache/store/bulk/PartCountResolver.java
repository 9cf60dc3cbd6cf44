package dev.pulsecache.store.bulk;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.api.Key;
import dev.pulsecache.api.Table;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.store.client.ExternalKeys;
import dev.pulsecache.store.client.PartitionMap;
import dev.pulsecache.store.client.ReservedTables;
import dev.pulsecache.store.state.PartCountEvidence;
import dev.pulsecache.store.state.ShardLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Determines each table's {@link Table#withPartitionParts partition part count}, which is needed to
 * move its rows.
 *
 * <p>Shards record it, but not for a table that only an earlier release has used. A count is also
 * ruled out by any row that it would have put on another shard, so the rows of several shards may
 * leave one. Rows cannot tell the length of their longest key from a higher count. Otherwise the
 * operator must declare it.
 */
public final class PartCountResolver {
  private final PartitionMap map;
  private final Map<String, Integer> declaredCounts;
  private final boolean mayRepartition;
  private final Map<String, SortedSet<Integer>> recordedCounts = new TreeMap<>();
  private final Map<String, PartCountEvidence> evidenceByTable = new TreeMap<>();

  /** The count that was added last, which in a restore is that of the store. */
  private final Map<String, Integer> latestCounts = new TreeMap<>();

  /** If {@code mayRepartition}, the {@code declaredCounts} override all other knowledge. */
  public PartCountResolver(
      PartitionMap map, Map<String, Integer> declaredCounts, boolean mayRepartition) {
    this.map = map;
    this.declaredCounts = declaredCounts;
    this.mayRepartition = mayRepartition;
  }

  /** Ignores a shard that was removed, which has missed any later repartition. */
  public void addRecordedCounts(ShardLayout layout) {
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

  /** Returns the counts on which the layouts that were added so far agree. */
  public Map<String, Integer> getUndisputedCounts() {
    Map<String, Integer> counts = new TreeMap<>(latestCounts);
    counts.keySet().removeIf(table -> requireNonNull(recordedCounts.get(table)).size() > 1);
    return counts;
  }

  /** Returns whether one count is recorded and undisputed, so that no row need be examined. */
  public boolean isKnown(String table) {
    SortedSet<Integer> counts = recordedCounts.get(table);
    return counts != null
        && counts.size() == 1
        && counts.contains(declaredCounts.getOrDefault(table, counts.first()));
  }

  public void addRow(byte[] key, int shardIndex) {
    String table = Key.decodeTableName(key);
    if (!isKnown(table)) {
      evidenceByTable
          .computeIfAbsent(table, _ -> new PartCountEvidence())
          .addRow(key, map, shardIndex);
    }
  }

  /** Returns the evidence of the tables that have no recorded or declared count. */
  public Map<String, PartCountEvidence> getUnresolvedEvidence() {
    Map<String, PartCountEvidence> unresolved = new TreeMap<>(evidenceByTable);
    unresolved.keySet().removeAll(recordedCounts.keySet());
    unresolved.keySet().removeAll(declaredCounts.keySet());
    return unresolved;
  }

  /**
   * Returns the counts by table.
   *
   * @param needsEveryCount if false, a table whose count is neither recorded nor declared is left
   *     out
   * @throws InvalidInputException if a count is ambiguous or contradicted
   */
  public Map<String, Integer> resolveCounts(boolean needsEveryCount) {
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
          } else if (claimed.isEmpty() && ReservedTables.isReserved(table)) {
            claimed.add(ExternalKeys.BLOCKS.getPartitionPartCount());
          }
          List<Integer> possible = evidence.listPossibleCounts();
          List<Integer> effective =
              claimed.stream()
                  .map(count -> Math.min(count, evidence.getMaxPartCount()))
                  .distinct()
                  .toList();
          if (declared != null && mayRepartition) {
            resolved.put(table, declared);
          } else if (effective.size() == 1 && possible.containsAll(effective)) {
            // Cached absence depends on a recorded count, even if no row does.
            resolved.put(
                table,
                declared != null && recordedCounts.getOrDefault(table, claimed).contains(declared)
                    ? declared
                    : latestCounts.getOrDefault(table, claimed.first()));
          } else if (claimed.isEmpty()
              && needsEveryCount
              && possible.size() == 1
              && possible.getFirst() < evidence.getMaxPartCount()) {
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
