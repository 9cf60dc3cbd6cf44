package dev.pulsecache.runtime.call;

import java.util.List;

/**
 * Decides when a caller ejects a service instance whose transit times stay high (R21). Every write
 * of data beneath that instance's results waits for its round trips, so the caller migrates those
 * entries to the other instances and sends it no calls. Event loop only. See
 * journal/slow-holders.md.
 */
public final class SlowPeerDetector {
  private static final long SLOW_TRANSIT_NS = 100_000_000;
  private static final long FAST_TRANSIT_NS = SLOW_TRANSIT_NS / 2;
  private static final long MIN_SLOW_DURATION_NS = 4_000_000_000L;

  /** Of round trips that do not overlap, so that one pause counts once. */
  private static final int MIN_SLOW_ROUND_TRIP_COUNT = 4;

  /** At most one in so many instances, and at least one, may be slow. More indicate congestion. */
  private static final int MAX_SLOW_SHARE_DIVISOR = 8;

  private List<Peer> servicePeers = List.of();
  private int slowRoundTripCount;
  private long firstSlowNs;
  private long lastSlowNs = Long.MIN_VALUE;
  private long lastFastNs = Long.MIN_VALUE;
  private boolean isEjected;

  /** Sets all instances of the peer's service. A store replica has none, and is never ejected. */
  public void setServicePeers(List<Peer> peers) {
    servicePeers = peers;
  }

  boolean isEjected() {
    return isEjected;
  }

  /** Takes the transit time of a call or a ping. Returns whether it starts an ejection. */
  boolean recordTransit(long transitNs, long nowNs) {
    if (transitNs < FAST_TRANSIT_NS) {
      lastFastNs = nowNs;
      isEjected = false;
    }
    if (isEjected) {
      return false;
    } else if (transitNs < SLOW_TRANSIT_NS) {
      slowRoundTripCount = 0;
    } else if (nowNs - transitNs >= lastSlowNs) {
      lastSlowNs = nowNs;
      if (slowRoundTripCount++ == 0) {
        firstSlowNs = nowNs;
      }
      if (nowNs - firstSlowNs >= MIN_SLOW_DURATION_NS / 2 && areFewPeersSlow(nowNs)) {
        compareWithOtherPeers(nowNs);
      }
    }
    return isEjected;
  }

  private boolean areFewPeersSlow(long nowNs) {
    long slowCount =
        servicePeers.stream()
            .map(Peer::getSlowPeerDetector)
            .filter(
                peer ->
                    peer.isEjected
                        || (peer.slowRoundTripCount > 0
                            && nowNs - peer.lastSlowNs < MIN_SLOW_DURATION_NS))
            .count();
    return slowCount < servicePeers.size()
        && slowCount <= Math.max(1, servicePeers.size() / MAX_SLOW_SHARE_DIVISOR);
  }

  private void compareWithOtherPeers(long nowNs) {
    if (servicePeers.stream()
        .noneMatch(
            peer -> peer.getSlowPeerDetector().lastFastNs > nowNs - MIN_SLOW_DURATION_NS / 2)) {
      // Routing affinity may give this caller no calls to any other instance.
      servicePeers.get(slowRoundTripCount % servicePeers.size()).measureTransit();
    } else {
      isEjected =
          slowRoundTripCount >= MIN_SLOW_ROUND_TRIP_COUNT
              && nowNs - firstSlowNs >= MIN_SLOW_DURATION_NS;
    }
  }
}
