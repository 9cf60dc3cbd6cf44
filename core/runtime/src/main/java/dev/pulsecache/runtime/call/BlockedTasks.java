package dev.pulsecache.runtime.call;

import dev.pulsecache.protocol.Clock;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Tracks when the tasks of an instance's handlers are blocked in calls or queries. They then occupy
 * their executors, in whose queues the tasks of other runs can time out unseen. Thread-safe.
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

  /**
   * Returns whether blocked tasks may have delayed another past a timeout since {@code startNs}.
   */
  boolean mayHaveDelayedTaskSince(long startNs) {
    long latestStartNs = clock.getMonotonicNs() - ConcurrentWork.MIN_TIMEOUT_NS;
    return startNs < latestStartNs
        && ((blockedCount.get() > 0 && blockedSinceNs < latestStartNs) || lastSlowEndNs > startNs);
  }
}
