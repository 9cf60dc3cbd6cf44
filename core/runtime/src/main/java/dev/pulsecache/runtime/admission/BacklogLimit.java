package dev.pulsecache.runtime.admission;

import java.util.Arrays;

/**
 * Limits the requests of one entry endpoint that queue where no process reports it, as for the
 * connection pool of an outside system. Without a limit, every request would time out there for as
 * long as the overload lasts. Event loop only.
 *
 * <p>Latency alone cannot tell such a queue from slow handlers. So the limit starts only when most
 * requests time out, after a steady growth of the latency of even the fastest success. It lets the
 * queue drain, and is then what the endpoint completed in 60% of a timeout (Little's law).
 */
final class BacklogLimit {
  private static final long WINDOW_NS = 500_000_000;
  private static final int RATE_WINDOW_COUNT = 4;
  private static final int GROWING_WINDOW_COUNT = 3;
  private static final int UNNEEDED_WINDOW_COUNT = 60;
  private static final int INEFFECTIVE_WINDOW_COUNT = 12;

  /** These requests show when the queue has drained. */
  private static final int DRAINING_LIMIT = 8;

  // Shares of the timeout.
  private static final double FAST_SHARE = 0.1;
  private static final double TARGET_SHARE = 0.6;
  private static final double INEFFECTIVE_SHARE = 0.7;

  private static final long NO_LATENCY = Long.MAX_VALUE;

  private final int[] successCounts = new int[RATE_WINDOW_COUNT];
  private long timeoutNs;
  private int requestCount;
  private double limit = Double.POSITIVE_INFINITY;

  // Successes per nanosecond: in the last windows in which most succeeded, and before the timeouts.
  private double recentRate;
  private double capacityRate;

  // Consecutive windows.
  private int growingCount;
  private int unneededCount;
  private int ineffectiveCount;

  /** The least latency in the last window with a success. */
  private long lastLatencyNs = NO_LATENCY;

  // The current window.
  private int windowIndex;
  private long windowEndNs = Long.MIN_VALUE;
  private long minLatencyNs = NO_LATENCY;
  private int timeoutCount;

  /** Counts a request until {@link #removeRequest}, unless it must be refused. */
  boolean tryAddRequest(long requestTimeoutNs) {
    timeoutNs = Math.max(timeoutNs, requestTimeoutNs);
    if (requestCount >= limit) {
      return false;
    }
    requestCount++;
    return true;
  }

  void removeRequest() {
    requestCount--;
  }

  void recordSuccess(long latencyNs) {
    successCounts[windowIndex]++;
    minLatencyNs = Math.min(minLatencyNs, latencyNs);
  }

  void recordTimeout() {
    timeoutCount++;
  }

  void tick(long nowNs) {
    if (nowNs < windowEndNs) {
      return;
    }
    windowEndNs = nowNs + WINDOW_NS;
    if (minLatencyNs != NO_LATENCY) {
      growingCount = minLatencyNs > lastLatencyNs ? growingCount + 1 : 0;
      lastLatencyNs = minLatencyNs;
    }
    if (timeoutCount > successCounts[windowIndex] && isAbove(minLatencyNs, FAST_SHARE)) {
      handleTimeouts();
    } else if (minLatencyNs != NO_LATENCY) {
      handleSuccesses();
    } else if (requestCount == 0 && ++unneededCount >= UNNEEDED_WINDOW_COUNT) {
      limit = Double.POSITIVE_INFINITY;
      growingCount = 0;
    }
    windowIndex = (windowIndex + 1) % RATE_WINDOW_COUNT;
    successCounts[windowIndex] = 0;
    minLatencyNs = NO_LATENCY;
    timeoutCount = 0;
  }

  private void handleTimeouts() {
    boolean hasGrown = growingCount >= GROWING_WINDOW_COUNT && isAbove(lastLatencyNs, TARGET_SHARE);
    if (hasGrown || Double.isFinite(limit)) {
      limit = DRAINING_LIMIT;
      capacityRate = recentRate;
      unneededCount = 0;
      ineffectiveCount = 0;
    }
  }

  private void handleSuccesses() {
    recentRate = (double) Arrays.stream(successCounts).sum() / (RATE_WINDOW_COUNT * WINDOW_NS);
    if (Double.isFinite(limit)) {
      boolean isNeeded =
          isAbove(minLatencyNs, FAST_SHARE) && (growingCount > 1 || requestCount > 0.8 * limit);
      unneededCount = isNeeded ? 0 : unneededCount + 1;
      ineffectiveCount = isAbove(minLatencyNs, INEFFECTIVE_SHARE) ? ineffectiveCount + 1 : 0;
      limit =
          unneededCount >= UNNEEDED_WINDOW_COUNT || ineffectiveCount >= INEFFECTIVE_WINDOW_COUNT
              ? Double.POSITIVE_INFINITY
              : Math.max(
                  DRAINING_LIMIT,
                  Math.max(capacityRate, recentRate) * TARGET_SHARE * (double) timeoutNs);
    }
  }

  private boolean isAbove(long latencyNs, double timeoutShare) {
    return (double) latencyNs > timeoutShare * (double) timeoutNs;
  }
}
