package dev.pulsecache.runtime.call;

import dev.pulsecache.protocol.Clock;

/**
 * Detects queueing between two processes, which neither one's event loop can observe. A link is
 * congested while consecutive pings take much longer than its fastest request did. Event loop only.
 */
final class LinkCongestion {
  private static final long QUEUEING_LIMIT_NS = 100_000_000;

  /** One slow ping can be a collector pause. */
  private static final int MIN_SLOW_PING_COUNT = 2;

  private static final long NO_REQUEST = -1;

  private long minRoundTripNs = Long.MAX_VALUE;
  private long timedRequestId = NO_REQUEST;
  private long timedRequestSentNs;
  private int slowPingCount;

  boolean isCongested() {
    return slowPingCount >= MIN_SLOW_PING_COUNT;
  }

  boolean needsPing() {
    return slowPingCount > 0;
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
    slowPingCount = roundTripNs - minRoundTripNs > QUEUEING_LIMIT_NS ? slowPingCount + 1 : 0;
  }
}
