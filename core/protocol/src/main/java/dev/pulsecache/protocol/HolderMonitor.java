package dev.pulsecache.protocol;

import java.util.Collection;
import java.util.Comparator;

/**
 * R9, R21: measures the round trip to one holder, so that writes do not keep waiting for it.
 *
 * <p>A late acknowledgement may be the fault of any process above the holder, so it only causes a
 * ping, which the holder answers itself. A healthy link is pinged only for comparison, or when
 * another peer has failed.
 */
final class HolderMonitor {
  private static final long SLOW_ROUND_TRIP_NS = 100_000_000;
  private static final long FAST_ROUND_TRIP_NS = SLOW_ROUND_TRIP_NS / 2;
  private static final long PING_TIMEOUT_NS = 2 * SLOW_ROUND_TRIP_NS;
  private static final int MAX_RESULTS_PER_GRANT = 8;
  private static final long NO_GRANT = -1;

  private final GrantorLink link;

  /** A holder is an outlier or unreachable after this time. */
  private final long verdictDelayNs;

  private long watchedGrantId = NO_GRANT;
  private long watchStartNs;
  private boolean isPingOutstanding;
  private long pingSentNs = Long.MIN_VALUE;
  private long lastFastNs = Long.MIN_VALUE;
  private boolean isSlow;
  private long slowStartNs;
  private long lastPongNs;
  private boolean hasCallers;
  private boolean isOutlier;

  HolderMonitor(GrantorLink link) {
    this.link = link;
    this.verdictDelayNs = 2 * link.manager.settings.linkTimeoutNs();
  }

  /**
   * Marks the holders that have stayed slow, if they are a minority and another is fast. If most
   * are slow, the cause is congestion or the grantor, and more misses would make it worse.
   */
  static void updateOutliers(Collection<GrantorLink> links, long nowNs) {
    int slowCount = 0;
    long lastFastNs = Long.MIN_VALUE;
    for (GrantorLink link : links) {
      slowCount += link.monitor.isSlow && link.isLeased() ? 1 : 0;
      lastFastNs = Math.max(lastFastNs, link.monitor.lastFastNs);
    }
    if (slowCount == 0) {
      return;
    }
    for (GrantorLink link : links) {
      long delayNs = link.monitor.verdictDelayNs;
      boolean wasOutlier = link.monitor.isOutlier;
      link.monitor.isOutlier =
          slowCount <= Math.max(1, (links.size() - 1) / 2)
              && nowNs < lastFastNs + delayNs
              && link.monitor.lastPongNs - link.monitor.slowStartNs >= delayNs
              && link.monitor.isSlow
              && !link.monitor.hasCallers;
      if (link.monitor.isOutlier && !wasOutlier && link.grantCount > 0) {
        link.manager.grantor.invalidateGrants(link);
      }
    }
    links.stream()
        .map(link -> link.monitor)
        .filter(monitor -> !monitor.isSlow && monitor.canPing(nowNs))
        .min(Comparator.comparingLong(monitor -> monitor.pingSentNs))
        .ifPresent(monitor -> monitor.sendPing(nowNs));
  }

  /**
   * Returns whether callers rely on the results of a holder, so that it must keep its grants:
   * without them it would prevent the saves of all those callers. They migrate away from a slow
   * holder if its service has another instance.
   */
  static boolean hasDependentCallers(Grantor grantor) {
    return grantor.grants.getRecordCount()
        > grantor.results.getRecordCount() / MAX_RESULTS_PER_GRANT;
  }

  /** Returns whether the holder gets no grants. */
  boolean isOutlier() {
    return isOutlier;
  }

  /** Returns whether frames do not seem to reach the holder, although its own may still arrive. */
  boolean isUnreachable(long nowNs) {
    return isPingOutstanding && nowNs - pingSentNs > verdictDelayNs;
  }

  /** R9: returns whether the holder gets no renewal until it has answered. */
  boolean isPingOverdue(long nowNs) {
    return isPingOutstanding && nowNs - pingSentNs >= PING_TIMEOUT_NS;
  }

  /** Times the answer to an invalidation or a probe, unless another is being timed. */
  void watchGrant(long grantId) {
    if (watchedGrantId == NO_GRANT) {
      watchedGrantId = grantId;
      watchStartNs = link.manager.clock.getMonotonicNs();
    }
  }

  void handleKeep(long grantId) {
    if (grantId == watchedGrantId) {
      watchedGrantId = NO_GRANT;
    }
  }

  /** A link without a lease is not pinged, so its last answer would count indefinitely. */
  void clearSlowness() {
    isSlow = false;
    isOutlier = false;
  }

  void handlePong(Frame.HolderPong pong, long nowNs) {
    isPingOutstanding = false;
    if (nowNs - pingSentNs < FAST_ROUND_TRIP_NS) {
      lastFastNs = nowNs;
    }
    if (!isSlow || nowNs - pingSentNs > verdictDelayNs / 2) {
      slowStartNs = nowNs; // One long pause does not show that the holder stays slow.
    }
    lastPongNs = nowNs;
    isSlow = nowNs - pingSentNs >= SLOW_ROUND_TRIP_NS;
    hasCallers = pong.hasCallers();
    isOutlier &= isSlow;
  }

  void tick(long nowNs) {
    if (link.manager.grantor.grants.find(watchedGrantId, link.id) == RecordTable.NONE) {
      watchedGrantId = NO_GRANT;
    }
    boolean isAckLate = watchedGrantId != NO_GRANT && nowNs - watchStartNs >= SLOW_ROUND_TRIP_NS;
    if (isAckLate || isSlow) {
      pingIfDue(nowNs);
    }
    if (link.isLeased() && isPingOverdue(nowNs)) {
      link.manager.grantor.checkHolders(nowNs);
    }
  }

  void pingIfDue(long nowNs) {
    if (canPing(nowNs)) {
      sendPing(nowNs);
    }
  }

  private boolean canPing(long nowNs) {
    return link.isLeased()
        && !isPingOutstanding
        && nowNs >= pingSentNs + link.manager.settings.leaseIntervalNs();
  }

  private void sendPing(long nowNs) {
    isPingOutstanding = true;
    pingSentNs = nowNs;
    link.send(new Frame.Ping());
  }
}
