package dev.pulsecache.runtime.call;

import dev.pulsecache.protocol.FillCause;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.protocol.manager.CachedResponse;
import dev.pulsecache.protocol.manager.Outcome;
import java.util.Arrays;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Counts the calls of one endpoint. Any thread counts hits and early refusals. Only the event loop
 * counts the rest, so other threads may read slightly old values.
 */
@SuppressWarnings("EnumOrdinal") // Ordinals index arrays within this class only.
public final class CallCounters {
  private final LongAdder hitCount = new LongAdder();
  private final LongAdder internalHitCount = new LongAdder();
  private final LongAdder savedRunCount = new LongAdder();
  private final LongAdder earlyRefusalCount = new LongAdder();
  private final long[] countsByStatus = new long[Status.values().length];
  private final long[] countsByReason = new long[UnsavedReason.values().length];

  private final long[] countsByFillCause = new long[FillCause.values().length];

  /** {@code hit} is null if its result has been removed since. */
  public void recordHit(@Nullable Outcome hit) {
    hitCount.increment();
    recordReuse(hit);
  }

  /** Counts a hit of the runtime's own traffic, which shows reuse but is in no metric. */
  public void recordInternalHit() {
    internalHitCount.increment();
  }

  long getHitCountWithInternal() {
    return hitCount.sum() + internalHitCount.sum();
  }

  /** Counts the handler runs that a hit, or a miss that shared another's run, has saved. */
  public void recordReuse(@Nullable Outcome outcome) {
    if (outcome instanceof CachedResponse saved && saved.getRunCount() > 0) {
      savedRunCount.add(saved.getRunCount());
    }
  }

  public long getSavedRunCount() {
    return savedRunCount.sum();
  }

  /** Counts a call that was not a hit. */
  public void recordMiss(Outcome outcome) {
    countsByStatus[outcome.status().ordinal()]++;
    if (outcome instanceof Outcome.Unsaved unsaved) {
      countsByReason[unsaved.reason().ordinal()]++;
    } else {
      countsByFillCause[((CachedResponse) outcome).getFillCause().ordinal()]++;
    }
  }

  /** Counts a miss that was shed before it reached the event loop. */
  public void recordEarlyRefusal() {
    earlyRefusalCount.increment();
  }

  public boolean hasCalls() {
    return Arrays.stream(countsByStatus).anyMatch(count -> count > 0) || getHitCount() > 0;
  }

  public long getHitCount() {
    return hitCount.sum();
  }

  public long getMissCount(Status status) {
    return countsByStatus[status.ordinal()]
        + (status == Status.OVERLOADED ? earlyRefusalCount.sum() : 0);
  }

  /** Only the instance that computed a result knows its cause. */
  public long getFillCount(FillCause cause) {
    return countsByFillCause[cause.ordinal()];
  }

  public long getUnsavedCount(UnsavedReason reason) {
    return countsByReason[reason.ordinal()]
        + (reason == UnsavedReason.ERROR ? earlyRefusalCount.sum() : 0);
  }
}
