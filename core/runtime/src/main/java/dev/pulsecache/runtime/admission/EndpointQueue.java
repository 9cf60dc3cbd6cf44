package dev.pulsecache.runtime.admission;

import dev.pulsecache.protocol.Clock;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.runtime.admission.AdmissionController.Request;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Gives the slots of a {@link ConcurrencyLimit} to the requests of one endpoint and criticality.
 * Event loop only, unless a method says otherwise.
 *
 * <p>Requests above the limit wait. None is refused until the queue is full or one has waited for
 * half of its timeout, unless the {@link QueuePolicy} is shedding.
 */
public final class EndpointQueue {
  private static final int MAX_WAITING_COUNT = 8192;

  // A queue that grows this many times as fast as requests have recently started has a fixed
  // capacity. A rise of the latency cannot cause that, only a rise of the arrival rate.
  private static final double STEEP_SURGE_RATIO = 1.5;
  private static final int STEEP_SURGE_QUEUE_CAPACITY = 1024;

  /** A client that only half-closes looks like one that has left, so it is served in a burst. */
  private static final long MIN_ABANDONED_WAIT_NS = 250_000_000;

  /** Arrivals are random, so even an endpoint with few slots needs a queue of this length. */
  private static final int MIN_QUEUE_CAPACITY = 4;

  /** However low the limit is, a request is admitted this long after the previous one. */
  private static final double MAX_IDLE_NS = 1e9;

  /** Raises the minimum of new JVMs, from which a low limit would only take their batching. */
  private static final int WARM_UP_LIMIT_FACTOR = 64;

  /** With so few requests running in the cluster, an endpoint's first latency is its usual one. */
  private static final int MAX_HARMLESS_CLUSTER_COUNT = 256;

  /** A longer delay shows that the slow hosts do not keep up. */
  private static final double MAX_MINORITY_DELAY_NS = 400e6;

  private record WaitingRequest(Request request, long arrivalNs, long timeoutNs) {}

  final ConcurrencyLimit limit = new ConcurrencyLimit();
  final Clock clock;

  /** The endpoint's claim to slots, relative to one of normal criticality. */
  final double weight;

  private final AdmissionController controller;
  private final LatencyTarget target = new LatencyTarget();
  private final QueuePolicy policy;
  private final HandlerQueueDetector handlerQueue = new HandlerQueueDetector();
  private final Deque<WaitingRequest> requests = new ArrayDeque<>();

  /** The waiting requests, and those on their way to the event loop. */
  private final AtomicInteger pendingCount = new AtomicInteger();

  private volatile int maxPendingCount = MAX_WAITING_COUNT;

  /** Whether a request has been refused since the last tick. */
  private volatile boolean hasRefused;

  private int slotCount;

  /** Includes the requests that have outlasted their slots. */
  private int runningCount;

  private long lastReleaseNs;
  private long lastSlotDurationNs;
  private boolean isServing;

  EndpointQueue(AdmissionController controller, double weight) {
    this.controller = controller;
    this.clock = controller.clock;
    this.policy = new QueuePolicy(clock.getMonotonicNs());
    this.weight = weight;
  }

  /**
   * Returns whether a new request would wait in vain, and must be refused without the event loop.
   * Thread-safe.
   */
  public boolean checkFull() {
    boolean isFull = pendingCount.get() >= maxPendingCount;
    if (isFull) {
      controller.wideCongestion.recordArrival();
      if (!hasRefused) {
        hasRefused = true;
      }
    }
    return isFull;
  }

  /** Counts a request for which {@link #admitRequest} will be called. Thread-safe. */
  public void announceRequest() {
    controller.wideCongestion.recordArrival();
    pendingCount.incrementAndGet();
  }

  /** Starts or refuses an announced request, now or before {@code timeoutNs} has passed. */
  public void admitRequest(Request request, long arrivalNs, long timeoutNs) {
    if (requests.size() < MAX_WAITING_COUNT) {
      requests.addLast(new WaitingRequest(request, arrivalNs, timeoutNs));
      limit.recordDemand(slotCount + requests.size());
      serveRequests(clock.getMonotonicNs());
    } else {
      hasRefused = true;
      pendingCount.decrementAndGet();
      request.refuseWork();
    }
  }

  boolean isShedding() {
    return policy.isShedding();
  }

  int getPendingCount() {
    return pendingCount.get();
  }

  /** Returns whether every request counts as reported, and holds its slot until it ends. */
  boolean hasHandlerQueue(long nowNs) {
    return handlerQueue.isDetected(nowNs);
  }

  void recordOutcome(Status status, long latencyNs, boolean isReported, long nowNs) {
    runningCount--;
    if (status == Status.OK) {
      handlerQueue.recordSuccess(latencyNs);
      target.recordSuccess((double) latencyNs, isReported, mayCauseQueue());
    } else if (status == Status.OUTCOME_UNKNOWN
        && !isReported
        && handlerQueue.recordTimeout(latencyNs, nowNs)) {
      policy.endWarmUp();
      limit.dropToMinimum();
    }
  }

  /** Returns whether the endpoint's requests in the whole cluster are enough to overload it. */
  private boolean mayCauseQueue() {
    return (runningCount + 1L) * controller.getInstanceCount() > MAX_HARMLESS_CLUSTER_COUNT;
  }

  WideCongestionDetector getWideCongestion() {
    return controller.wideCongestion;
  }

