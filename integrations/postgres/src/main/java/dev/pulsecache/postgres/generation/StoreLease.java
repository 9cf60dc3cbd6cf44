package dev.pulsecache.postgres.generation;

import dev.pulsecache.postgres.store.StoreAccess;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One instance's view of the lease that its store holds in the database. Thread-safe.
 *
 * <p>Each advance of the {@link Generation} renews the lease, and instances keep results only while
 * it lasts. Another incarnation of the store, which is a copy or a restart, advances and commits
 * only after those results have expired.
 */
public final class StoreLease {
  /** The holder after an advance by a release without leases. */
  static final long ANY_INCARNATION = -1;

  /** A result of {@code pulse.get_lease}. */
  public record State(long holder, long remainingMs) {}

  private final StoreAccess store;
  private final AtomicLong endNs = new AtomicLong(Long.MIN_VALUE);
  private volatile long incarnation = ANY_INCARNATION;
  private volatile boolean hasOtherHolder;

  public StoreLease(StoreAccess store) {
    this.store = store;
  }

  /** {@code startNs} is an instant before {@code state} was fetched. */
  public void observeState(State state, long startNs) {
    boolean isOwn = state.holder == incarnation || state.holder == ANY_INCARNATION;
    hasOtherHolder = !isOwn;
    if (isOwn) {
      endNs.accumulateAndGet(startNs + TimeUnit.MILLISECONDS.toNanos(state.remainingMs), Math::max);
    }
  }

  public boolean isHeld() {
    return store.getMonotonicNs() < endNs.get();
  }

  /** Returns whether the holder is a copy, or the store has restarted since the last fetch. */
  boolean hasOtherHolder() {
    return hasOtherHolder;
  }

  long fetchIncarnation(long deadlineNs) {
    long fetched = RecoveryEpoch.fetchIncarnation(store, deadlineNs);
    incarnation = fetched;
    return fetched;
  }
}
