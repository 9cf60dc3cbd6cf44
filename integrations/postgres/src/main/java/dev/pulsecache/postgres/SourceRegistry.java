package dev.pulsecache.postgres;

import dev.pulsecache.api.Batch;
import dev.pulsecache.api.Key;
import dev.pulsecache.api.StoreWriter;
import java.security.SecureRandom;
import org.jspecify.annotations.Nullable;

/** Keeps the {@link SourceRecord} of a database current. Thread-safe. */
final class SourceRegistry {
  private record Registration(long sourceId, SourceRecord sourceRecord) {}

  private final StoreAccess store;
  private volatile @Nullable Registration registration;

  /** The last database for which the store was asked, or 0. */
  private volatile long sourceId;

  SourceRegistry(StoreAccess store) {
    this.store = store;
  }

  long getSourceId() {
    return sourceId;
  }

  /**
   * Makes the store's record name {@code serverId}, and returns this cluster's id.
   *
   * @param boundClusterId the id that the database holds, or 0. It decides only whether the last
   *     answer may be reused.
   */
  long registerServer(long newSourceId, long serverId, long boundClusterId, long deadlineNs) {
    Registration known = registration;
    if (known != null
        && known.sourceId == newSourceId
        && known.sourceRecord.equals(new SourceRecord(boundClusterId, serverId))) {
      return boundClusterId;
    }
    sourceId = newSourceId;
    Key<SourceRecord> key = SourceRecord.TABLE.getKey(newSourceId);
    StoreWriter writer = store.createStore(deadlineNs);
    while (true) {
      SourceRecord current = store.runCall(() -> writer.getAsync(key)).orElse(null);
      var expected =
          new SourceRecord(current == null ? generateId() : current.clusterId(), serverId);
      if (expected.equals(current)
          || store.runCall(
              () -> writer.commitAsync(new Batch().expect(key, current).put(key, expected)))) {
        registration = new Registration(newSourceId, expected);
        return expected.clusterId();
      }
    }
  }

  /** Makes the next registration read the store. */
  void forgetRegistration() {
    registration = null;
  }

  /** Never 0, which stands for no cluster. */
  private static long generateId() {
    return new SecureRandom().nextLong() | 1;
  }
}
