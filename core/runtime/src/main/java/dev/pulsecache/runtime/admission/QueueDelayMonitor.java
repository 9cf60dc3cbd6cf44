package dev.pulsecache.runtime.admission;

import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.manager.Manager;

/**
 * Detects overload from queueing time. As in CoDel, the signal is the standing delay: the least
 * delay over an interval, which bursts, collector pauses and handlers that wait do not raise. The
 * event loop's delay is the lateness of its tick. A loop that is timely only between frequent
 * pauses has no standing delay, so the sum of its delays counts too. Event loop only.
 */
public final class QueueDelayMonitor {
  private static final long INTERVAL_NS = 60_000_000;
  private static final int MIN_SAMPLE_COUNT = 3;
  private static final long QUEUEING_DELAY_NS = 10_000_000;

  private static final int MEAN_SMOOTHING_DIVISOR = 8;
  private static final long CONGESTION_DELAY_NS = 20_000_000;

  /** By criticality rank. */
  private static final long[] OVERLOAD_DELAYS_NS = {100_000_000, 400_000_000, 1_200_000_000};

  // Loop delays fill a leaky bucket, which drains at a third of real time.
  private static final int BUCKET_DRAIN_DIVISOR = 3;
  private static final long QUEUEING_BUCKET_NS = 100_000_000;
  private static final long MAX_BUCKET_NS = 150_000_000;

  /** Requests that start this soon after congestion began may be its only cause. */
  private static final long GRACE_PERIOD_NS = 500_000_000;

  /** Shedding shortens the queue at once, so a period of congestion outlasts such gaps. */
  private static final long RECOVERY_PERIOD_NS = 1_000_000_000;

  private final long requestTimeoutNs;
  private long lastTickNs;
  private long intervalStartNs;
  private int sampleCount;
  private long minDelayNs = Long.MAX_VALUE;
  private long standingDelayNs;
  private long meanDelayNs;
  private long bucketNs;
  private long congestionStartNs;
  private long congestionEndNs = Long.MIN_VALUE;

  /** Creates a monitor for a cluster whose client requests start with {@code requestTimeoutNs}. */
  public QueueDelayMonitor(long nowNs, long requestTimeoutNs) {
    this.requestTimeoutNs = requestTimeoutNs;
    this.lastTickNs = nowNs;
    this.intervalStartNs = nowNs;
  }

  /** Returns whether requests are to be reported to their entry services. */
  public boolean isQueueing() {
    return standingDelayNs > QUEUEING_DELAY_NS || bucketNs > QUEUEING_BUCKET_NS;
  }

  /** Returns how long work typically waits while the process {@link #isQueueing}, or else 0. */
  public long getQueueDelayNs() {
    return isQueueing() ? Math.max(standingDelayNs, meanDelayNs) : 0;
  }

  /** Returns the {@link CongestionSource} with which to report requests. */
  public int getSourceId() {
    return isOverloaded(0) ? CongestionSource.OVERLOAD : CongestionSource.QUEUE;
  }

  public boolean isCongested() {
    return standingDelayNs > CONGESTION_DELAY_NS;
  }

  /** Returns whether to shed even calls from other services, for which work was already spent. */
  public boolean isOverloaded(int criticalityRank) {
    return standingDelayNs > OVERLOAD_DELAYS_NS[criticalityRank];
  }

  /**
   * Returns whether the client request behind a call that arrives now started during the present
   * congestion. An older one is never shed, so an idle cluster completes a request of any size.
   */
  public boolean isSheddable(Frame.Request request) {
    long ageNs = Math.max(0, requestTimeoutNs - request.timeoutNs());
    return lastTickNs < congestionEndNs && lastTickNs - ageNs > congestionStartNs + GRACE_PERIOD_NS;
  }

  public long getStandingDelayNs() {
    return standingDelayNs;
  }

  /**
   * Takes a sample. Call it with {@link Manager#tick}.
   *
   * @param otherDelayNs the current delay of any queue besides the event loop's
   */
  public void tick(long nowNs, long otherDelayNs) {
    long delayNs = Math.max(nowNs - lastTickNs - Manager.TICK_INTERVAL_NS, otherDelayNs);
    meanDelayNs += (delayNs - meanDelayNs) / MEAN_SMOOTHING_DIVISOR;
    // The cap keeps one long pause from filling the bucket.
    long elapsedNs = Math.min(nowNs - lastTickNs, QUEUEING_BUCKET_NS);
    long netDelayNs = elapsedNs - Manager.TICK_INTERVAL_NS - elapsedNs / BUCKET_DRAIN_DIVISOR;
    bucketNs = Math.clamp(bucketNs + netDelayNs, 0, MAX_BUCKET_NS);
    // One iteration of an overloaded loop can outlast the recovery period.
    boolean wasCongested = lastTickNs < congestionEndNs;
    lastTickNs = nowNs;
    minDelayNs = Math.min(minDelayNs, delayNs);
    standingDelayNs = Math.min(standingDelayNs, delayNs);
    if (++sampleCount >= MIN_SAMPLE_COUNT && nowNs - intervalStartNs >= INTERVAL_NS) {
      standingDelayNs = minDelayNs;
      minDelayNs = Long.MAX_VALUE;
      sampleCount = 0;
      intervalStartNs = nowNs;
    }
    if (isCongested()) {
      congestionStartNs = wasCongested ? congestionStartNs : nowNs;
      congestionEndNs = nowNs + RECOVERY_PERIOD_NS;
    }
  }
}
