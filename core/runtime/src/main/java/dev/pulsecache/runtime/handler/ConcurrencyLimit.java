package dev.pulsecache.runtime.handler;

import dev.pulsecache.protocol.Outcome;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.runtime.call.Failures;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/**
 * The adaptive limit on the client requests that one entry endpoint has in progress. Event loop
 * only. See journal/overload.md.
 *
 * <p>A request is <i>delayed</i> if it has met a standing queue at any depth, and also takes much
 * longer than the endpoint's requests do otherwise. Latency alone is therefore not overload. The
 * limit falls while many requests are delayed, and is otherwise out of reach. Delays from one host
 * do not count unless nearly every request meets a queue; that host sheds its own calls.
 */
final class ConcurrencyLimit {
  static final long INTERVAL_NS = 100_000_000;

  private static final double UNLIMITED = Integer.MAX_VALUE;
  private static final double MIN_LIMIT = 2;
  private static final long MAX_EXTRA_LATENCY_NS = 30_000_000;
  private static final double MAX_DELAYED_SHARE = 0.1;
  private static final double MIN_QUEUED_SHARE_OF_SINGLE_SOURCE = 0.75;
  private static final int BASELINE_SMOOTHING_DIVISOR = 32;

  /** The limit is removed after this many intervals in which no request has met a queue. */
  private static final int RECOVERY_INTERVAL_COUNT = 10;

  /** From this many such intervals on, each admits a request, even if slow ones fill the limit. */
  private static final int PROBE_INTERVAL_COUNT = 5;

  private double limit = UNLIMITED;
  private boolean needsProbe;
  private int requestCount;
  private int quietIntervalCount;

  /** Requests admitted before this time say nothing about the present limit. */
  private long lastDecreaseNs = Long.MIN_VALUE;

  /** The mean latency of successful requests that met no queue. */
  private long baselineNs;

  /** Requests that have met a queue, which become delayed by age. */
  private final List<ClientRequest> watchedRequests = new ArrayList<>();

  // The current interval.
  private final Int2IntOpenHashMap delayedCountsBySource = new Int2IntOpenHashMap();
  private int peakRequestCount;
  private int sampleCount;
  private int queuedCount;
  private int delayedCount;

  boolean hasCapacity() {
    return requestCount < limit || needsProbe;
  }

  void addRequest(ClientRequest request, long nowNs) {
    needsProbe = false;
    request.isAdmitted = true;
    request.admittedNs = nowNs;
    peakRequestCount = Math.max(peakRequestCount, ++requestCount);
  }

  void watchRequest(ClientRequest request) {
    quietIntervalCount = 0;
    watchedRequests.add(request);
  }

  void removeRequest(ClientRequest request, Outcome outcome, long nowNs) {
    requestCount--;
    long latencyNs = nowNs - request.admittedNs;
    // A call that was shed is fast, but it has met the longest queue.
    recordSample(request, outcome.status() == Status.OVERLOADED || isSlow(latencyNs));
    if (Failures.isAnswer(outcome.status()) && (!request.hasMetQueue || latencyNs < baselineNs)) {
      baselineNs += (latencyNs - baselineNs) / BASELINE_SMOOTHING_DIVISOR;
    }
  }

  private boolean isSlow(long latencyNs) {
    return latencyNs > 2 * baselineNs + MAX_EXTRA_LATENCY_NS;
  }

  private void recordSample(ClientRequest request, boolean isSlow) {
    if (!request.isSampled && request.admittedNs >= lastDecreaseNs) {
      sampleCount++;
      queuedCount += request.hasMetQueue ? 1 : 0;
      if (request.hasMetQueue && isSlow) {
        delayedCount++;
        delayedCountsBySource.addTo(request.congestionSourceId, 1);
      }
    }
    request.isSampled = true;
  }

  /** Adapts the limit. Call it every {@link #INTERVAL_NS}. */
  void finishInterval(long nowNs) {
    for (ClientRequest request : watchedRequests) {
      if (!request.isSampled && isSlow(nowNs - request.admittedNs)) {
        recordSample(request, true);
      }
    }
    watchedRequests.removeIf(request -> request.isSampled);
    double delayedShare = computeDelayedShare();
    if (delayedShare > MAX_DELAYED_SHARE) {
      limit = Math.max(MIN_LIMIT, Math.min(limit, peakRequestCount) * (0.9 - 0.4 * delayedShare));
      lastDecreaseNs = nowNs;
      quietIntervalCount = 0;
    } else if (quietIntervalCount >= RECOVERY_INTERVAL_COUNT) {
      limit = UNLIMITED;
    } else if (sampleCount > 0 || requestCount < limit + 1) {
      // An interval in which a backlog only drains says nothing about the limit.
      limit = Math.min(UNLIMITED, limit * (queuedCount == 0 ? 1.25 : 1.1));
    }
    quietIntervalCount = Math.min(quietIntervalCount + 1, RECOVERY_INTERVAL_COUNT);
    needsProbe = quietIntervalCount >= PROBE_INTERVAL_COUNT;
    peakRequestCount = requestCount;
    sampleCount = 0;
    queuedCount = 0;
    delayedCount = 0;
    delayedCountsBySource.clear();
  }

  private double computeDelayedShare() {
    if (delayedCount == 0) {
      return 0;
    }
    int ignoredCount =
        queuedCount >= sampleCount * MIN_QUEUED_SHARE_OF_SINGLE_SOURCE
            ? 0
            : delayedCountsBySource.values().intStream().max().orElseThrow();
    return (double) (delayedCount - ignoredCount) / sampleCount;
  }
}
