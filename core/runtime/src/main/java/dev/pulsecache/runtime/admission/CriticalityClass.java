package dev.pulsecache.runtime.admission;

import dev.pulsecache.api.Criticality;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The endpoints of one criticality. They share one {@link Limiter}, because each alone has too few
 * requests to measure the cluster. An endpoint that is delayed while the others are timely has a
 * bottleneck of its own, so it is <i>isolated</i> in another limiter until that changes. Event loop
 * only, unless a method says otherwise.
 */
final class CriticalityClass {
  // An endpoint is isolated if its delayed share is above the first, and the others' below the
  // second.
  private static final double MIN_ISOLATED_DELAYED_SHARE = 0.8;
  private static final double MAX_SHARED_DELAYED_SHARE = 0.2;

  final Limiter sharedLimiter;

  private final Map<String, EndpointQueue> queues = new ConcurrentHashMap<>();
  private final List<Limiter> isolatedLimiters = new ArrayList<>();

  CriticalityClass(AdmissionController controller, Criticality criticality) {
    this.sharedLimiter = new Limiter(controller, Tolerance.of(criticality));
  }

  /** Thread-safe. */
  EndpointQueue getQueue(String endpointName) {
    EndpointQueue queue = queues.get(endpointName);
    return queue != null
        ? queue
        : queues.computeIfAbsent(endpointName, _ -> new EndpointQueue(sharedLimiter));
  }

  int countWaitingRequests() {
    return queues.values().stream().mapToInt(EndpointQueue::getPendingCount).sum();
  }

  void tick(long nowNs) {
    sharedLimiter.tick(nowNs);
    isolatedLimiters.forEach(limiter -> limiter.tick(nowNs));
  }

  void finishInterval(double minLimit, long nowNs) {
    sharedLimiter.finishInterval(minLimit, nowNs);
    isolatedLimiters.forEach(limiter -> limiter.finishInterval(minLimit / 2, nowNs));
    queues.values().forEach(queue -> queue.finishInterval(nowNs));
  }

  /**
   * In a general overload, the slowest endpoint is delayed first, but has no bottleneck of its own.
   */
  void updateIsolation(boolean isLowerClassCongested, long nowNs) {
    boolean isOverloadGeneral = isLowerClassCongested || sharedLimiter.isShedding();
    isolatedLimiters.removeIf(
        limiter -> {
          boolean isObsolete = isOverloadGeneral || !limiter.hasRecentDelays(nowNs);
          if (isObsolete) {
            sharedLimiter.takeQueues(limiter);
          }
          return isObsolete;
        });
    if (!isOverloadGeneral) {
      isolateDelayedQueues(nowNs);
    }
  }

  private void isolateDelayedQueues(long nowNs) {
    double delayedCount = 0;
    double sampleCount = 0;
    for (EndpointQueue queue : sharedLimiter.queues) {
      delayedCount += queue.recentDelayedCount;
      sampleCount += queue.recentSampleCount;
    }
    for (EndpointQueue queue : List.copyOf(sharedLimiter.queues)) {
      // The addend keeps a single delayed request from isolating its endpoint.
      if (queue.recentDelayedCount > MIN_ISOLATED_DELAYED_SHARE * (queue.recentSampleCount + 1)
          && delayedCount - queue.recentDelayedCount + MAX_SHARED_DELAYED_SHARE
              < MAX_SHARED_DELAYED_SHARE * (sampleCount - queue.recentSampleCount)) {
        isolatedLimiters.add(sharedLimiter.isolateQueue(queue, nowNs));
      }
    }
  }

  void refuseWaitingRequests() {
    queues.values().forEach(EndpointQueue::refuseWaitingRequests);
  }
}
