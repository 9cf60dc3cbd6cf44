package dev.pulsecache.runtime.admission;

import dev.pulsecache.protocol.Status;
import org.jspecify.annotations.Nullable;

/**
 * An admitted request's slot, and its means of reporting what the cluster did with it. Event loop
 * only.
 *
 * <p>A <i>delayed</i> request has met a queue and is old. It lowers the limit. A <i>stalled</i> one
 * waits for a silent peer or a lease, which says nothing about capacity. It frees its slot as soon
 * as a newer request has succeeded, so only a cluster that answers nothing gets no more requests.
 */
public final class Permit {
  /** An older request with no report waits for something else, and frees its slot. */
  private static final long SLOT_TIMEOUT_NS = 300_000_000;

  /** Keeps a few requests that are stuck on a failed link from holding every slot. */
  private static final long REPORTED_SLOT_TIMEOUT_NS = 2_000_000_000L;

  private final AdmissionController controller;
  private final EndpointQueue queue;
  private final long startNs;
  private final double startLimit;
  private boolean hasSlot = true;
  private boolean isDelayed;
  private boolean isStalled;
  private boolean hasAwaitedLease;

  /** A report that takes effect once the request is old enough. */
  private @Nullable Integer delaySourceId;

  Permit(AdmissionController controller, EndpointQueue queue, long nowNs) {
    this.controller = controller;
    this.queue = queue;
    this.startNs = nowNs;
    this.startLimit = queue.limiter.getLimit();
  }

  /** Records that the request has met congestion at a {@link CongestionSource}. */
  public void recordCongestion(int sourceId) {
    if (CongestionSource.isStall(sourceId)) {
      isStalled = true;
      hasAwaitedLease |= sourceId == CongestionSource.LEASE;
    } else {
      delaySourceId = sourceId;
      checkDelay(controller.clock.getMonotonicNs());
    }
  }

  /** Call it once, when the request has its outcome. */
  public void finishRequest(Status status) {
    long nowNs = controller.clock.getMonotonicNs();
    Limiter limiter = queue.limiter;
    queue.backlog.removeRequest();
    if (status == Status.OK) {
      queue.recordSuccess(nowNs - startNs);
      controller.lastSuccessStartNs = Math.max(controller.lastSuccessStartNs, startNs);
    } else if (status == Status.OUTCOME_UNKNOWN) {
      queue.backlog.recordTimeout();
    } else if (status == Status.OVERLOADED) {
      recordDelay();
    }
    checkDelay(nowNs);
    if (hasSlot
        && !isStalled
        && !isDelayed
        && limiter.delayThreshold.isExceeded(nowNs - startNs - queue.getMinLatencyNs())
        && limiter.tryExplainUnreportedDelay()) {
      recordDelay();
    }
    releaseSlot(nowNs, true);
    limiter.serveQueues(nowNs);
  }

  /** Frees the slot of a request that waits for something else, and returns whether it is free. */
  boolean checkSlotReleased(long nowNs) {
    if (hasSlot) {
      checkDelay(nowNs);
      long timeoutNs =
          isDelayed || isStalled || delaySourceId != null
              ? REPORTED_SLOT_TIMEOUT_NS
              : SLOT_TIMEOUT_NS;
      if (nowNs - startNs >= timeoutNs
          || (isStalled && !isDelayed && controller.lastSuccessStartNs > startNs)) {
        releaseSlot(nowNs, false);
      }
    }
    return !hasSlot;
  }

  private void checkDelay(long nowNs) {
    if (delaySourceId != null && queue.limiter.delayThreshold.isExceeded(nowNs - startNs)) {
      // An overloaded process also answers pings late, so its own report counts despite a stall.
      boolean isExplained = delaySourceId == CongestionSource.QUEUE ? hasAwaitedLease : isStalled;
      if (!isExplained && !isDelayed && controller.slowHostVote.checkRelevance(delaySourceId)) {
        queue.limiter.recordReport();
        recordDelay();
      }
      delaySourceId = null;
    }
  }

  private void recordDelay() {
    if (!isDelayed) {
      isDelayed = true;
      queue.recentSampleCount++;
      queue.recentDelayedCount++;
      queue.limiter.limit.recordDelayedRequest(startLimit);
    }
  }

  private void releaseSlot(long nowNs, boolean isFinished) {
    if (!hasSlot) {
      return;
    }
    hasSlot = false;
    Limiter limiter = queue.limiter;
    if (!isDelayed && !isStalled) {
      queue.recentSampleCount++;
      limiter.limit.recordTimelyRequest(limiter.getDemandCount(), isFinished, limiter.isShedding());
    }
    limiter.releaseSlot(queue, startNs, nowNs);
  }
}
