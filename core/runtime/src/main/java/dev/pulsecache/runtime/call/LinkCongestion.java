package dev.pulsecache.runtime.call;

import dev.pulsecache.protocol.Clock;

/**
 * Detects queueing between two processes, which neither one's event loop can observe. A link is
 * congested while its pings take much longer than its fastest request did, and keep getting slower.
 * A round trip that is long but steady is latency, which refusing requests would not shorten. Event
 * loop only.
 */
final class LinkCongestion {
  private static final long QUEUEING_LIMIT_NS = 100_000_000;

  /** A pause, a new route or jitter rarely lengthens this many pings in a row. */
  private static final int MIN_GROWTH_COUNT = 3;

  private static final long MIN_GROWTH_NS = 25_000_000;

  private static final long NO_REQUEST = -1;

  private long minRoundTripNs = Long.MAX_VALUE;
  private long timedRequestId = NO_REQUEST;
  private long timedRequestSentNs;
  private long lastPingNs;
  private int growthCount;

  boolean isCongested() {
    return growthCount >= MIN_GROWTH_COUNT;
  }

  boolean needsPing() {
    return growthCount > 0;
  }

  /** Times one request at a time. */
  void recordRequest(long requestId, Clock clock) {
    if (timedRequestId == NO_REQUEST) {
      timedRequestId = requestId;
      timedRequestSentNs = clock.getMonotonicNs();
    }
  }

  void recordResponse(long requestId, Clock clock) {
    if (requestId == timedRequestId) {
      timedRequestId = NO_REQUEST;
      minRoundTripNs = Math.min(minRoundTripNs, clock.getMonotonicNs() - timedRequestSentNs);
    }
  }

  void recordPing(long roundTripNs) {
    minRoundTripNs = Math.min(minRoundTripNs, roundTripNs);
    boolean isGrowing =
        roundTripNs - minRoundTripNs > QUEUEING_LIMIT_NS
            && roundTripNs - lastPingNs >= MIN_GROWTH_NS;
    growthCount = isGrowing ? growthCount + 1 : 0;
    lastPingNs = roundTripNs;
  }
}
