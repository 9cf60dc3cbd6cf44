package dev.pulsecache.bench.cores;

import java.util.concurrent.locks.LockSupport;

/**
 * Keeps an event loop's polls apart, as interrupt moderation does for a network card, so that one
 * wake-up serves several sockets. It sleeps only when more than one event is expected meanwhile.
 * Event loop only.
 */
final class PollThrottle {
  private static final long INTERVAL_NS = 700_000;
  private static final long WINDOW_NS = 20_000_000;

  /** The kernel's timer slack would double a shorter sleep. */
  private static final long MIN_DELAY_NS = 60_000;

  private boolean isEnabled;
  private long eventCount;
  private long windowStartNs;
  private long meanEventGapNs = WINDOW_NS;
  private long lastPollNs;

  void setEnabled(boolean enabled) {
    isEnabled = enabled;
  }

  void recordEvents(int count) {
    eventCount += count;
  }

  void awaitNextPoll() {
    if (isEnabled) {
      LockSupport.parkNanos(reservePoll(System.nanoTime()));
    }
  }

  /** Returns the time until the next poll. */
  long reservePoll(long nowNs) {
    if (nowNs - windowStartNs >= WINDOW_NS) {
      meanEventGapNs = (nowNs - windowStartNs) / Math.max(1, eventCount);
      windowStartNs = nowNs;
      eventCount = 0;
    }
    long remainingNs = lastPollNs + INTERVAL_NS - nowNs;
    long delayNs = remainingNs > Math.max(MIN_DELAY_NS, meanEventGapNs * 3 / 2) ? remainingNs : 0;
    lastPollNs = nowNs + delayNs;
    return delayNs;
  }
}
