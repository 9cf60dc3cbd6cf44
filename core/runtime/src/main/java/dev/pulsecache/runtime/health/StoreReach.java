package dev.pulsecache.runtime.health;

import dev.pulsecache.protocol.policy.FailureDomain;

/** How a gateway reaches a majority of the shards. */
enum StoreReach {
  FAST,
  /** Neither fast nor slow, which keeps a round trip near one limit from deciding anything. */
  MODERATE,
  SLOW,
  UNREACHABLE;

  static final long UNREACHABLE_ROUND_TRIP_NS = 600_000_000;

  static StoreReach fromRoundTrip(long roundTripNs) {
    if (roundTripNs < FailureDomain.SLOW_ROUND_TRIP_NS) {
      return roundTripNs < FailureDomain.FAST_ROUND_TRIP_NS ? FAST : MODERATE;
    }
    return roundTripNs < UNREACHABLE_ROUND_TRIP_NS ? SLOW : UNREACHABLE;
  }

  boolean isDegraded() {
    return this == SLOW || this == UNREACHABLE;
  }
}
