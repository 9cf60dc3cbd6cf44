package dev.pulsecache.runtime.handler;

import dev.pulsecache.protocol.Manager;

/**
 * Detects overload from queueing time. As in CoDel, the signal is the standing delay: the least
 * delay over an interval, which bursts, collector pauses and handlers that wait do not raise. The
 * event loop's delay is the lateness of its tick. Event loop only.
 */
public final class QueueDelayMonitor {
  private static final long INTERVAL_NS = 100_000_000;
  private static final int MIN_SAMPLE_COUNT = 3;
  private static final long CONGESTION_DELAY_NS = 20_000_000;
  private static final long OVERLOAD_DELAY_NS = 500_000_000;

  private long lastTickNs;
  private long intervalStartNs;
  private int sampleCount;
  private long minDelayNs = Long.MAX_VALUE;
  private long standingDelayNs;

  public QueueDelayMonitor(long nowNs) {
    this.lastTickNs = nowNs;
    this.intervalStartNs = nowNs;
  }

  /** Returns whether entry services should admit fewer requests. */
  public boolean isCongested() {
    return standingDelayNs > CONGESTION_DELAY_NS;
  }

  /** Returns whether to shed even calls from other services, for which work was already spent. */
  boolean isOverloaded() {
    return standingDelayNs > OVERLOAD_DELAY_NS;
  }

  long getStandingDelayNs() {
    return standingDelayNs;
  }

  /**
   * Takes a sample. Call it with {@link Manager#tick}.
   *
   * @param otherDelayNs the current delay of any queue besides the event loop's
   */
  public void tick(long nowNs, long otherDelayNs) {
    long delayNs = Math.max(nowNs - lastTickNs - Manager.TICK_INTERVAL_NS, otherDelayNs);
    lastTickNs = nowNs;
    minDelayNs = Math.min(minDelayNs, delayNs);
    standingDelayNs = Math.min(standingDelayNs, delayNs);
    if (++sampleCount >= MIN_SAMPLE_COUNT && nowNs - intervalStartNs >= INTERVAL_NS) {
      standingDelayNs = minDelayNs;
      minDelayNs = Long.MAX_VALUE;
      sampleCount = 0;
      intervalStartNs = nowNs;
    }
  }
}
