package dev.pulsecache.protocol.manager;

import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.LeaseSettings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * R8, R23: reads that have found a valid result whose lease has just lapsed, or a result or an
 * entry that is suspended while a shard changes its leader. They wait, because recomputing every
 * hit at once would add load where leases are already late, and would then wait for the same shard.
 */
final class RenewalWaiters {
  /** The wait for a lease that had ended (R19), as a divisor of the link timeout. */
  private static final int IDLE_WAIT_DIVISOR = 4;

  /** The same for a suspended result (R26), whose late input another instance may supply. */
  private static final int SUSPENDED_WAIT_DIVISOR = 2;

  /** The {@code link} is that of an entry, and null for a result. */
  private record Waiter(
      CachedResponse response,
      @Nullable HolderLink link,
      long lapseTimeoutNs,
      long outageTimeoutNs,
      Consumer<@Nullable CachedResponse> listener) {}

  private final Manager manager;
  private final List<Waiter> waiters = new ArrayList<>();

  /**
   * The heights whose renewals do not last until the next, as in a chain too deep for its lease.
   */
  private final BitSet intermittentHeights = new BitSet();

  /** Per height, when a renewal last lasted until the next. */
  private final long[] lastFullRenewalsNs = new long[Deadlines.HEIGHT_COUNT];

  /** After an outage, lapsed responses wait until then for the lease that follows its end. */
  private long renewalTimeoutNs = Long.MIN_VALUE;

  RenewalWaiters(Manager manager) {
    this.manager = manager;
    Arrays.fill(lastFullRenewalsNs, Long.MIN_VALUE);
  }

  void recordRenewal(int height, long leaseLimitNs, long nowNs) {
    boolean isFull = leaseLimitNs - nowNs >= manager.settings.getRenewalTimeoutNs();
    intermittentHeights.set(height, !isFull);
    if (isFull) {
      lastFullRenewalsNs[height] = nowNs;
    }
  }

  /** Returns whether lapses at {@code height} are permanent, and not the effect of a fault. */
  private boolean isIntermittent(int height, long nowNs) {
    return intermittentHeights.get(height)
        && nowNs > lastFullRenewalsNs[height] + manager.retentionNs;
  }

  /**
   * Returns whether {@code listener} will be called. The wait counts from the lapse, so that the
   * waits along a call chain overlap.
   *
   * @param restartedNs when this manager last asked for the leases that it had ended
   */
  boolean tryAddResult(
      CachedResponse result, long restartedNs, Consumer<@Nullable CachedResponse> listener) {
    long nowNs = manager.clock.getMonotonicNs();
    long timeoutNs =
        Math.max(
            manager.leaseLimits.getNs(result.height) + manager.settings.linkTimeoutNs(),
            restartedNs + manager.settings.linkTimeoutNs() / IDLE_WAIT_DIVISOR);
    long lapseTimeoutNs = isIntermittent(result.height, nowNs) ? nowNs : timeoutNs;
    return tryAdd(
        new Waiter(
            result, null, lapseTimeoutNs, nowNs + LeaseSettings.SHARD_OUTAGE_TIMEOUT_NS, listener),
        nowNs);
  }

  /** Like {@link #tryAddResult}, for an entry of {@code link}. It waits only under R23. */
  boolean tryAddEntry(
      CachedResponse entry, HolderLink link, Consumer<@Nullable CachedResponse> listener) {
    long nowNs = manager.clock.getMonotonicNs();
    return tryAdd(
        new Waiter(entry, link, nowNs, nowNs + LeaseSettings.SHARD_OUTAGE_TIMEOUT_NS, listener),
        nowNs);
  }

  private boolean tryAdd(Waiter waiter, long nowNs) {
    if (!shouldWait(waiter, nowNs)) {
      return false;
    }
    waiters.add(waiter);
    manager.requestLeaseRenewal();
    return true;
  }

  private boolean shouldWait(Waiter waiter, long nowNs) {
    CachedResponse response = waiter.response();
    int outageDistance =
        waiter.link() == null
            ? manager.getShardOutageDistance()
            : waiter.link().getShardOutageDistance(nowNs) - 1;
    boolean isShardAwaited =
        (outageDistance <= response.height || (response.isActive() && nowNs < renewalTimeoutNs))
            && nowNs < waiter.outageTimeoutNs();
    return response.isValid()
        && !response.hasExpired(manager.clock)
        && (isShardAwaited || nowNs < getLapseTimeoutNs(waiter));
  }

  private long getLapseTimeoutNs(Waiter waiter) {
    CachedResponse response = waiter.response();
    long secondaryTimeoutNs =
        manager.leaseLimits.getSecondaryNs(response.height)
            + manager.settings.linkTimeoutNs() / SUSPENDED_WAIT_DIVISOR;
    return response.isActive()
        ? waiter.lapseTimeoutNs()
        : Math.min(waiter.lapseTimeoutNs(), secondaryTimeoutNs);
  }

  boolean isEmpty() {
    return waiters.isEmpty();
  }

  /** Ends the waits that are over. Call it when the lease limits have been updated. */
  void notifyWaiters(long nowNs) {
    if (manager.getShardOutageDistance() < Frame.ShardOutage.NONE) {
      renewalTimeoutNs = nowNs + manager.settings.linkTimeoutNs();
    }
    waiters.removeIf(
        waiter -> {
          boolean isOver =
              !shouldWait(waiter, nowNs) || waiter.response().isServable(manager.clock);
          if (isOver) {
            manager.runBeforeFlush(
                () ->
                    waiter
                        .listener()
                        .accept(
                            waiter.response().isServable(manager.clock)
                                ? waiter.response()
                                : null));
          }
          return isOver;
        });
  }
}
