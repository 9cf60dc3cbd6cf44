package dev.pulsecache.bench.process;

import dev.pulsecache.api.CallFuture;
import dev.pulsecache.api.Key;
import dev.pulsecache.api.StoreWriter;
import dev.pulsecache.bench.service.WorkloadApplication;
import dev.pulsecache.bench.service.WorkloadSchema;
import dev.pulsecache.checker.history.Event;
import dev.pulsecache.runtime.ServiceNode;
import dev.pulsecache.store.StoreNode;
import dev.pulsecache.store.client.KeyValue;
import dev.pulsecache.store.client.ReservedTables;
import dev.pulsecache.store.client.StoreClient;
import dev.pulsecache.workload.TableSpec;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.stream.Stream;

/** The admin routes that load a workload's {@code stored_rows}, and that list and count rows. */
public final class RowRoutes {
  private static final int ROWS_PER_PAGE = 2000;

  /** The puts are joined in order, so this many are sent per round trip to the slowest shard. */
  private static final int MAX_PENDING_PUT_COUNT = 2048;

  private static final Duration LOAD_TIMEOUT = Duration.ofSeconds(20);

  /** The stored keys of one table, from {@code startIndex} to {@code endIndex - 1}. */
  public record RowRange(int tableIndex, long startIndex, long endIndex) {}

  private RowRoutes() {}

  static RowRange loadRows(ServiceNode node, RowRange range) {
    WorkloadSchema schema = WorkloadApplication.getRegisteredSchema();
    TableSpec table = schema.getWorkload().tables().get(range.tableIndex);
    StoreWriter store = StoreClient.fromNode(node).createDetachedStore(LOAD_TIMEOUT.toNanos());
    Queue<CallFuture<?>> pendingPuts = new ArrayDeque<>();
    try {
      for (long index = range.startIndex; index < range.endIndex; index++) {
        if (pendingPuts.size() == MAX_PENDING_PUT_COUNT) {
          pendingPuts.remove().join();
        }
        pendingPuts.add(schema.putInitialRow(store, table, table.storedKeys().getKey(index)));
      }
    } finally {
      joinAll(pendingPuts);
    }
    return range;
  }

  /** Waits for every put even if one fails, so that none can overwrite a row of the traffic. */
  private static void joinAll(Queue<CallFuture<?>> puts) {
    RuntimeException failure = null;
    for (CallFuture<?> put : puts) {
      try {
        put.join();
      } catch (RuntimeException e) {
        failure = e;
      }
    }
    if (failure != null) {
      throw failure;
    }
  }

  /** Omits the loaded rows that are unchanged, which the checker need not receive. */
  static List<KeyValue> listChangedRows(StoreNode node, byte[] afterKey) {
    return streamRows(node, afterKey)
        .filter(row -> !isUnchanged(decodeRow(row)))
        .limit(ROWS_PER_PAGE)
        .toList();
  }

  static long countLoadedRows(StoreNode node) {
    return streamRows(node, new byte[0]).filter(row -> isLoaded(decodeRow(row))).count();
  }

  private static Stream<KeyValue> streamRows(StoreNode node, byte[] afterKey) {
    return Stream.iterate(
            node.listRows(afterKey, ROWS_PER_PAGE).join(),
            page -> !page.isEmpty(),
            page -> node.listRows(page.getLast().key(), ROWS_PER_PAGE).join())
        .flatMap(List::stream)
        .filter(row -> !ReservedTables.isReserved(Key.decodeTableName(row.key())));
  }

  private static Event.FinalRow decodeRow(KeyValue row) {
    return WorkloadApplication.getRegisteredSchema()
        .decodeRow(row.key(), Objects.requireNonNull(row.value()));
  }

  private static boolean isLoaded(Event.FinalRow row) {
    return getTable(row).storedKeys().containsKey(row.row().key());
  }

  private static boolean isUnchanged(Event.FinalRow row) {
    return getTable(row).isUnchangedStoredRow(row.row().key(), row.version(), row.value());
  }

  private static TableSpec getTable(Event.FinalRow row) {
    return WorkloadApplication.getRegisteredSchema()
        .getWorkload()
        .tables()
        .get(row.row().tableIndex());
  }
}
