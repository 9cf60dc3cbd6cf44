package dev.pulsecache.runtime.admission;

import dev.pulsecache.runtime.admission.EndpointQueue.WaitingRequest;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gives the slots of one {@link ConcurrencyLimit} to the requests of some endpoints. Event loop
 * only.
 *
 * <p>A free slot goes to the endpoint with the least load, so the endpoints that cause most of the
 * work are refused first. The {@link OverloadDetector} decides which of its requests starts, and
 * how long the others may wait.
 */
final class Limiter {
  static final int MAX_WAITING_COUNT = 8192;

  /** The longest wait, while shedding, of an endpoint that has more requests than its share. */
  private static final long SHEDDING_WAIT_NS = 30_000_000;

  /** The same for a lighter endpoint, which gets the next free slots. */
  private static final long LIGHT_SHEDDING_WAIT_NS = 250_000_000;

  /** A client that only half-closes looks like one that has left, so it is served in a burst. */
  private static final long MIN_ABANDONED_WAIT_NS = 250_000_000;

  /** Arrivals are random, so even an endpoint with few slots needs a queue of this length. */
  private static final int MIN_QUEUE_CAPACITY = 4;

  /** However low the limit is, a request is admitted this long after the previous one. */
  private static final double MAX_IDLE_NS = 1e9;

  /** A delay counts as evidence of overload for this long. */
  private static final long EVIDENCE_NS = 2_000_000_000L;

  /** No process measures its wait for a core, so each report also explains unreported delays. */
  private static final int DELAYS_PER_REPORT = 7;

  private static final int MAX_EXPLAINED_COUNT = 256;

  final List<EndpointQueue> queues = new ArrayList<>();
  final ConcurrencyLimit limit;
  final DelayThreshold delayThreshold;

  private final AdmissionController controller;
  private final Tolerance tolerance;
  private final OverloadDetector overload = new OverloadDetector();
  private int slotCount;
  private int waitingCount;
  private long lastReleaseNs;
  private long lastSlotDurationNs;
  private long evidenceEndNs = Long.MIN_VALUE;
  private int explainedCount;
  private boolean isServing;

  Limiter(AdmissionController controller, Tolerance tolerance) {
    this.controller = controller;
    this.tolerance = tolerance;
    this.limit = new ConcurrencyLimit(tolerance.delayedShare());
    this.delayThreshold = new DelayThreshold(tolerance.delayFactor());
  }

  double getLimit() {
    return limit.getValue();
  }

  int getSlotCount() {
    return slotCount;
  }

  int getDemandCount() {
    return slotCount + waitingCount;
  }

  boolean isShedding() {
    return overload.isShedding();
  }

  /** Returns whether delays have recently lowered the limit, or requests are being refused. */
  boolean hasRecentDelays(long nowNs) {
    return nowNs < evidenceEndNs || isShedding();
  }

  void recordReport() {
    explainedCount = Math.min(MAX_EXPLAINED_COUNT, explainedCount + DELAYS_PER_REPORT);
  }

  /** Returns whether a late request counts as delayed although no process has reported it. */
  boolean tryExplainUnreportedDelay() {
    if (!isShedding() || explainedCount == 0) {
      return false;
    }
    explainedCount--;
    return true;
  }

  /** Returns how many requests may wait for an endpoint that started {@code intervalStartCount}. */
  int computeQueueCapacity(int intervalStartCount) {
    return MIN_QUEUE_CAPACITY
        + (int)
            (intervalStartCount
                * SHEDDING_WAIT_NS
                * tolerance.delayFactor()
                / ConcurrencyLimit.INTERVAL_NS);
  }

  /** Moves {@code queue} to a new limiter. */
  Limiter isolateQueue(EndpointQueue queue, long nowNs) {
    var isolated = new Limiter(controller, tolerance);
    isolated.evidenceEndNs = nowNs + EVIDENCE_NS;
    isolated.takeQueue(queue);
    return isolated;
  }

  void takeQueues(Limiter source) {
    List.copyOf(source.queues).forEach(this::takeQueue);
  }

  private void takeQueue(EndpointQueue queue) {
    Limiter source = queue.limiter;
    source.queues.remove(queue);
    source.waitingCount -= queue.requests.size();
    source.slotCount -= queue.slotCount;
    queues.add(queue);
    waitingCount += queue.requests.size();
    slotCount += queue.slotCount;
    queue.limiter = this;
  }

  void addRequest(EndpointQueue queue, WaitingRequest request) {
    long nowNs = controller.clock.getMonotonicNs();
    if (waitingCount == 0 && hasFreeSlot(queue, nowNs)) {
      startRequest(queue, request, nowNs);
    } else {
      queue.requests.addLast(request);
      waitingCount++;
      serveQueues(nowNs);
    }
  }

