package dev.pulsecache.postgres.store;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Decides when commits stop waiting for the store. Thread-safe.
 *
 * <p>A barrier can last a lease, during which its transaction holds a connection and row locks.
 * That is harmless until reads find no connection, here or in a process whose writers wait for
 * those locks. From then until no call is stalled, commits are shed: they roll back unless the
 * store answers at once.
 */
public final class StalledCommits {
  /** The age from which a call, a lock request or a connection request counts as stalled. */
  public static final long STALL_THRESHOLD_NS = TimeUnit.MILLISECONDS.toNanos(900);

  /** The default size of most pools. That of another process is unknown. */
  private static final int MAX_STALLED_SESSION_COUNT = 10;

  /** A call stays here until it completes, even if its commit has been shed. */
  private record SlowCall(CompletableFuture<?> completion, long startNs, List<Long> keys) {}

  private final Set<SlowCall> slowCalls = ConcurrentHashMap.newKeySet();
  private volatile boolean isPoolExhausted;

  void addSlowCall(CompletableFuture<?> completion, long startNs, List<Long> keys) {
    var call = new SlowCall(completion, startNs, keys);
    slowCalls.add(call);
    var _ = completion.whenComplete((_, _) -> slowCalls.remove(call));
  }

  public boolean hasSlowCalls() {
    return !slowCalls.isEmpty();
  }

  public long countStalledCalls(long nowNs) {
    return slowCalls.stream().filter(call -> nowNs - call.startNs >= STALL_THRESHOLD_NS).count();
  }

  /**
   * Starts or ends shedding. Call it periodically, from one thread at a time.
   *
   * @param lockWaiterCount the number of sessions of the database with a stalled lock request
   */
  public void updateState(long nowNs, boolean isConnectionRequestStalled, long lockWaiterCount) {
    long callCount = countStalledCalls(nowNs);
    isPoolExhausted =
        callCount > 0
            && (isPoolExhausted
                || isConnectionRequestStalled
                || callCount + lockWaiterCount >= MAX_STALLED_SESSION_COUNT);
  }

  boolean isShedding(long nowNs) {
    return isPoolExhausted && countStalledCalls(nowNs) > 0;
  }

  /** Returns whether a commit would be shed, because it has all the keys of a slow call. */
  boolean shouldShedKeys(List<Long> keys, long nowNs) {
    if (!isShedding(nowNs)) {
      return false;
    }
    Set<Long> keySet = Set.copyOf(keys);
    return slowCalls.stream().anyMatch(call -> keySet.containsAll(call.keys));
  }
}
