package dev.pulsecache.protocol.policy;

/**
 * Limits the resends of one migration that are outstanding. Every caller of a failed instance sends
 * at the same time, to instances that have also taken over its requests, so the window grows only
 * while responses show little queueing. Latency also rises with the depth of a miss, so a migration
 * that is behind its schedule yields only to reported congestion. See journal/draining.md.
 */
public final class ResendWindow {
  private static final int MAX_SIZE = 256;

  /** The growth per answer once any call has met congestion. Until then it is 1. */
  private static final double CONGESTED_INCREMENT = 0.125;

  private static final long QUEUEING_LIMIT_NS = 10_000_000;
  private static final long MIN_FAILURE_DELAY_NS = 20_000_000;
  private static final long MAX_FAILURE_DELAY_NS = 250_000_000;

  private double size = 2;
  private long lastCongestionNs = Long.MIN_VALUE;
  private int pendingCount;
  private long failureDelayNs = MIN_FAILURE_DELAY_NS;
  private long minLatencyNs = Long.MAX_VALUE;
  private long resumeNs = Long.MIN_VALUE;

  public boolean isOpen(long nowNs) {
    return pendingCount < (int) size && nowNs >= resumeNs;
  }

  public boolean isEmpty() {
    return pendingCount == 0;
  }

  public void acquire() {
    pendingCount++;
  }

  public void release() {
    pendingCount--;
  }

  public void recordAnswer(long sentNs, long nowNs, boolean isBehindSchedule) {
    long latencyNs = nowNs - sentNs;
    failureDelayNs = MIN_FAILURE_DELAY_NS;
    minLatencyNs = Math.min(minLatencyNs, latencyNs);
    if (sentNs > lastCongestionNs) {
      boolean shouldGrow = isBehindSchedule || latencyNs < 2 * minLatencyNs + QUEUEING_LIMIT_NS;
      double increment = lastCongestionNs == Long.MIN_VALUE ? 1 : CONGESTED_INCREMENT;
      size = Math.clamp(size + (shouldGrow ? increment : -1), 1, MAX_SIZE);
    }
  }

  /** Halves the window, once for all calls that are outstanding together. */
  public void recordCongestion(long sentNs, long nowNs) {
    if (sentNs > lastCongestionNs) {
      lastCongestionNs = nowNs;
      size = Math.max(1, size / 2);
    }
  }

  public void recordFailure(long nowNs) {
    size = Math.max(1, size / 2);
    if (nowNs >= resumeNs) {
      resumeNs = nowNs + failureDelayNs;
      failureDelayNs = Math.min(failureDelayNs + failureDelayNs / 4, MAX_FAILURE_DELAY_NS);
    }
  }
}
