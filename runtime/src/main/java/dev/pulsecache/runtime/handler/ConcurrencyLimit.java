package dev.pulsecache.runtime.handler;

import dev.pulsecache.protocol.Status;

/**
 * The adaptive limit on the client requests that one entry endpoint has in progress. It falls
 * multiplicatively while the instance or a service behind the endpoint is congested, and is
 * otherwise out of reach. Event loop only.
 */
final class ConcurrencyLimit {
  private static final double MIN_LIMIT = 4;
  private static final double MAX_LIMIT = AdmissionController.MAX_REQUEST_COUNT;
  private static final double DECREASE_FACTOR = 0.75;
  private static final double INCREASE_FACTOR = 1.1;

  private double limit = MAX_LIMIT;
  private int requestCount;
  private int peakRequestCount;
  private boolean isDownstreamOverloaded;

  boolean tryAcquire() {
    if (requestCount >= limit) {
      return false;
    }
    peakRequestCount = Math.max(peakRequestCount, ++requestCount);
    return true;
  }

  void release(Status status) {
    requestCount--;
    isDownstreamOverloaded |= status == Status.OVERLOADED;
  }

  void finishInterval(boolean isCongested) {
    if (!isCongested && !isDownstreamOverloaded) {
      limit = Math.min(MAX_LIMIT, limit * INCREASE_FACTOR);
    } else if (peakRequestCount > 0) {
      limit = Math.max(MIN_LIMIT, Math.min(limit, peakRequestCount) * DECREASE_FACTOR);
    }
    peakRequestCount = requestCount;
    isDownstreamOverloaded = false;
  }
}
