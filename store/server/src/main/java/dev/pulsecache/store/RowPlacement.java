package dev.pulsecache.store;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import dev.pulsecache.api.Codec;
import dev.pulsecache.api.Key;
import dev.pulsecache.api.Table;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.runtime.store.Shard;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Finds the shard of a stored row under another shard count.
 *
 * <p>That depends on the table's {@link Table#withPartitionParts partition part count}, which only
 * the application's code knows. But a count is ruled out by any row that it would have put on
 * another shard, so the rows of several shards usually leave one. Otherwise it must be declared.
 */
final class RowPlacement {
  private final int sourceShardCount;
  private final Map<String, Evidence> evidenceByTable = new TreeMap<>();
  private final Map<String, Table<byte[]>> resolvedTables = new TreeMap<>();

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
  }

  RowPlacement(int sourceShardCount) {
    this.sourceShardCount = sourceShardCount;
  }

  void recordRow(byte[] key, int shardIndex) {
    Evidence evidence = evidenceByTable.computeIfAbsent(getTableName(key), Evidence::new);
    Object[] parts = Key.decode(evidence.table, key).getParts().toArray();
    evidence.maxPartCount = Math.max(evidence.maxPartCount, parts.length);
    for (int count = evidence.excludedCounts.nextClearBit(0);
        count < parts.length;
        count = evidence.excludedCounts.nextClearBit(count + 1)) {
      Key<?> partition = evidence.table.getKey(Arrays.copyOf(parts, count));
      evidence.excludedCounts.set(
          count, Shard.computeIndex(partition, sourceShardCount) != shardIndex);
    }
    if (Shard.computeIndex(evidence.table.getKey(parts), sourceShardCount) != shardIndex) {
      evidence.countLimit = Math.min(evidence.countLimit, parts.length);
    }
  }

  /**
   * Call it after the last {@link #recordRow}.
   *
   * @param declaredCounts by table name; {@link Integer#MAX_VALUE} stands for all parts
   * @throws InvalidInputException if a table's count is ambiguous or contradicts its rows
   */
  void resolveTables(Map<String, Integer> declaredCounts) {
    List<String> problems = new ArrayList<>();
    evidenceByTable.forEach(
        (name, evidence) -> {
          List<Integer> counts =
              IntStream.rangeClosed(0, evidence.maxPartCount)
                  .filter(
                      count -> count < evidence.countLimit && !evidence.excludedCounts.get(count))
                  .boxed()
                  .toList();
          Integer declared = declaredCounts.get(name);
          if (declared != null && counts.contains(Math.min(declared, evidence.maxPartCount))) {
            resolvedTables.put(name, evidence.table.withPartitionParts(declared));
          } else if (declared == null && counts.size() == 1) {
            resolvedTables.put(name, evidence.table.withPartitionParts(counts.getFirst()));
          } else {
            problems.add(
                "  %s: %s; its rows allow the counts %s"
                    .formatted(
                        name, declared == null ? "not declared" : "declared otherwise", counts));
          }
        });
    if (!problems.isEmpty()) {
      throw new InvalidInputException(
          "Another shard count needs each table's argument of withPartitionParts, as"
              + " --partition-parts TABLE=N, or TABLE=all if it has none:\n"
              + String.join("\n", problems));
    }
  }

  int computeShardIndex(byte[] key, int shardCount) {
    Table<byte[]> table = requireNonNull(resolvedTables.get(getTableName(key)));
    return Shard.computeIndex(Key.decode(table, key), shardCount);
  }

  private static String getTableName(byte[] key) {
    int length = 0;
    while (key[length] != 0) {
      length++;
    }
    return new String(key, 0, length, US_ASCII);
  }
}
