package dev.pulsecache.bench.cluster;

import dev.pulsecache.bench.process.BenchRoutes;
import dev.pulsecache.bench.process.RowRoutes.RowRange;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.InstanceConfig;
import dev.pulsecache.config.ProcessConfig;
import dev.pulsecache.launcher.local.ConcurrentTasks;
import dev.pulsecache.workload.TableSpec;
import dev.pulsecache.workload.Workload;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Writes a workload's {@code stored_rows} through the instances of the tables' services. */
public record RowLoader(Workload workload, ClusterConfig config, ClusterInspector inspector) {
  private static final int ROWS_PER_REQUEST = 10_000;

  /** A put of an initial value is idempotent, and no leader starts it after its deadline. */
  private static final int MAX_ATTEMPT_COUNT = 5;

  public void loadRows(Consumer<String> progressLog) throws IOException, InterruptedException {
    long rowCount = getRowCount();
    if (rowCount == 0) {
      return;
    }
    progressLog.accept(String.format(Locale.ROOT, "loading %,d rows", rowCount));
    long startNs = System.nanoTime();
    ConcurrentTasks.runAll(workload.tables(), this::loadTable);
    progressLog.accept(
        String.format(
            Locale.ROOT, "loaded the rows in %.1f s", (System.nanoTime() - startNs) / 1e9));
  }

  /** Returns a failure if the leaders lack a loaded row. The checker verifies only changed rows. */
  public List<String> verifyRowCount() throws IOException, InterruptedException {
    long expectedCount = getRowCount();
    if (expectedCount == 0) {
      return List.of();
    }
    long actualCount =
        ConcurrentTasks.runAll(
                config.store().shards(),
                shard ->
                    inspector.postAction(
                        inspector.findLeader(shard.index()),
                        BenchRoutes.COUNT_ROWS,
                        Map.of(),
                        Long.class))
            .stream()
            .mapToLong(Long::longValue)
            .sum();
    return actualCount == expectedCount
        ? List.of()
        : List.of("the store has %d of the %d loaded rows".formatted(actualCount, expectedCount));
  }

  private long getRowCount() {
    return workload.tables().stream().mapToLong(table -> table.storedKeys().getKeyCount()).sum();
  }

  private TableSpec loadTable(TableSpec table) throws IOException, InterruptedException {
    long rowCount = table.storedKeys().getKeyCount();
    var nextIndex = new AtomicLong();
    ConcurrentTasks.runAll(
        config.getProcesses().stream()
            .filter(
                process ->
                    process instanceof InstanceConfig instance
                        && instance.service().equals(table.service()))
            .toList(),
        process -> {
          for (long start; (start = nextIndex.getAndAdd(ROWS_PER_REQUEST)) < rowCount; ) {
            loadRange(
                process,
                new RowRange(table.index(), start, Math.min(rowCount, start + ROWS_PER_REQUEST)));
          }
          return process;
        });
    return table;
  }

  private void loadRange(ProcessConfig process, RowRange range)
      throws IOException, InterruptedException {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        var _ = inspector.postAction(process, BenchRoutes.LOAD_ROWS, range, RowRange.class);
        return;
      } catch (IOException e) {
        if (attemptCount == MAX_ATTEMPT_COUNT) {
          throw e;
        }
        Thread.sleep(1000L * attemptCount);
      }
    }
  }
}
