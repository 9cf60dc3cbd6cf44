package dev.pulsecache.runtime.admission;

import dev.pulsecache.runtime.admission.AdmissionController.Request;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The requests of one endpoint and criticality that wait for a {@link Limiter}, and that endpoint's
 * statistics. Event loop only, unless a method says otherwise.
 */
public final class EndpointQueue {
  private static final double SAMPLE_DECAY = 0.8;
  private static final int LATENCY_SMOOTHING_DIVISOR = 16;

  /** Lets the least latency follow a handler that has become slower. It doubles in 7 s. */
  private static final double MIN_LATENCY_GROWTH = 1.01;

  record WaitingRequest(Request request, long arrivalNs, long maxWaitNs) {}

  final Deque<WaitingRequest> requests = new ArrayDeque<>();
  final BacklogLimit backlog = new BacklogLimit();
  Limiter limiter;
  int slotCount;

  /** Whether the limiter is shedding, and this endpoint is among its heaviest. */
  boolean isExcess;

  // Sums over the last intervals, which decay.
  double recentSampleCount;
  double recentDelayedCount;
  double recentLoad;

  /** The waiting requests, and those on their way to the event loop. */
  private final AtomicInteger pendingCount = new AtomicInteger();

  private volatile int maxPendingCount = Limiter.MAX_WAITING_COUNT;
  private volatile boolean hasRefusedEarly;
  private boolean isRegistered;

  /** The least latency of a success, which excludes queueing. 0 before the first. */
  private double minLatencyNs;

  private double meanLatencyNs;
  private int intervalStartCount;

  EndpointQueue(Limiter limiter) {
    this.limiter = limiter;
  }

  /**
   * Returns whether a new request would wait in vain, and must be refused without the event loop.
   * Thread-safe.
   */
  public boolean checkFull() {
    boolean isFull = pendingCount.get() >= maxPendingCount;
    if (isFull && !hasRefusedEarly) {
      hasRefusedEarly = true;
    }
    return isFull;
  }

  /** Counts a request for which {@link #admitRequest} will be called. Thread-safe. */
  public void announceRequest() {
    pendingCount.incrementAndGet();
  }

  /** Starts or refuses an announced request, now or within half of {@code timeoutNs}. */
  public void admitRequest(Request request, long arrivalNs, long timeoutNs) {
    if (!isRegistered) {
      isRegistered = true;
      limiter.queues.add(this);
    }
    if (requests.size() < Limiter.MAX_WAITING_COUNT && backlog.tryAddRequest(timeoutNs)) {
      limiter.addRequest(this, new WaitingRequest(request, arrivalNs, timeoutNs / 2));
    } else {
      pendingCount.decrementAndGet();
      request.refuseWork();
    }
  }

  int getPendingCount() {
    return pendingCount.get();
  }

  void startRequest(WaitingRequest waiting, Permit permit) {
    pendingCount.decrementAndGet();
    intervalStartCount++;
    waiting.request.startWork(permit);
  }

  void refuseRequest(WaitingRequest waiting) {
    pendingCount.decrementAndGet();
    backlog.removeRequest();
    waiting.request.refuseWork();
  }

  void refuseWaitingRequests() {
    while (!requests.isEmpty()) {
      limiter.refuseOldest(this);
    }
  }

  boolean pollEarlyRefusal() {
    boolean hasRefused = hasRefusedEarly;
    hasRefusedEarly = false;
    return hasRefused;
  }

  void recordSuccess(long latencyNs) {
    backlog.recordSuccess(latencyNs);
    meanLatencyNs += ((double) latencyNs - meanLatencyNs) / LATENCY_SMOOTHING_DIVISOR;
    minLatencyNs =
        minLatencyNs == 0 ? (double) latencyNs : Math.min(minLatencyNs, (double) latencyNs);
  }

  /** Estimates the work that the running requests cause. */
  double getLoad() {
    return slotCount * meanLatencyNs;
  }

  long getMinLatencyNs() {
    return (long) minLatencyNs;
  }

  void finishInterval(long nowNs) {
    maxPendingCount =
        isExcess ? limiter.computeQueueCapacity(intervalStartCount) : Limiter.MAX_WAITING_COUNT;
    // During an overload it would learn the queue as normal.
    if (intervalStartCount > 0 && !limiter.isShedding()) {
      minLatencyNs *= MIN_LATENCY_GROWTH;
    }
    intervalStartCount = 0;
    recentLoad = recentLoad * SAMPLE_DECAY + getLoad();
    recentSampleCount *= SAMPLE_DECAY;
    recentDelayedCount *= SAMPLE_DECAY;
    backlog.tick(nowNs);
  }
}
