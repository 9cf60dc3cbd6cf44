package dev.pulsecache.runtime.admission;

import dev.pulsecache.protocol.Status;

/**
 * An admitted request's slot, and its means of reporting what the cluster did with it. Event loop
 * only.
 */
public final class Permit {
  /** An older request with no report waits for something else, and frees its slot. */
  private static final long SLOT_TIMEOUT_NS = 300_000_000;

  /** Keeps a few requests that are stuck on a failed link from holding every slot. */
  private static final long REPORTED_SLOT_TIMEOUT_NS = 2_000_000_000L;

  /** An entry instance on a slow host has such a queue although it keeps up. */
  private static final long MAX_LOCAL_DELAY_NS = 50_000_000;

  private final EndpointQueue queue;
  private final long startNs;
  private boolean hasSlot = true;
  private boolean isReported;

  /**
   * Whether it has met a queue that shows overload. Other notices count only if it is very late.
   */
  private boolean isQueued;

  /** Whether it has met congestion that other requests probably meet too. */
  private boolean hasMetWideCongestion;

  private boolean isStalled;
  private boolean isOverdue;

  Permit(EndpointQueue queue, long nowNs) {
    this.queue = queue;
    this.startNs = nowNs;
    if (queue.hasHandlerQueue(nowNs)) {
      recordCongestion(CongestionSource.QUEUE);
    }
  }

  /** Records that the request has met congestion at a {@link CongestionSource}. */
  public void recordCongestion(int sourceId) {
    isReported = true;
    isStalled |= CongestionSource.isStall(sourceId);
    boolean isWide = CongestionSource.isWideQueue(sourceId);
    if (isWide) {
      queue.getWideCongestion().recordReport();
    }
    isWide |= queue.getWideCongestion().isDetected(queue.clock.getMonotonicNs());
    isQueued |= isWide || sourceId == CongestionSource.OVERLOAD;
    if (isWide && !hasMetWideCongestion) {
      hasMetWideCongestion = true;
      queue.limit.recordReport();
    }
  }

  /** Records how long work waits in the entry instance itself. */
  public void recordLocalDelay(long delayNs) {
    if (delayNs > MAX_LOCAL_DELAY_NS) {
      recordCongestion(CongestionSource.QUEUE);
    } else if (delayNs > 0 && queue.getWideCongestion().isDetected(startNs)) {
      recordCongestion(CongestionSource.MINORITY_QUEUE);
    }
  }

  /** Call it once, when the request has its outcome. */
  public void finishRequest(Status status) {
    long nowNs = queue.clock.getMonotonicNs();
    if (status == Status.OVERLOADED) {
      recordCongestion(CongestionSource.OVERLOAD);
    }
    queue.recordOutcome(status, nowNs - startNs, isReported, nowNs);
    if (hasSlot) {
      releaseSlot(/* isFinished= */ true, nowNs);
      queue.serveRequests(nowNs);
    }
  }

  /** Frees the slot of a request that waits for something else, and returns whether it is free. */
  boolean checkSlotReleased(long nowNs) {
    long ageNs = nowNs - startNs;
    if (hasSlot && ageNs >= SLOT_TIMEOUT_NS) {
      if (isStalled) {
        queue.recordFault(nowNs);
      }
      if (!isReported || (ageNs >= REPORTED_SLOT_TIMEOUT_NS && !queue.hasHandlerQueue(nowNs))) {
        releaseSlot(/* isFinished= */ false, nowNs);
      } else if (!isOverdue
          && !isStalled
          && isEvidenceOfOverload(nowNs)
          && queue.isOverdue(ageNs, nowNs)) {
        isOverdue = true;
        queue.limit.addOverdueCount(1);
      }
    }
    return !hasSlot;
  }

  private boolean isEvidenceOfOverload(long nowNs) {
    return isQueued || (isReported && !queue.toleratesSlowMinority(nowNs - startNs, nowNs));
  }

  private void releaseSlot(boolean isFinished, long nowNs) {
    hasSlot = false;
    if (isOverdue) {
      queue.limit.addOverdueCount(-1);
    }
    queue.releaseSlot(nowNs - startNs, isEvidenceOfOverload(nowNs), isFinished, nowNs);
  }
}
