package dev.pulsecache.protocol.manager;

import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.policy.FailureDomain;
import dev.pulsecache.protocol.table.RecordTable;
import org.jspecify.annotations.Nullable;

/**
 * R9, R21: pings one holder for its {@link FailureDomain}, so that writes do not keep waiting for
 * it.
 *
 * <p>A late acknowledgement may be the fault of any process above the holder, so it only causes a
 * ping, which the holder answers itself. A healthy link is pinged only for comparison, or when
 * another peer has failed.
 */
final class HolderMonitor {
  private static final long PING_TIMEOUT_NS = 2 * FailureDomain.SLOW_ROUND_TRIP_NS;
  private static final int MAX_RESULTS_PER_GRANT = 8;
  private static final long NO_GRANT = -1;

  final FailureDomain domain;

  private final GrantorLink link;

  /** Null until the holder has named its zone. */
  private @Nullable FailureDomain zone;

  private long watchedGrantId = NO_GRANT;
  private long watchStartNs;
  private boolean isPingOutstanding;
  private long pingSentNs = Long.MIN_VALUE;
  private boolean hasCallers;
  private boolean isInOtherZone;
  private boolean isOutlier;
  private boolean wasZoneImpaired;

  HolderMonitor(GrantorLink link) {
    this.link = link;
    this.domain =
        new FailureDomain(
            FailureDomain.Kind.HOLDER, () -> pingIfDue(link.manager.clock.getMonotonicNs()));
    domain.setSiblings(link.manager.grantor.holderDomains);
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

  /**
   * Returns whether frames do not seem to reach the holder, although its own may still arrive, or
   * its whole zone is slow.
   */
  boolean isUnreachable(long nowNs) {
    return isZoneImpaired()
        || (isPingOutstanding && nowNs - pingSentNs > 2 * link.manager.settings.linkTimeoutNs());
  }

  private boolean isZoneImpaired() {
    return zone != null && zone.isImpaired();
  }

  void setZone(String zoneName) {
    zone = link.manager.grantor.holderZones.getDomain(zoneName);
    isInOtherZone = link.manager.isOtherZone(zoneName);
  }

  /** Returns whether a ping to this holder could clear the suspicion of {@code holderZone}. */
  boolean canRepresent(FailureDomain holderZone, long nowNs) {
    return holderZone.equals(zone)
        && !link.isClosed
        && !isPingOutstanding
        && !domain.isSuspect(nowNs);
  }

  /** Records an overdue ping or a lost link. A failed zone keeps a second from being impaired. */
  void recordZoneDelay(long nowNs) {
    if (zone != null) {
      zone.recordDelay(link, nowNs, nowNs);
    }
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

  void handlePong(Frame.HolderPong pong, long nowNs) {
    isPingOutstanding = false;
    hasCallers = pong.hasCallers();
    domain.recordRoundTrip(link, nowNs - pingSentNs, nowNs);
    isOutlier &= domain.isImpaired();
    if (zone != null) {
      zone.recordRoundTrip(link, nowNs - pingSentNs, nowNs);
    }
    // A long round trip may be that of a stall. A ping at the next tick could meet another, and a
    // series of stalls would then cost a fast holder its grants.
    if (domain.isSuspect(nowNs)
        && !domain.isImpaired()
        && nowNs - pingSentNs >= link.manager.settings.leaseIntervalNs()) {
      sendPing(nowNs);
    }
  }

  void tick(long nowNs) {
    if (link.manager.grantor.grants.find(watchedGrantId, link.id) == RecordTable.NONE) {
      watchedGrantId = NO_GRANT;
    }
    if (link.isLeased()) {
      updateOutlier(nowNs);
    }
    // Only a frame from the holder ends its silence, and another holder may have cleared the zone.
    if (wasZoneImpaired && !isZoneImpaired() && link.isSilent() && !isPingOutstanding) {
      sendPing(nowNs);
    }
    wasZoneImpaired = isZoneImpaired();
    boolean isAckLate =
        watchedGrantId != NO_GRANT && nowNs - watchStartNs >= FailureDomain.SLOW_ROUND_TRIP_NS;
    if (isAckLate || domain.isSuspect(nowNs) || isZoneImpaired()) {
      pingIfDue(nowNs);
    }
    if (link.isLeased() && isPingOverdue(nowNs)) {
      link.manager.grantor.checkHolders(nowNs);
      recordZoneDelay(nowNs);
    }
  }

  /** A holder in another zone than this instance has instances of its own zone to call. */
  private boolean needsGrants() {
    return hasCallers && !isInOtherZone;
  }

  private void updateOutlier(long nowNs) {
    boolean wasOutlier = isOutlier;
    isOutlier = (domain.tryImpair(nowNs) || domain.isImpaired()) && !needsGrants();
    if (isOutlier && !wasOutlier && link.grantCount > 0) {
      link.manager.grantor.invalidateGrants(link);
    }
  }

  void pingIfDue(long nowNs) {
    if ((link.isLeased() || (isZoneImpaired() && !link.isClosed))
        && !isPingOutstanding
        && nowNs >= pingSentNs + link.manager.settings.leaseIntervalNs()) {
      sendPing(nowNs);
    }
  }

  void sendPing(long nowNs) {
    isPingOutstanding = true;
    pingSentNs = nowNs;
    link.send(new Frame.Ping());
  }
}
