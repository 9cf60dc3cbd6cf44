package dev.pulsecache.runtime.admission;

import java.util.Arrays;

/**
 * Limits the requests of one entry endpoint that queue where no process reports it, as for the
 * connection pool of an outside system. Without a limit, every request would time out there. Event
 * loop only.
 *
 * <p>Such a queue shows as a steady growth of the latency of even the fastest success. A slow
 * handler has a constant latency, and after a stall the latency falls. While the limit is active,
 * it is what the endpoint completes in half of a timeout (Little's law).
 */
final class BacklogLimit {
  private static final long WINDOW_NS = 500_000_000;
  private static final int RATE_WINDOW_COUNT = 4;
  private static final int TREND_WINDOW_COUNT = 3;

  /** A smaller change of the least latency between two windows is no trend. */
  private static final long MIN_CHANGE_NS = 10_000_000;

  /** These requests show when the queue has drained. */
  private static final int MIN_LIMIT = 8;

  /** If the latency stays high at this share of the highest limit, no queue causes it. */
  private static final double INEFFECTIVE_LIMIT_SHARE = 0.7;

  private static final long NO_LATENCY = Long.MAX_VALUE;

  private final int[] successCounts = new int[RATE_WINDOW_COUNT];
  private long timeoutNs;
  private int requestCount;
  private boolean isActive;
  private double limit;
  private double peakLimit;

  // Consecutive windows.
  private int growingCount;
  private int steadyCount;
  private int unneededCount;

  private long previousLatencyNs = NO_LATENCY;

  // The current window.
  private int windowIndex;
  private long windowEndNs = Long.MIN_VALUE;
  private long minLatencyNs = NO_LATENCY;
  private boolean hasRefused;

  /** Counts a request until {@link #removeRequest}, unless it must be refused. */
  boolean tryAddRequest(long requestTimeoutNs) {
    timeoutNs = Math.max(timeoutNs, requestTimeoutNs);
    if (isActive && requestCount >= limit) {
      hasRefused = true;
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

  void tick(long nowNs) {
    if (nowNs < windowEndNs) {
      return;
    }
    windowEndNs = nowNs + WINDOW_NS;
    if (minLatencyNs != NO_LATENCY) {
      updateTrend();
    }
    updateLimit();
    windowIndex = (windowIndex + 1) % RATE_WINDOW_COUNT;
    successCounts[windowIndex] = 0;
    minLatencyNs = NO_LATENCY;
    hasRefused = false;
  }

  private void updateTrend() {
    long changeNs = minLatencyNs - previousLatencyNs;
    growingCount = changeNs > MIN_CHANGE_NS ? growingCount + 1 : 0;
    steadyCount = Math.abs(changeNs) < WINDOW_NS / 4 ? steadyCount + 1 : 0;
    previousLatencyNs = minLatencyNs;
  }

  private void updateLimit() {
    double successRate =
        (double) Arrays.stream(successCounts).sum() / (RATE_WINDOW_COUNT * WINDOW_NS);
    limit = Math.max(MIN_LIMIT, successRate * (double) timeoutNs / 2);
    boolean isSlow = minLatencyNs > timeoutNs / 10;
    if (!isActive) {
      isActive = isSlow && minLatencyNs != NO_LATENCY && growingCount >= TREND_WINDOW_COUNT;
      peakLimit = limit;
      unneededCount = 0;
      return;
    }
    peakLimit = Math.max(peakLimit, limit);
    boolean isNeeded = isSlow && (hasRefused || (growingCount > 0 && requestCount > 0));
    unneededCount = isNeeded ? 0 : unneededCount + 1;
    boolean isIneffective =
        steadyCount >= TREND_WINDOW_COUNT
            && previousLatencyNs > timeoutNs / 2
            && (limit < INEFFECTIVE_LIMIT_SHARE * peakLimit || limit == MIN_LIMIT)
            && minLatencyNs != NO_LATENCY;
    isActive = unneededCount < RATE_WINDOW_COUNT && !isIneffective;
  }
}
