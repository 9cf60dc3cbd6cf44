package dev.pulsecache.postgres;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.pulsecache.postgres.ReadPlan.Value;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The rows that a plan's key queries last returned for some parameters. They are only predictions,
 * which the query verifies, so executions are identified by a hash. Thread-safe.
 */
final class JoinedKeyCache {
  private static final int MAX_ROWS_PER_EXECUTION = 16;

  /** About 200 bytes each. */
  private static final int MAX_ROW_COUNT = 1 << 15;

  record Row(int rowSetIndex, Value value) {}

  private final Cache<Integer, List<Row>> rowsByExecution =
      Caffeine.newBuilder()
          .maximumWeight(MAX_ROW_COUNT)
          .<Integer, List<Row>>weigher((_, rows) -> Math.max(1, rows.size()))
          .executor(Runnable::run)
          .build();

  static int hashExecution(ReadPlan plan, Map<Integer, List<Value>> parameterValues) {
    return 31 * System.identityHashCode(plan) + parameterValues.hashCode();
  }

  @Nullable List<Row> findRows(int executionHash) {
    return rowsByExecution.getIfPresent(executionHash);
  }

  void putRows(int executionHash, List<Row> rows) {
    if (rows.size() <= MAX_ROWS_PER_EXECUTION) {
      rowsByExecution.put(executionHash, List.copyOf(rows));
    }
  }

  void removeRows(int executionHash) {
    rowsByExecution.invalidate(executionHash);
  }
}
