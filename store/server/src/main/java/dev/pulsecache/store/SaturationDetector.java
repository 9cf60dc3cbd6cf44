package dev.pulsecache.store;

import java.util.concurrent.TimeUnit;

/**
 * Decides when a leader that cannot keep up with its calls gives another host a try. Its followers
 * would not replace it, because it answers them ahead of its queue. Event loop only.
 *
 * <p>The leader cannot tell a slow host from a shard that no host could serve, in which case the
 * handover only costs time. So it then refuses transfers for a long period, during which the other
 * replicas do not hand over for this reason. See journal/saturated-leader.md.
 */
final class SaturationDetector {
  /** Longer than the takeover of a large shard, during which every new leader has a queue. */
  private static final long MAX_SATURATION_NS = TimeUnit.SECONDS.toNanos(6);

  private static final long REFUSAL_NS = TimeUnit.MINUTES.toNanos(10);

  /** A pause of the process is no queue. */
  private static final long MAX_TICK_NS = TimeUnit.MILLISECONDS.toNanos(500);

  /**
   * Admission control keeps the queue near its threshold, so the time without one counts against
   * the saturation only by this divisor.
   */
  private static final int RECOVERY_DIVISOR = 2;

  private long lastTickNs;
  private long saturationNs;
  private long refusalEndNs = Long.MIN_VALUE;

  SaturationDetector(long nowNs) {
    lastTickNs = nowNs;
  }

  /**
   * Call it on every tick. Returns whether to hand over now.
   *
   * @param isQueueing whether this replica leads, and its calls wait in a standing queue
   * @param canHandOver whether a successor is ready, and no peer refuses transfers
   */
  boolean pollHandover(boolean isQueueing, boolean canHandOver, long nowNs) {
    long elapsedNs = Math.min(nowNs - lastTickNs, MAX_TICK_NS);
    lastTickNs = nowNs;
    long changeNs = isQueueing ? elapsedNs : -elapsedNs / RECOVERY_DIVISOR;
    saturationNs = Math.clamp(saturationNs + changeNs, 0, MAX_SATURATION_NS);
    if (saturationNs < MAX_SATURATION_NS || !canHandOver) {
      return false;
    }
    saturationNs = 0;
    refusalEndNs = nowNs + REFUSAL_NS;
    return true;
  }

  /** Returns whether this replica has recently handed over because of its saturation. */
  boolean isRefusingTransfers(long nowNs) {
    return nowNs < refusalEndNs;
  }
}
