package dev.pulsecache.postgres.monitor;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.pulsecache.postgres.session.Session;
import dev.pulsecache.postgres.store.StoreAccess;
import dev.pulsecache.postgres.store.WriteIntent;
import java.util.HashSet;
import java.util.Set;

/**
 * The prepared transactions with tracked changes that a server had when this instance first saw it.
 * A promoted or restored server may lack the {@code COMMIT PREPARED} after which their blocks were
 * deleted, and a second one passes no barrier. Thread-safe.
 */
final class PreparedTransactions {
  private final StoreAccess store;

  @GuardedBy("this")
  private long startId;

  @GuardedBy("this")
  private Set<Long> transactionIds = Set.of();

  PreparedTransactions(StoreAccess store) {
    this.store = store;
  }

  /**
   * Returns whether one of them has ended. Its block may have been deleted since the last check.
   */
  synchronized boolean observeSession(Session session) {
    Set<Long> openIds = new HashSet<>(session.preparedTransactionIds());
    if (startId == session.database().startId()) {
      openIds.retainAll(transactionIds);
    }
    boolean hasEnded = !openIds.containsAll(transactionIds);
    startId = session.database().startId();
    transactionIds = openIds;
    return hasEnded;
  }

  synchronized Set<Long> getOpenIds() {
    return transactionIds;
  }

  /** Returns whether a block names each of them. */
  boolean areBlocked(long sourceId) {
    Set<Long> openIds = getOpenIds();
    return openIds.isEmpty()
        || WriteIntent.listTransactionIds(
                store.createStore(store.getMonotonicNs() + StoreAccess.READ_TIMEOUT_NS), sourceId)
            .containsAll(openIds);
  }
}
