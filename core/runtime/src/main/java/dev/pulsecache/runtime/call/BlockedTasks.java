package dev.pulsecache.runtime.call;

import dev.pulsecache.protocol.Clock;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Tracks when the tasks of an instance's handlers are blocked in calls or queries. They then occupy
 * their executors, which may refuse the tasks of other runs, or queue them past a timeout.
 * Thread-safe.
 */
final class BlockedTasks {
  private final Clock clock;
  private final AtomicInteger blockedCount = new AtomicInteger();

  /** Since when at least one task has been blocked. */
  private volatile long blockedSinceNs;

  private volatile long lastSlowEndNs = Long.MIN_VALUE;

  BlockedTasks(Clock clock) {
    this.clock = clock;
  }

  /** Returns the argument for {@link #endWait}. */
  long startWait() {
    long nowNs = clock.getMonotonicNs();
    if (blockedCount.getAndIncrement() == 0) {
      blockedSinceNs = nowNs;
    }
    return nowNs;
  }

  void endWait(long startNs) {
    long nowNs = clock.getMonotonicNs();
    if (nowNs - startNs > ConcurrentWork.MIN_TIMEOUT_NS) {
      lastSlowEndNs = nowNs;
    }
    blockedCount.decrementAndGet();
  }

  /** Returns whether tasks have been blocked for long at any time since {@code startNs}. */
  boolean wereBlockedSince(long startNs) {
    return lastSlowEndNs > startNs
        || (blockedCount.get() > 0
            && clock.getMonotonicNs() - blockedSinceNs > ConcurrentWork.MIN_TIMEOUT_NS);
  }
}
