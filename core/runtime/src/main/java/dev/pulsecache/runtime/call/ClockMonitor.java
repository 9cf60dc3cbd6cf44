package dev.pulsecache.runtime.call;

import dev.pulsecache.protocol.Clock;
import dev.pulsecache.protocol.manager.Manager;
import java.util.concurrent.atomic.AtomicLong;

/** Detects pauses of the process, and backward steps of its wall clock. Thread-safe. */
final class ClockMonitor {
  private static final long MIN_PAUSE_NS = Manager.TICK_INTERVAL_NS + 20_000_000;

  /** The time in which the event loop reads what arrived during a pause. */
  private static final long BACKLOG_DURATION_NS = 250_000_000;

  private final Clock clock;
  private final AtomicLong latestReadEpochMs = new AtomicLong(Long.MIN_VALUE);
  private volatile long lastTickNs;

  /** The start of the longest pause whose backlog may be unread. Event loop only. */
  private long backlogStartNs;

  private long backlogPauseNs;
  private long backlogEndNs = Long.MIN_VALUE;

  ClockMonitor(Clock clock) {
    this.clock = clock;
    this.lastTickNs = clock.getMonotonicNs();
  }

  /** Event loop only. */
  void recordTick(long nowNs) {
    if (nowNs - lastTickNs > MIN_PAUSE_NS) {
      if (lastTickNs >= backlogEndNs || nowNs - lastTickNs > backlogPauseNs) {
        backlogStartNs = lastTickNs;
        backlogPauseNs = nowNs - lastTickNs;
        backlogEndNs = nowNs + BACKLOG_DURATION_NS;
      }
    }
    lastTickNs = nowNs;
  }

  /** Returns how long a frame that is read now may have waited in a socket. Event loop only. */
  long getMaxReadDelayNs(long nowNs) {
    return nowNs - (lastTickNs < backlogEndNs ? backlogStartNs : lastTickNs);
  }

  /** Returns the wall-clock time for a result that may be saved. */
  long readEpochMs() {
    long nowMs = clock.getEpochMs();
    latestReadEpochMs.accumulateAndGet(nowMs, Math::max);
    return nowMs;
  }

  /** Returns true once if the wall clock is before a result of {@link #readEpochMs}. */
  boolean pollBackwardStep() {
    long latestMs = latestReadEpochMs.get();
    return clock.getEpochMs() < latestMs
        && latestReadEpochMs.compareAndSet(latestMs, Long.MIN_VALUE);
  }
}
