package dev.pulsecache.runtime.admission;

import dev.pulsecache.protocol.Clock;
import dev.pulsecache.protocol.Status;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Admits the requests of local clients, before any work is spent on them. Event loop only.
 *
 * <p>A request needs a slot of the {@link ConcurrencyLimit}, and waits for it in arrival order, so
 * that all endpoints have the same share of successes. Only an endpoint that causes most of the
 * work waits behind the others. A burst or a failover ends by itself, so waiting requests are
 * refused only once the queue has been long for seconds and still grows. From then on the excess is
 * refused at once.
 */
public final class AdmissionController {
  /** Fewer requests than this in a whole cluster overload nothing, however slow it is. */
  private static final double MIN_CLUSTER_LIMIT = 16;

  /** A new JVM is slow at any load, and a low limit would only take away its batching. */
  private static final double WARM_UP_CLUSTER_LIMIT = 256;

  /** After this many requests, busy compilers no longer mean a new JVM. */
  private static final int MAX_WARM_UP_REQUEST_COUNT = 200_000;

  /** An older request with no reported delay waits for something else, and frees its slot. */
  private static final long SLOT_TIMEOUT_NS = 300_000_000;

  /** Keeps a few requests that are stuck on a failed link from holding every slot. */
  private static final long DELAYED_SLOT_TIMEOUT_NS = 2_000_000_000L;

  /** However low the limit is, a request is admitted this long after the previous one. */
  private static final double MAX_IDLE_NS = 1e9;

  /** The longest wait in sustained overload. */
  private static final long OVERLOAD_WAIT_NS = 20_000_000;

  /** The same for other endpoints, while the one with low priority still gets their spare slots. */
  private static final long PRIORITY_WAIT_NS = 250_000_000;

  private static final long RECENT_SLOT_NS = 500_000_000;

  /** A client's request. The controller calls exactly one of these methods. */
  public interface Request {
    void startWork(Permit permit);

    void refuseWork();
  }

  private record WaitingRequest(
      Request request, EndpointLoad endpoint, long arrivalNs, long maxWaitNs) {
    void refuseWork() {
      endpoint.backlog.removeRequest();
      request.refuseWork();
    }
  }

  private final Clock clock;
  private final ConcurrencyLimit limit = new ConcurrencyLimit();
  private final OverloadDetector overload;
  private final SlowHostVote slowHostVote = new SlowHostVote();
  private final DelayThreshold delayThreshold = new DelayThreshold();
  private final Map<String, EndpointLoad> endpoints = new LinkedHashMap<>();
  private final Queue<WaitingRequest> queue = new ArrayDeque<>();
  private final Queue<WaitingRequest> lowPriorityQueue = new ArrayDeque<>();

  /** Those that had a slot at the last tick, and newer ones. */
  private final Queue<Permit> permits = new ArrayDeque<>();

  private @Nullable EndpointLoad lowPriorityEndpoint;
  private BooleanSupplier isCompilerBusy = () -> false;
  private long networkLatencyNs;
  private int instanceCount = 1;
  private long admittedCount;
  private int slotCount;
  private long lastReleaseNs;
  private long lastSlotDurationNs;
  private boolean isWarmingUp;
  private boolean isServingQueues;
  private long intervalEndNs = Long.MIN_VALUE;

  public AdmissionController(Clock clock) {
    this.clock = clock;
    this.overload = new OverloadDetector(clock.getMonotonicNs());
  }

  /** Sets the number of instances that admit requests to this service. */
  public void setInstanceCount(int instanceCount) {
    this.instanceCount = instanceCount;
  }

  public void setNetworkLatencyNs(long latencyNs) {
    networkLatencyNs = latencyNs;
  }

  public void setCompilerCheck(BooleanSupplier check) {
    isCompilerBusy = check;
  }

  public double getLimit() {
    return limit.getValue();
  }

  public int getWaitingCount() {
    return queue.size() + lowPriorityQueue.size();
  }

  /** Starts or refuses {@code request}, now or within half of {@code timeoutNs}. */
  public void admitRequest(Request request, String endpointName, long nowNs, long timeoutNs) {
    EndpointLoad endpoint = endpoints.computeIfAbsent(endpointName, _ -> new EndpointLoad());
    if (!endpoint.backlog.tryAddRequest(timeoutNs)) {
      request.refuseWork();
      return;
    }
    if (getWaitingCount() == 0 && hasFreeSlot(endpoint, nowNs)) {
      request.startWork(new Permit(endpoint, nowNs));
      return;
    }
    (endpoint.equals(lowPriorityEndpoint) ? lowPriorityQueue : queue)
        .add(new WaitingRequest(request, endpoint, nowNs, timeoutNs / 2));
    overload.recordQueueLength(getWaitingCount(), nowNs);
    serveQueues(nowNs);
  }

