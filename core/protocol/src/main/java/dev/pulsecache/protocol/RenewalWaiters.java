package dev.pulsecache.protocol;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * R8: reads that have found a valid result whose lease has just lapsed. They wait for the renewal,
 * because recomputing every hit at once would add load where leases are already late.
 */
final class RenewalWaiters {
  private static final int MAX_WAIT_DIVISOR = 8;

  private record Waiter(
      CachedResponse result, long timeoutNs, Consumer<@Nullable CachedResponse> listener) {}

  private final Manager manager;
  private final List<Waiter> waiters = new ArrayList<>();

  /**
   * The heights whose renewals do not last until the next, as in a chain too deep for its lease.
   */
  private final BitSet intermittentHeights = new BitSet();

  RenewalWaiters(Manager manager) {
    this.manager = manager;
  }

  void recordRenewal(int height, long remainingNs) {
    intermittentHeights.set(height, remainingNs < manager.settings.getRenewalTimeoutNs());
  }

  /**
   * Returns whether {@code listener} will be called. The wait counts from the lapse, so that the
   * waits along a call chain overlap.
   *
   * @param resumedNs when this manager last asked for its suspended leases
   */
  boolean tryAdd(
      CachedResponse result, long resumedNs, Consumer<@Nullable CachedResponse> listener) {
    long lapsedNs = Math.max(manager.leaseLimits.getNs(result.height), resumedNs);
    long timeoutNs = lapsedNs + manager.settings.leaseDurationNs() / MAX_WAIT_DIVISOR;
    if (intermittentHeights.get(result.height)
        || !result.isRenewable(manager.clock)
        || manager.clock.getMonotonicNs() >= timeoutNs) {
      return false;
    }
    waiters.add(new Waiter(result, timeoutNs, listener));
    manager.requestLeaseRenewal();
    return true;
  }

  boolean isEmpty() {
    return waiters.isEmpty();
  }

  /** Ends the waits that are over. Call it when the lease limits have been updated. */
  void notifyWaiters(long nowNs) {
    waiters.removeIf(
        waiter -> {
          boolean isOver =
              nowNs >= waiter.timeoutNs()
                  || !waiter.result().isValid()
                  || waiter.result().isServable(manager.clock);
          if (isOver) {
            manager.runBeforeFlush(
                () ->
                    waiter
                        .listener()
                        .accept(
                            waiter.result().isServable(manager.clock) ? waiter.result() : null));
          }
          return isOver;
        });
  }
}
