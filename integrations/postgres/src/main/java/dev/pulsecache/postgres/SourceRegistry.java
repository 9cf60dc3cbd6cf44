package dev.pulsecache.postgres;

import dev.pulsecache.api.Batch;
import dev.pulsecache.api.Key;
import dev.pulsecache.api.StoreWriter;
import java.security.SecureRandom;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;

/** Keeps the {@link SourceRecord} of a database current. Thread-safe. */
final class SourceRegistry {
  private final StoreAccess store;
  private final LongConsumer sourceListener;
  private final Map<Long, SourceRecord> recordsBySourceId = new ConcurrentHashMap<>();

  /** {@code sourceListener} receives the id of a database before the store is asked about it. */
  SourceRegistry(StoreAccess store, LongConsumer sourceListener) {
    this.store = store;
    this.sourceListener = sourceListener;
  }

  /**
   * Makes the store's record name {@code serverId}, and returns this cluster's id.
   *
   * @param boundClusterId the id that the database holds, or 0. It decides only whether the last
   *     answer may be reused.
   */
  long registerServer(long sourceId, long serverId, long boundClusterId, long deadlineNs) {
    if (new SourceRecord(boundClusterId, serverId).equals(recordsBySourceId.get(sourceId))) {
      return boundClusterId;
    }
    sourceListener.accept(sourceId);
    Key<SourceRecord> key = SourceRecord.TABLE.getKey(sourceId);
    StoreWriter writer = store.createStore(deadlineNs);
    while (true) {
      SourceRecord current = store.runCall(() -> writer.getAsync(key)).orElse(null);
      var expected =
          new SourceRecord(current == null ? generateId() : current.clusterId(), serverId);
      if (expected.equals(current)
          || store.runCall(
              () -> writer.commitAsync(new Batch().expect(key, current).put(key, expected)))) {
        recordsBySourceId.put(sourceId, expected);
        return expected.clusterId();
      }
    }
  }

  boolean isRegistered(long sourceId, long clusterId) {
    SourceRecord known = recordsBySourceId.get(sourceId);
    return known != null && known.clusterId() == clusterId;
  }

  /** Makes the next registration read the store. */
  void invalidateRecords() {
    recordsBySourceId.clear();
  }

  /** Never 0, which stands for no cluster. */
  private static long generateId() {
    return new SecureRandom().nextLong() | 1;
  }
}