  /** A limit below 1 is the share of the time for which the only slot is in use. */
  private boolean hasFreeSlot(EndpointQueue queue, long nowNs) {
    double value = limit.getValue();
    if (value < 1) {
      double idleNs = Math.min(MAX_IDLE_NS, (double) lastSlotDurationNs * (1 / value - 1));
      return slotCount == 0 && (double) (nowNs - lastReleaseNs) >= idleNs;
    }
    // The slow requests of a heavy endpoint must not block a light one.
    return slotCount < value || (isShedding() && !queue.isExcess && countLightSlots() < value);
  }

  private int countLightSlots() {
    return queues.stream().mapToInt(queue -> queue.isExcess ? 0 : queue.slotCount).sum();
  }

  private void startRequest(EndpointQueue queue, WaitingRequest request, long nowNs) {
    queue.slotCount++;
    limit.recordSlotCount(++slotCount);
    delayThreshold.recordStart(nowNs);
    queue.startRequest(request, controller.createPermit(queue, nowNs));
  }

  void releaseSlot(EndpointQueue queue, long startNs, long nowNs) {
    queue.slotCount--;
    slotCount--;
    lastReleaseNs = nowNs;
    lastSlotDurationNs = nowNs - startNs;
  }

  void serveQueues(long nowNs) {
    // A request that finishes as it starts would otherwise recurse through the whole queue.
    if (isServing) {
      return;
    }
    isServing = true;
    try {
      for (EndpointQueue queue = selectQueue(nowNs); queue != null; queue = selectQueue(nowNs)) {
        WaitingRequest next =
            queue.isExcess || overload.isQueueGrowing(nowNs)
                ? queue.requests.removeLast()
                : queue.requests.removeFirst();
        waitingCount--;
        if (isAbandoned(next, nowNs)) {
          queue.refuseRequest(next);
        } else {
          startRequest(queue, next, nowNs);
        }
      }
    } finally {
      isServing = false;
    }
  }

  private static boolean isAbandoned(WaitingRequest waiting, long nowNs) {
    return nowNs - waiting.arrivalNs() > MIN_ABANDONED_WAIT_NS && waiting.request().isAbandoned();
  }

  /**
   * Returns the waiting endpoint that can start with the least load, and among those the longest
   * wait.
   */
  private @Nullable EndpointQueue selectQueue(long nowNs) {
    EndpointQueue best = null;
    for (int index = 0; waitingCount > 0 && index < queues.size(); index++) {
      EndpointQueue queue = queues.get(index);
      if (!queue.requests.isEmpty()
          && hasFreeSlot(queue, nowNs)
          && (best == null
              || queue.getLoad() < best.getLoad()
              || (queue.getLoad() == best.getLoad()
                  && queue.requests.getFirst().arrivalNs()
                      < best.requests.getFirst().arrivalNs()))) {
        best = queue;
      }
    }
    return best;
  }

  void refuseOldest(EndpointQueue queue) {
    waitingCount--;
    queue.refuseRequest(queue.requests.removeFirst());
  }

  void tick(long nowNs) {
    long longestWaitNs = 0;

    // A refusal may add a queue.
    for (int index = 0; index < queues.size(); index++) {
      EndpointQueue queue = queues.get(index);
      if (queue.pollEarlyRefusal()) {
        overload.recordRefusal(nowNs);
      }
      refuseOverdueRequests(queue, nowNs);
      if (!queue.requests.isEmpty()) {
        longestWaitNs = Math.max(longestWaitNs, nowNs - queue.requests.getFirst().arrivalNs());
      }
    }
    overload.recordQueue(
        longestWaitNs / tolerance.delayFactor(),
        getDemandCount(),
        controller.getInstanceCount(),
        nowNs < evidenceEndNs && !controller.isWarmingUp(),
        nowNs);
    serveQueues(nowNs);
  }

  private void refuseOverdueRequests(EndpointQueue queue, long nowNs) {
    while (!queue.requests.isEmpty()) {
      WaitingRequest oldest = queue.requests.getFirst();
      long waitNs = nowNs - oldest.arrivalNs();
      long sheddingWaitNs =
          tolerance.delayFactor() * (queue.isExcess ? SHEDDING_WAIT_NS : LIGHT_SHEDDING_WAIT_NS);
      if (waitNs > oldest.maxWaitNs() || (isShedding() && waitNs > sheddingWaitNs)) {
        overload.recordRefusal(nowNs);
      } else if (!isAbandoned(oldest, nowNs)) {
        return;
      }
      refuseOldest(queue);
    }
  }

  void finishInterval(double minLimit, long nowNs) {
    double maxLoad = queues.stream().mapToDouble(queue -> queue.recentLoad).max().orElse(0);
    queues.forEach(queue -> queue.isExcess = isShedding() && 2 * queue.recentLoad >= maxLoad);
    limit.setMinimum(minLimit);
    if (limit.finishInterval(slotCount, delayThreshold.pollEligibleCount(nowNs), isShedding())) {
      evidenceEndNs = nowNs + EVIDENCE_NS;
    }
    delayThreshold.updateValue(controller.getNetworkLatencyNs(), controller.isWarmingUp());
  }
}