  /** A limit below 1 is the share of the time for which the only slot is in use. */
  private boolean hasFreeSlot(EndpointLoad endpoint, long nowNs) {
    if (!endpoint.hasFreeSlot()) {
      return false;
    }
    double value = limit.getValue();
    if (value < 1) {
      double idleNs = Math.min(MAX_IDLE_NS, (double) lastSlotDurationNs * (1 / value - 1));
      return slotCount == 0 && (double) (nowNs - lastReleaseNs) >= idleNs;
    }
    // After the limit has fallen, one endpoint's slow requests must not block the others.
    return slotCount < value
        || (lowPriorityEndpoint != null
            && !endpoint.equals(lowPriorityEndpoint)
            && slotCount - lowPriorityEndpoint.slotCount < (int) value / 2);
  }

  private void serveQueues(long nowNs) {
    // A request that finishes as it starts would otherwise recurse through the whole queue.
    if (!isServingQueues) {
      isServingQueues = true;
      try {
        serveQueue(/* isMainQueue= */ true, nowNs);
        serveQueue(/* isMainQueue= */ false, nowNs);
      } finally {
        isServingQueues = false;
      }
    }
  }

  private void serveQueue(boolean isMainQueue, long nowNs) {
    Queue<WaitingRequest> requests = isMainQueue ? queue : lowPriorityQueue;
    for (WaitingRequest next = requests.peek(); next != null; next = requests.peek()) {
      long waitNs = nowNs - next.arrivalNs;
      boolean hasPriority =
          isMainQueue
              && lowPriorityEndpoint != null
              && nowNs < lowPriorityEndpoint.lastReleaseNs + RECENT_SLOT_NS
              && !next.endpoint.equals(lowPriorityEndpoint);
      if (waitNs > (hasPriority ? PRIORITY_WAIT_NS : OVERLOAD_WAIT_NS)
          && overload.isSustained(nowNs)) {
        overload.extendOverload(nowNs);
        requests.remove().refuseWork();
      } else if (waitNs > next.maxWaitNs) {
        if (!isWarmingUp) {
          overload.extendOverload(nowNs); // Only these refusals keep the queue from growing.
        }
        requests.remove().refuseWork();
      } else if (hasFreeSlot(next.endpoint, nowNs)) {
        requests.remove().request.startWork(new Permit(next.endpoint, nowNs));
      } else if (isMainQueue && !next.endpoint.hasFreeSlot()) {
        // It arrived before its endpoint got a limit, and must not block the others.
        lowPriorityQueue.add(requests.remove());
      } else {
        return;
      }
    }
  }

  public void tick(long nowNs) {
    permits.removeIf(permit -> !permit.hasSlot || permit.expireSlot(nowNs));
    if (nowNs >= intervalEndNs) {
      intervalEndNs = nowNs + ConcurrencyLimit.INTERVAL_NS;
      // A later burst of compilation must not interrupt the handling of an overload.
      isWarmingUp =
          (isWarmingUp || !overload.isSustained(nowNs))
              && admittedCount < MAX_WARM_UP_REQUEST_COUNT
              && isCompilerBusy.getAsBoolean();
      limit.setMinimum((isWarmingUp ? WARM_UP_CLUSTER_LIMIT : MIN_CLUSTER_LIMIT) / instanceCount);
      limit.finishInterval(
          slotCount, delayThreshold.pollEligibleCount(nowNs), overload.isSustained(nowNs));
      delayThreshold.updateValue(networkLatencyNs, isWarmingUp);
      updatePriorities();
      endpoints.values().forEach(endpoint -> endpoint.backlog.tick(nowNs));
    }
    if (!isWarmingUp) {
      long waitNs = Math.max(getWaitNs(queue, nowNs), getWaitNs(lowPriorityQueue, nowNs));
      overload.recordWait(waitNs, getWaitingCount(), nowNs);
    }
    serveQueues(nowNs);
  }

  private static long getWaitNs(Queue<WaitingRequest> requests, long nowNs) {
    return requests.isEmpty() ? 0 : nowNs - requests.element().arrivalNs;
  }

  private void updatePriorities() {
    double totalWorkNs = endpoints.values().stream().mapToDouble(EndpointLoad::getWorkNs).sum();
    if (lowPriorityEndpoint != null) {
      lowPriorityEndpoint.adaptLimit(endpoints.values(), Math.ceil(limit.getMinimum() / 2));
      // Its limit lowers its share of the work, so it stays selected while it has one.
      lowPriorityEndpoint = lowPriorityEndpoint.isLimited() ? lowPriorityEndpoint : null;
    }
    for (EndpointLoad endpoint : endpoints.values()) {
      if (lowPriorityEndpoint == null && endpoint.getWorkNs() > totalWorkNs / 2) {
        lowPriorityEndpoint = endpoint;
      }
      endpoint.finishInterval();
    }
    endpoints.values().forEach(endpoint -> endpoint.updateRefusedAlone(endpoints.values()));
  }

