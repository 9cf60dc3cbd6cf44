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
 * <p>A request is <i>delayed</i> if it has met a queue at any depth, and also takes much longer
 * than the endpoint's requests usually do. The limit falls while queues are widespread and some
 * requests are delayed, and is otherwise out of reach. Latency alone is therefore not overload.
 * Delays from one other host do not count unless nearly every request meets a queue; that host
 * sheds its own calls.
 */
final class ConcurrencyLimit {
  static final long INTERVAL_NS = 100_000_000;

  private static final double UNLIMITED = Integer.MAX_VALUE;
  private static final double MIN_LIMIT = 2;
  private static final double MAX_DELAYED_SHARE = 0.04;
  private static final double MIN_QUEUED_SHARE = 0.25;
  private static final double MIN_QUEUED_SHARE_OF_SINGLE_SOURCE = 0.75;

  /** The limit is removed after this many intervals in which no request has met a queue. */
  private static final int RECOVERY_INTERVAL_COUNT = 10;

  /** From this many such intervals on, each admits a request, even if slow ones fill the limit. */
  private static final int PROBE_INTERVAL_COUNT = 5;

  /** An older request that has met no queue waits for something else, and frees its slot. */
  private static final int RECENT_INTERVAL_COUNT = 3;

  private final LatencyBaseline baseline = new LatencyBaseline();
  private double limit = UNLIMITED;
  private boolean needsProbe;
  private int quietIntervalCount;

  /** Requests admitted before this time say nothing about the present limit. */
  private long lastDecreaseNs = Long.MIN_VALUE;

  private long lastAnswerNs = Long.MIN_VALUE;

  // The requests in progress.
  private final int[] recentCountsByInterval = new int[RECENT_INTERVAL_COUNT];
  private int recentRequestCount;
  private int queuedRequestCount;

  /** Those that have met a queue and are not sampled yet. */
  private final List<ClientRequest> watchedRequests = new ArrayList<>();

  // The current interval.
  private final Int2IntOpenHashMap delayedCountsBySource = new Int2IntOpenHashMap();
  private long intervalNumber;
  private int peakSlotCount;
  private int sampleCount;
  private int queuedSampleCount;
  private int delayedSampleCount;

  boolean hasCapacity() {
    return getSlotCount() < limit || needsProbe;
  }

  int getSlotCount() {
    return Math.max(recentRequestCount, queuedRequestCount);
  }

  private static int getIntervalIndex(long number) {
    return Math.floorMod(number, RECENT_INTERVAL_COUNT);
  }

  void addRequest(ClientRequest request, long nowNs) {
    needsProbe = false;
    request.isAdmitted = true;
    request.admittedNs = nowNs;
    request.intervalNumber = intervalNumber;
    recentCountsByInterval[getIntervalIndex(intervalNumber)]++;
    recentRequestCount++;
    peakSlotCount = Math.max(peakSlotCount, getSlotCount());
  }

  /** Records that {@code request} has met a queue. */
  void watchRequest(ClientRequest request) {
    quietIntervalCount = 0;
    queuedRequestCount++;
    watchedRequests.add(request);
  }

  void removeRequest(ClientRequest request, Outcome outcome, long nowNs) {
    if (intervalNumber - request.intervalNumber < RECENT_INTERVAL_COUNT) {
      recentCountsByInterval[getIntervalIndex(request.intervalNumber)]--;
      recentRequestCount--;
    }
    queuedRequestCount -= request.hasMetQueue ? 1 : 0;
    long latencyNs = nowNs - request.admittedNs;
    if (Failures.isAnswer(outcome.status())) {
      recordSample(request, baseline.isSlow(latencyNs));
      baseline.recordLatency(latencyNs);
      lastAnswerNs = nowNs;
    } else if (outcome.status() == Status.OVERLOADED) {
      recordSample(request, true); // A call that was shed is fast, but has met the longest queue.
    }
    request.isSampled = true;
  }

  private void recordSample(ClientRequest request, boolean isSlow) {
    if (!request.isSampled && request.admittedNs >= lastDecreaseNs) {
      sampleCount++;
      queuedSampleCount += request.hasMetQueue ? 1 : 0;
      if (request.hasMetQueue && isSlow) {
        delayedSampleCount++;
        if (!request.hasMetLocalQueue) {
          delayedCountsBySource.addTo(request.congestionSourceId, 1);
        }
      }
    }
    request.isSampled = true;
  }

  /**
   * Adapts the limit. Call it every {@link #INTERVAL_NS}.
   *
   * @param isLoaded whether the instance's own load may be the cause of present latencies
   */
  void finishInterval(long nowNs, boolean isLoaded) {
    // While other requests are answered, one that stalls probably awaits a failed dependency.
    boolean isEndpointStalled = nowNs > lastAnswerNs + PROBE_INTERVAL_COUNT * INTERVAL_NS;
    for (ClientRequest request : watchedRequests) {
      if (isEndpointStalled && baseline.isSlow(nowNs - request.admittedNs)) {
        recordSample(request, true);
      }
    }
    watchedRequests.removeIf(request -> request.isSampled);
    adaptLimit(nowNs);
    baseline.finishInterval(
        isLoaded && nowNs < lastDecreaseNs + RECOVERY_INTERVAL_COUNT * INTERVAL_NS);
    quietIntervalCount = Math.min(quietIntervalCount + 1, RECOVERY_INTERVAL_COUNT);
    needsProbe = quietIntervalCount >= PROBE_INTERVAL_COUNT;
    int index = getIntervalIndex(++intervalNumber);
    recentRequestCount -= recentCountsByInterval[index];
    recentCountsByInterval[index] = 0;
    peakSlotCount = getSlotCount();
    sampleCount = 0;
    queuedSampleCount = 0;
    delayedSampleCount = 0;
    delayedCountsBySource.clear();
  }

  private void adaptLimit(long nowNs) {
    double delayedShare = computeDelayedShare();
    if (delayedShare > MAX_DELAYED_SHARE) {
      limit = Math.max(MIN_LIMIT, Math.min(limit, peakSlotCount) * (0.9 - 0.4 * delayedShare));
      lastDecreaseNs = nowNs;
      quietIntervalCount = 0;
    } else if (quietIntervalCount >= RECOVERY_INTERVAL_COUNT) {
      limit = UNLIMITED;
    } else if (sampleCount > 0 || getSlotCount() < limit + 1) {
      // An interval in which a backlog only drains says nothing about the limit.
      boolean isQueueing = queuedSampleCount > sampleCount * MIN_QUEUED_SHARE;
      limit = Math.min(UNLIMITED, limit * (isQueueing ? 1.1 : 1.25));
    }
  }

  private double computeDelayedShare() {
    if (delayedSampleCount == 0 || queuedSampleCount < sampleCount * MIN_QUEUED_SHARE) {
      return 0;
    }
    int ignoredCount =
        queuedSampleCount >= sampleCount * MIN_QUEUED_SHARE_OF_SINGLE_SOURCE
            ? 0
            : delayedCountsBySource.values().intStream().max().orElse(0);
    return (double) (delayedSampleCount - ignoredCount) / sampleCount;
  }
}
