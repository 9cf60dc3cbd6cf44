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
 * <p>Requests above the limit wait, and none is refused until one has waited for half of its
 * timeout or the queue is full. If the endpoint is congested then, <i>shedding</i> starts, and
 * refuses the excess at once.
 *
 * <p>Requests start in arrival order, which absorbs the longest burst. The exception is a surge, in
 * which congestion makes the queue grow although nothing has stalled. Then the newest starts first:
 * if the surge ends, the others follow, and otherwise they were the excess.
 */
public final class EndpointQueue {
  private static final int MAX_WAITING_COUNT = 8192;

  /** The longest wait while shedding, and the wait from which a queue's growth counts. */
  private static final long SHORT_WAIT_NS = 30_000_000;

  /** A queue that still grows after this wait is no burst, however long the timeout is. */
  private static final long MAX_BURST_NS = 2_500_000_000L;

  /** For this long after a refusal, congestion is the same overload and no burst. */
  private static final long SHEDDING_PERIOD_NS = 3_000_000_000L;

  /** A queue grows if it has exceeded its previous peak by an eighth within this period. */
  private static final long GROWTH_PERIOD_NS = 1_000_000_000;

  /** For this long after a stall, a growing queue is no surge, and nothing is shed. */
  private static final long RECOVERY_PERIOD_NS = 5_000_000_000L;

  /** A client that only half-closes looks like one that has left, so it is served in a burst. */
  private static final long MIN_ABANDONED_WAIT_NS = 250_000_000;

  /** Arrivals are random, so even an endpoint with few slots needs a queue of this length. */
  private static final int MIN_QUEUE_CAPACITY = 4;

  /** However low the limit is, a request is admitted this long after the previous one. */
  private static final double MAX_IDLE_NS = 1e9;

  private record WaitingRequest(Request request, long arrivalNs, long maxWaitNs) {}

  final ConcurrencyLimit limit = new ConcurrencyLimit();
  final Clock clock;

  /** The endpoint's claim to slots, relative to one of normal criticality. */
  final double weight;

  private final AdmissionController controller;
  private final LatencyTarget target = new LatencyTarget();
  private final BacklogLimit backlog = new BacklogLimit();
  private final Deque<WaitingRequest> requests = new ArrayDeque<>();

  /** The waiting requests, and those on their way to the event loop. */
  private final AtomicInteger pendingCount = new AtomicInteger();

  private volatile int maxPendingCount = MAX_WAITING_COUNT;

  /** Whether waiting has failed to absorb the load since the last tick. */
  private volatile boolean isExhausted;

  private int slotCount;

  /** Includes the requests that have outlasted their slots. */
  private int runningCount;

  private long lastReleaseNs;
  private long lastSlotDurationNs;
  private int growthThresholdCount;
  private long recoveryEndNs = Long.MIN_VALUE;
  private long growthEndNs = Long.MIN_VALUE;
  private long sheddingEndNs = Long.MIN_VALUE;
  private boolean isShedding;
  private boolean isServing;

  EndpointQueue(AdmissionController controller, double weight) {
    this.controller = controller;
    this.clock = controller.clock;
    this.weight = weight;
  }

  /**
   * Returns whether a new request would wait in vain, and must be refused without the event loop.
   * Thread-safe.
   */
  public boolean checkFull() {
    boolean isFull = pendingCount.get() >= maxPendingCount;
    if (isFull && !isExhausted) {
      isExhausted = true;
    }
    return isFull;
  }

  /** Counts a request for which {@link #admitRequest} will be called. Thread-safe. */
  public void announceRequest() {
    pendingCount.incrementAndGet();
  }

  /** Starts or refuses an announced request, now or within half of {@code timeoutNs}. */
  public void admitRequest(Request request, long arrivalNs, long timeoutNs) {
    if (requests.size() < MAX_WAITING_COUNT && backlog.tryAddRequest(timeoutNs)) {
      requests.addLast(new WaitingRequest(request, arrivalNs, timeoutNs / 2));
      limit.recordDemand(slotCount + requests.size());
      serveRequests(clock.getMonotonicNs());
    } else {
      isExhausted |= requests.size() >= MAX_WAITING_COUNT;
      pendingCount.decrementAndGet();
      request.refuseWork();
    }
  }