  /** Refuses the waiting requests. */
  public void close() {
    while (getWaitingCount() > 0) {
      (queue.isEmpty() ? lowPriorityQueue : queue).remove().refuseWork();
    }
  }

  /** An admitted request's slot, and its means of reporting what the cluster did with it. */
  public final class Permit {
    private final EndpointLoad endpoint;
    private final long startNs;
    private final double startLimit;
    private boolean hasSlot = true;
    private boolean isDelayed;
    private boolean isStalled;

    // Reports that take effect once the request is old enough.
    private @Nullable Integer delaySourceId;
    private @Nullable Integer stallSourceId;

    /** A wait for a lease explains the request's age, whatever queues it meets. */
    private boolean hasAwaitedLease;

    private Permit(EndpointLoad endpoint, long nowNs) {
      this.endpoint = endpoint;
      this.startNs = nowNs;
      admittedCount++;
      endpoint.recordStart();
      delayThreshold.recordStart(nowNs);
      limit.recordSlotCount(++slotCount);
      this.startLimit = limit.getValue();
      permits.add(this);
    }

    /** Records that the request has met congestion at a {@link CongestionSource}. */
    public void recordCongestion(int sourceId) {
      if (sourceId == CongestionSource.LEASE) {
        hasAwaitedLease = true;
      } else if (CongestionSource.isStall(sourceId)) {
        stallSourceId = sourceId;
      } else {
        delaySourceId = sourceId;
      }
      checkDelay(clock.getMonotonicNs());
    }

    private void checkDelay(long nowNs) {
      if (!delayThreshold.isExceeded(nowNs - startNs)) {
        return;
      }
      isStalled =
          isStalled
              || hasAwaitedLease
              || (stallSourceId != null && slowHostVote.checkRelevance(stallSourceId));
      if (delaySourceId != null && !hasAwaitedLease) {
        recordDelay(delaySourceId);
      }
      stallSourceId = null;
      delaySourceId = null;
    }

    private void recordDelay(int sourceId) {
      if (!isDelayed && slowHostVote.checkRelevance(sourceId)) {
        isDelayed = true;
        limit.recordDelayedRequest(startLimit);
        endpoint.delayedCount += sourceId == CongestionSource.QUEUE ? 1 : 0;
      }
    }

    /** Call it once, when the request has its outcome. */
    public void finishRequest(Status status) {
      long nowNs = clock.getMonotonicNs();
      endpoint.backlog.removeRequest();
      if (status == Status.OK) {
        endpoint.recordSuccess(nowNs - startNs);
      } else if (status == Status.OUTCOME_UNKNOWN) {
        endpoint.backlog.recordTimeout();
      } else if (status == Status.OVERLOADED) {
        endpoint.refusedCount++;
        if (endpoint.isRefusedAlone) {
          isStalled = true; // Admitting fewer requests of other endpoints would not help.
        } else {
          recordDelay(CongestionSource.QUEUE);
        }
      }
      checkDelay(nowNs);
      releaseSlot(nowNs, true);
      serveQueues(nowNs);
    }

    /** Returns whether the permit has no slot afterwards. */
    private boolean expireSlot(long nowNs) {
      checkDelay(nowNs);
      if (nowNs - startNs >= (isDelayed || isStalled ? DELAYED_SLOT_TIMEOUT_NS : SLOT_TIMEOUT_NS)) {
        releaseSlot(nowNs, false);
      }
      return !hasSlot;
    }

    private void releaseSlot(long nowNs, boolean isFinished) {
      if (hasSlot) {
        hasSlot = false;
        boolean isTimely = !isDelayed && !isStalled;
        if (isTimely && isFinished && overload.isSustained(nowNs)) {
          limit.recordOverloadRequest(
              delayThreshold.isExceeded(nowNs - startNs - endpoint.getCostNs()));
        } else if (isTimely) {
          limit.recordTimelyRequest(slotCount + getWaitingCount(), isFinished);
        }
        endpoint.timelyCount += isTimely ? 1 : 0;
        slotCount--;
        endpoint.slotCount--;
        endpoint.lastReleaseNs = nowNs;
        lastReleaseNs = nowNs;
        lastSlotDurationNs = nowNs - startNs;
      }
    }
  }
}
