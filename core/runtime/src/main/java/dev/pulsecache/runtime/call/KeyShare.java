package dev.pulsecache.runtime.call;

import dev.pulsecache.protocol.Clock;
import it.unimi.dsi.fastutil.HashCommon;
import org.jspecify.annotations.Nullable;

/**
 * The share of its own keys that an instance gets from this caller. It starts at 0 for a new or
 * restarted instance, so that its cache and compiled code warm up under partial load. It falls
 * while the instance's host is much slower than others. All callers move keys in the same order, so
 * the instance that takes them becomes warm too. Event loop only. See journal/slow-hosts.md.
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

  private static final long MAX_SAMPLE_DURATION_NS = 250_000_000;

  /** No process restarts this quickly, so a shorter outage was only that of a link. */
  private static final long MIN_RESTART_NS = 500_000_000;

  private final Clock clock;
  private double share = MAX_SHARE;
  private long updatedNs;
  private @Nullable Long lostNs;

  KeyShare(Clock clock) {
    this.clock = clock;
    this.updatedNs = clock.getMonotonicNs();
  }

  public void beginWarmUp() {
    share = 0;
    updatedNs = clock.getMonotonicNs();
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
    if (isSlow && share > MIN_SLOW_SHARE) {
      double durationNs = (double) Math.min(nowNs - updatedNs, MAX_SAMPLE_DURATION_NS);
      share =
          Math.max(MIN_SLOW_SHARE, share - FALL_RATE_MULTIPLIER * durationNs / RISE_DURATION_NS);
    }
    updatedNs = nowNs;
  }

  private double getShare(long nowNs) {
    return Math.min(MAX_SHARE, share + (double) (nowNs - updatedNs) / RISE_DURATION_NS);
  }

  /** Returns whether the instance should take a call with this routing hash. */
  public boolean containsKey(long routingHash) {
    return share >= 1
        || (double) (HashCommon.murmurHash3(~routingHash) >>> 11) * 0x1p-53
            < getShare(clock.getMonotonicNs());
  }
}