  int getPendingCount() {
    return pendingCount.get();
  }

  void recordOutcome(Status status, long latencyNs, boolean isReported) {
    runningCount--;
    backlog.removeRequest();
    if (status == Status.OK) {
      backlog.recordSuccess(latencyNs);
      target.recordSuccess((double) latencyNs, isReported);
    } else if (status == Status.OUTCOME_UNKNOWN && !isReported) {
      backlog.recordTimeout();
    }
  }

  /** Stalls extend the recovery only until the first refusal, because overload causes them too. */
  void recordStall(long nowNs) {
    if (nowNs >= sheddingEndNs) {
      recoveryEndNs = nowNs + RECOVERY_PERIOD_NS;
    }
  }

  void releaseSlot(long ageNs, boolean isReported, boolean isFinished, long nowNs) {
    double targetNs = target.getValueNs(nowNs < recoveryEndNs);
    limit.recordSample((double) ageNs / targetNs, isReported, isFinished, slotCount--);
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
        boolean isNewestFirst = isShedding || (nowNs < growthEndNs && nowNs >= recoveryEndNs);
        WaitingRequest next = isNewestFirst ? requests.removeLast() : requests.removeFirst();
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
    backlog.removeRequest();
    waiting.request.refuseWork();
  }

  void refuseWaitingRequests() {
    while (!requests.isEmpty()) {
      refuseRequest(requests.removeFirst());
    }
  }

  void tick(double minLimit, double reservedLimit, long elapsedNs, long nowNs) {
    limit.tick(minLimit, reservedLimit, slotCount + requests.size(), elapsedNs);
    backlog.tick(nowNs);
    boolean isCongested = limit.isCongested();
    target.tick(isCongested, limit.isAtMinimum() && runningCount <= Math.ceil(minLimit));
    if (isExhausted && isCongested) {
      sheddingEndNs = nowNs + SHEDDING_PERIOD_NS;
    }
    isExhausted = false;
    isShedding = isCongested && nowNs < sheddingEndNs && nowNs >= recoveryEndNs;
    // The slots turn over about once per short wait.
    maxPendingCount = isShedding ? MIN_QUEUE_CAPACITY + (int) limit.getValue() : MAX_WAITING_COUNT;
    refuseOverdueRequests(nowNs);
    measureGrowth(isCongested, nowNs);
    serveRequests(nowNs);
  }

  private void refuseOverdueRequests(long nowNs) {
    while (!requests.isEmpty()) {
      WaitingRequest oldest = requests.getFirst();
      if (nowNs - oldest.arrivalNs > (isShedding ? SHORT_WAIT_NS : oldest.maxWaitNs)) {
        isExhausted = true;
      } else if (!isAbandoned(oldest, nowNs)) {
        return;
      }
      refuseRequest(requests.removeFirst());
    }
  }

  /** Clients that wait for their answers keep the sum of running and waiting requests constant. */
  private void measureGrowth(boolean isCongested, long nowNs) {
    int requestCount = slotCount + requests.size();
    long waitNs = requests.isEmpty() ? 0 : nowNs - requests.getFirst().arrivalNs;
    if (waitNs <= SHORT_WAIT_NS) {
      growthThresholdCount = requestCount;
      return;
    }
    // Growth by half from a trough counts too, or one early peak would hide a standing queue.
    growthThresholdCount = Math.min(growthThresholdCount, requestCount + requestCount / 2);
    if (requestCount > growthThresholdCount) {
      growthThresholdCount = requestCount + requestCount / 8;
      if (isCongested) {
        growthEndNs = nowNs + GROWTH_PERIOD_NS;
        isExhausted |= waitNs > MAX_BURST_NS;
      }
    }
  }
}
