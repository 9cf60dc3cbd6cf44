package dev.pulsecache.runtime.call;

import dev.pulsecache.protocol.Outcome;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.UnsavedReason;
import java.util.concurrent.atomic.LongAdder;

/**
 * Counts the calls of one endpoint. Any thread counts hits. Only the event loop counts the rest, so
 * other threads may read slightly old values.
 */
@SuppressWarnings("EnumOrdinal") // Ordinals index arrays within this class only.
public final class CallCounters {
  private final LongAdder hitCount = new LongAdder();
  private final long[] countsByStatus = new long[Status.values().length];
  private final long[] countsByReason = new long[UnsavedReason.values().length];

  public void recordHit() {
    hitCount.increment();
  }

  /** Counts a call that was not a hit. */
  public void recordMiss(Outcome outcome) {
    countsByStatus[outcome.status().ordinal()]++;
    if (outcome instanceof Outcome.Unsaved unsaved) {
      countsByReason[unsaved.reason().ordinal()]++;
    }
  }

  public long getHitCount() {
    return hitCount.sum();
  }

  public long getMissCount(Status status) {
    return countsByStatus[status.ordinal()];
  }

  public long getUnsavedCount(UnsavedReason reason) {
    return countsByReason[reason.ordinal()];
  }
}
