package dev.pulsecache.postgres.store;

import dev.pulsecache.api.Batch;
import dev.pulsecache.api.Key;
import dev.pulsecache.api.ServiceException;
import dev.pulsecache.api.StoreWriter;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Keeps the {@link SourceRecord} of a database current. Thread-safe. */
public final class SourceRegistry {
  private final StoreAccess store;
  private final LongConsumer sourceListener;
  private final Map<Long, SourceRecord> recordsBySourceId = new ConcurrentHashMap<>();

  /** {@code sourceListener} receives the id of a database before the store is asked about it. */
  public SourceRegistry(StoreAccess store, LongConsumer sourceListener) {
    this.store = store;
    this.sourceListener = sourceListener;
  }

  /**
   * Makes the store's record name {@code serverId}, and returns this cluster's id.
   *
   * @param startId the {@link WriteIntent#systemId} of that server
   * @param boundClusterId the id that the database holds, or 0. It decides only whether the last
   *     answer may be reused.
   */
  public long registerServer(
      long sourceId, long serverId, long startId, long boundClusterId, long deadlineNs) {
    while (true) {
      SourceRecord record = findRecord(sourceId, serverId, boundClusterId, deadlineNs);
      if (record != null && record.serverId() == serverId) {
        return record.clusterId();
      }
      SourceRecord replacement = tryReplaceRecord(sourceId, record, serverId, startId, deadlineNs);
      if (replacement != null) {
        return replacement.clusterId();
      }
    }
  }

  /** Reads the store, unless its last answer had {@code serverId} and {@code boundClusterId}. */
  public @Nullable SourceRecord findRecord(
      long sourceId, long serverId, long boundClusterId, long deadlineNs) {
    var expected = new SourceRecord(boundClusterId, serverId);
    if (expected.equals(recordsBySourceId.get(sourceId))) {
      return expected;
    }
    sourceListener.accept(sourceId);
    SourceRecord record =
        store
            .runCall(
                () -> store.createStore(deadlineNs).getAsync(SourceRecord.TABLE.getKey(sourceId)))
            .orElse(null);
    if (record != null && record.serverId() == serverId) {
      recordsBySourceId.put(sourceId, record);
    }
    return record;
  }

  /** Returns the new record, or null if the store no longer has {@code current}. */
  public @Nullable SourceRecord tryReplaceRecord(
      long sourceId, @Nullable SourceRecord current, long serverId, long startId, long deadlineNs) {
    Key<SourceRecord> key = SourceRecord.TABLE.getKey(sourceId);
    var replacement =
        new SourceRecord(current == null ? generateId() : current.clusterId(), serverId);
    Batch batch = new Batch().expect(key, current).put(key, replacement);
    if (!commitRegistration(store.createStore(deadlineNs), batch, sourceId, startId)) {
      return null;
    }
    recordsBySourceId.put(sourceId, replacement);
    return replacement;
  }

  /**
   * If blocks of the server were deleted unresolved, also blocks every key until its open
   * transactions end.
   */
  private boolean commitRegistration(StoreWriter writer, Batch batch, long sourceId, long startId) {
    Key<WriteIntent> key = WriteIntent.UNRESOLVED.getKey(sourceId, startId);
    WriteIntent unresolved = store.runCall(() -> writer.getAsync(key)).orElse(null);
    batch.expect(key, unresolved);
    if (unresolved != null) {
      WriteIntent.create(sourceId, startId, WriteIntent.SHARED)
          .addInsertion(batch.delete(key), List.of(WriteIntent.SCHEMA_KEY));
    }
    return store.runCall(() -> writer.commitAsync(batch));
  }

  /**
   * Throws {@link ServiceException} unless the store is that of cluster {@code clusterId}. A reload
   * of the cluster file can replace it, so call this after logging a block. An expectation in the
   * block's batch would lock the record, and so make all commits wait for the slowest barrier.
   */
  public void checkCluster(long sourceId, long clusterId, long deadlineNs) {
    Key<SourceRecord> key = SourceRecord.TABLE.getKey(sourceId);
    SourceRecord record =
        store.runCall(() -> store.createStore(deadlineNs).getAsync(key)).orElse(null);
    if (record == null || record.clusterId() != clusterId) {
      invalidateRecords();
      throw new ServiceException(
          ServiceException.Kind.UNAVAILABLE, SourceRecord.describeOtherCluster());
    }
  }

  public boolean isRegistered(long sourceId, long clusterId) {
    SourceRecord known = recordsBySourceId.get(sourceId);
    return known != null && known.clusterId() == clusterId;
  }

  /** Makes the next registration read the store. */
  public void invalidateRecords() {
    recordsBySourceId.clear();
  }

  /** Never 0, which stands for no cluster. */
  private static long generateId() {
    return new SecureRandom().nextLong() | 1;
  }
}
