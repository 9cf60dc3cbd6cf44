package dev.pulsecache.protocol;

/**
 * Limits the resends of one migration that are outstanding. Every caller of a failed instance sends
 * at the same time, to instances that have also taken over its requests, so the window grows only
 * while responses show little queueing.
 */
final class ResendWindow {
  private static final int MAX_SIZE = 256;
  private static final long QUEUEING_LIMIT_NS = 10_000_000;
  private static final long MIN_FAILURE_DELAY_NS = 20_000_000;
  private static final long MAX_FAILURE_DELAY_NS = 250_000_000;

  private int size = 2;
  private int pendingCount;
  private long failureDelayNs = MIN_FAILURE_DELAY_NS;
  private long minLatencyNs = Long.MAX_VALUE;
  private long resumeNs = Long.MIN_VALUE;

  boolean isOpen(long nowNs) {
    return pendingCount < size && nowNs >= resumeNs;
  }

  boolean isEmpty() {
    return pendingCount == 0;
  }

  void acquire() {
    pendingCount++;
  }

  void release() {
    pendingCount--;
  }

  void recordAnswer(long latencyNs) {
    failureDelayNs = MIN_FAILURE_DELAY_NS;
    minLatencyNs = Math.min(minLatencyNs, latencyNs);
    size =
        Math.clamp(size + (latencyNs < 2 * minLatencyNs + QUEUEING_LIMIT_NS ? 1 : -1), 1, MAX_SIZE);
  }

  void recordFailure(long nowNs) {
    size = Math.max(1, size / 2);
    if (nowNs >= resumeNs) {
      resumeNs = nowNs + failureDelayNs;
      failureDelayNs = Math.min(failureDelayNs + failureDelayNs / 4, MAX_FAILURE_DELAY_NS);
    }
  }
}
