package dev.pulsecache.runtime.call;

import dev.pulsecache.protocol.Clock;
import dev.pulsecache.protocol.manager.Outcome;
import it.unimi.dsi.fastutil.HashCommon;
import org.jspecify.annotations.Nullable;

/**
 * The share of its own keys that an instance gets from this caller. It rises with time, and falls
 * while the instance is much slower than others. All callers move keys in the same order, so the
 * instance that takes them becomes warm too. Event loop only. See journal/slow-hosts.md.
 *
 * <p>A new, restarted or resumed instance <i>warms up</i> from a share of 0. It gets copies of the
 * reads whose keys come next, one at a time, and a late copy lowers the share like a slow call. So
 * it has answered in time before a client waits for it. See journal/harmless-return.md.
 */
public final class KeyShare {
  /** The share rises by 1 in this time. */
  private static final double RISE_DURATION_NS = 10e9;

  /** The share falls if calls are slow for more than the inverse of this share of the time. */
  private static final int FALL_RATE_MULTIPLIER = 5;

  /** The excess over 1 absorbs pauses and lost packets, so that they move no key. */
  private static final double MAX_SHARE = 1.5;

  /** Enough calls remain to show when the host has recovered. */
  private static final double MIN_SLOW_SHARE = 0.1;

  /** Below 0, so that a second of timely copies precedes the first call after a late one. */
  private static final double MIN_WARM_UP_SHARE = -0.1;

  /** The share of the keys that are copied, which bounds the extra work of the callees. */
  private static final double COPIED_SHARE = 0.25;

  /** A copy may take this much longer than its original, since it finds a cold cache. */
  private static final long MAX_COPY_EXCESS_NS = 40_000_000;

  /**
   * That excess doubles in each such interval after the first. Otherwise an instance would get no
   * keys for good if its latency varies, or if only calls can fill its cache.
   */
  private static final double EXCESS_DOUBLING_INTERVAL_NS = 15e9;

  private static final int MAX_DOUBLING_COUNT = 8;

  private static final long MAX_SAMPLE_DURATION_NS = 250_000_000;

  /** No process restarts this quickly, so a shorter outage was only that of a link. */
  private static final long MIN_RESTART_NS = 500_000_000;

  private final Clock clock;
  private double share = MAX_SHARE;
  private long updatedNs;
  private @Nullable Long lostNs;
  private boolean isWarmingUp;
  private long warmUpStartNs;
  private long lastOutageEndNs = Long.MIN_VALUE;

  /** When the outstanding copy becomes late, or null. */
  private @Nullable Long copyDeadlineNs;

  KeyShare(Clock clock) {
    this.clock = clock;
    this.updatedNs = clock.getMonotonicNs();
  }

  public boolean isWarmingUp() {
    return isWarmingUp;
  }

  public void beginWarmUp() {
    beginWarmUp(clock.getMonotonicNs());
  }

  private void beginWarmUp(long startNs) {
    share = 0;
    updatedNs = startNs;
    warmUpStartNs = startNs;
    isWarmingUp = true;
  }

  /** Takes the time at which the instance's zone last returned. */
  void recordOutageEnd(long endNs) {
    if (endNs > lastOutageEndNs) {
      lastOutageEndNs = endNs;
      beginWarmUp(Math.max(endNs, updatedNs));
    }
  }

  void recordLinkLost() {
    if (lostNs == null) {
      lostNs = clock.getMonotonicNs();
    }
  }

  void recordLinkRestored() {
    if (lostNs != null && clock.getMonotonicNs() - lostNs >= MIN_RESTART_NS) {
      beginWarmUp();
    }
    lostNs = null;
  }

  /** Takes one call as a sample of the time since the previous one. */
  public void recordCall(boolean isSlow, long nowNs) {
    share = getShare(nowNs);
    isWarmingUp &= share < 1;
    double minShare = isWarmingUp ? MIN_WARM_UP_SHARE : MIN_SLOW_SHARE;
    if (isSlow && share > minShare) {
      double durationNs = (double) Math.min(nowNs - updatedNs, MAX_SAMPLE_DURATION_NS);
      share = Math.max(minShare, share - FALL_RATE_MULTIPLIER * durationNs / RISE_DURATION_NS);
    }
    updatedNs = nowNs;
  }

  /** Returns whether to copy a read that the instance did not get, and starts to time it. */
  boolean tryStartCopy(long routingHash, long originalLatencyNs, long nowNs) {
    if (!isWarmingUp || getRank(routingHash) >= Math.max(0, getShare(nowNs)) + COPIED_SHARE) {
      return false;
    }
    double doublingCount =
        Math.clamp(
            (double) (nowNs - warmUpStartNs) / EXCESS_DOUBLING_INTERVAL_NS - 1,
            0,
            MAX_DOUBLING_COUNT);
    copyDeadlineNs =
        nowNs + originalLatencyNs + (long) (MAX_COPY_EXCESS_NS * Math.pow(2, doublingCount));
    return true;
  }

  /** The first answer of a new JVM can take seconds, in which the share must not rise. */
  void checkOutstandingCopy(long nowNs) {
    if (copyDeadlineNs != null && nowNs > copyDeadlineNs) {
      recordCall(/* isSlow= */ true, nowNs);
    }
  }

  void finishCopy(Outcome outcome) {
    long nowNs = clock.getMonotonicNs();
    boolean isLate = copyDeadlineNs != null && nowNs > copyDeadlineNs;
    copyDeadlineNs = null;
    recordCall(isLate || !Failures.isAnswer(outcome.status()), nowNs);
  }

  private double getShare(long nowNs) {
    return Math.min(MAX_SHARE, share + (double) (nowNs - updatedNs) / RISE_DURATION_NS);
  }

  /** Returns whether the instance should take a call with this routing hash. */
  public boolean containsKey(long routingHash) {
    return share >= 1 || getRank(routingHash) < getShare(clock.getMonotonicNs());
  }

  public boolean containsAllKeys() {
    return getShare(clock.getMonotonicNs()) >= 1;
  }

  /** Returns the least share that contains a key. */
  private static double getRank(long routingHash) {
    return (double) (HashCommon.murmurHash3(~routingHash) >>> 11) * 0x1p-53;
  }
}