  void recordFault(long nowNs) {
    policy.recordFault(nowNs);
  }

  /** Only a recovery releases a backlog, so no request is overdue at other times. */
  boolean isOverdue(long ageNs, long nowNs) {
    return policy.isRecovering(nowNs) && (double) ageNs > getTargetNs(nowNs);
  }

  /** Returns whether a few slow hosts that keep up, or a late lease, may explain {@code ageNs}. */
  boolean toleratesSlowMinority(long ageNs, long nowNs) {
    return !controller.wideCongestion.isDetected(nowNs)
        && (double) ageNs <= getTargetNs(nowNs) + MAX_MINORITY_DELAY_NS;
  }

  private double getTargetNs(long nowNs) {
    return target.getValueNs(policy.isRecovering(nowNs));
  }

  void releaseSlot(long ageNs, boolean isReported, boolean isFinished, long nowNs) {
    limit.recordSample((double) ageNs / getTargetNs(nowNs), isReported, isFinished, slotCount--);
    lastReleaseNs = nowNs;
    lastSlotDurationNs = ageNs;
  }

  void serveRequests(long nowNs) {
    // A request that finishes as it starts would otherwise recurse through the whole queue.
    if (isServing) {
      return;
    }
    isServing = true;
    try {
      while (!requests.isEmpty() && hasFreeSlot(nowNs)) {
        WaitingRequest next =
            policy.isNewestFirst() ? requests.removeLast() : requests.removeFirst();
        if (isAbandoned(next, nowNs)) {
          refuseRequest(next);
        } else {
          pendingCount.decrementAndGet();
          slotCount++;
          runningCount++;
          limit.recordStart();
          next.request.startWork(controller.createPermit(this, nowNs));
        }
      }
    } finally {
      isServing = false;
    }
  }

  /** A limit below 1 is the share of the time for which the only slot is in use. */
  private boolean hasFreeSlot(long nowNs) {
    double value = limit.getValue();
    if (value < 1) {
      double idleNs = Math.min(MAX_IDLE_NS, (double) lastSlotDurationNs * (1 / value - 1));
      return slotCount == 0 && (double) (nowNs - lastReleaseNs) >= idleNs;
    }
    return slotCount < value;
  }

  private static boolean isAbandoned(WaitingRequest waiting, long nowNs) {
    return nowNs - waiting.arrivalNs > MIN_ABANDONED_WAIT_NS && waiting.request.isAbandoned();
  }

  private void refuseRequest(WaitingRequest waiting) {
    pendingCount.decrementAndGet();
    waiting.request.refuseWork();
  }

  void refuseWaitingRequests() {
    while (!requests.isEmpty()) {
      refuseRequest(requests.removeFirst());
    }
  }

  void tick(double minLimit, double reservedLimit, long elapsedNs, long nowNs) {
    int demandCount = slotCount + requests.size();
    boolean isWarmingUp = policy.checkWarmingUp(controller.isCompilerBusy, nowNs);
    double warmUpLimit = isWarmingUp ? WARM_UP_LIMIT_FACTOR * minLimit : 0;
    limit.tick(minLimit, Math.max(reservedLimit, warmUpLimit), demandCount, elapsedNs);
    boolean isCongested = limit.isCongested();
    target.tick(isCongested, limit.isAtMinimum() && runningCount <= Math.ceil(minLimit));
    handlerQueue.tick(isCongested, target.isUnreachable(), nowNs);
    policy.tick(
        requests.isEmpty() ? 0 : nowNs - requests.getFirst().arrivalNs,
        demandCount,
        (long) requests.size() * controller.getInstanceCount(),
        isCongested,
        hasRefused,
        nowNs);
    hasRefused = false;
    // The slots turn over about once per short wait.
    maxPendingCount =
        policy.isShedding() ? MIN_QUEUE_CAPACITY + (int) limit.getValue() : MAX_WAITING_COUNT;
    refuseOverdueRequests(nowNs);
    serveRequests(nowNs);
  }

  /** A shard's outage holds every slot, and a request may wait as long here as it would for it. */
  private long getMaxWaitNs(WaitingRequest waiting) {
    if (policy.isShedding()) {
      return QueuePolicy.SHORT_WAIT_NS;
    }
    return waiting.arrivalNs <= controller.lastShardOutageNs
        ? waiting.timeoutNs / 5 * 4
        : waiting.timeoutNs / 2;
  }

  /**
   * Each waiting request holds a connection of the load balancer. Once it has none left, critical
   * requests wait in front of it with all others.
   */
  private boolean exceedsSurgeCapacity(long longestWaitNs) {
    return policy.isNewestFirst()
        && requests.size() > STEEP_SURGE_QUEUE_CAPACITY
        && requests.size() > STEEP_SURGE_RATIO * limit.estimatePeakStartCount(longestWaitNs);
  }

  private void refuseOverdueRequests(long nowNs) {
    while (!requests.isEmpty()) {
      WaitingRequest oldest = requests.getFirst();
      long waitNs = nowNs - oldest.arrivalNs;
      if (waitNs > getMaxWaitNs(oldest) || exceedsSurgeCapacity(waitNs)) {
        hasRefused = true;
      } else if (!isAbandoned(oldest, nowNs)) {
        return;
      }
      refuseRequest(requests.removeFirst());
    }
  }
}
