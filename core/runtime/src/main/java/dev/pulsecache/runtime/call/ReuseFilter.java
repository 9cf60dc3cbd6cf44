package dev.pulsecache.runtime.call;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.protocol.manager.CachedResponse;
import dev.pulsecache.protocol.manager.Outcome;
import dev.pulsecache.protocol.manager.ReuseObserver;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a miss of one endpoint should be saved when no caller's result needs it. Event
 * loop only, unless a method says otherwise. See journal/adaptive-admission.md.
 *
 * <p>Every miss is saved until the filter becomes <i>selective</i>, for one of two reasons. Either
 * the endpoint has almost no hits, or its responses are invalidated or evicted unused more often
 * than they are hit: each of those costs an invalidation and an acknowledgement per level, and
 * keeps a lease running. A selective filter saves only keys that miss repeatedly, as TinyLFU does.
 * When many keys repeat, it tries saving everything again, after a back-off if reuse was low
 * before.
 */
public final class ReuseFilter implements ReuseObserver {
  private static final int WINDOW_MISS_COUNT = 4096;
  private static final int MIN_WINDOW_REUSE_COUNT = WINDOW_MISS_COUNT / 32;

  /**
   * With this many hits in a window, the links are leased anyway, and any repeated key is saved.
   */
  private static final int COMMON_WINDOW_REUSE_COUNT = WINDOW_MISS_COUNT / 8;

  /**
   * Otherwise a key must miss twice within the first of these distances, or thrice in the second.
   */
  private static final int MAX_LAST_DISTANCE = 16;

  private static final int MAX_EARLIER_DISTANCE = 1024;

  /** One key in 32 has a history of its own, which detects reuse at 32 times the distance. */
  private static final int SAMPLE_BITS = 5;

  /** The unused responses that one reused response pays for. */
  private static final int FIRST_HIT_CREDIT = 2;

  private static final int INITIAL_CREDIT = 32;
  private static final int MAX_CREDIT = 1 << 17;

  /** One write or failure may remove many responses, so a batch takes only part of the credit. */
  private static final int MAX_LOSS_DIVISOR = 8;

  /** After this many nondeterministic outcomes in a row, asking for a save only costs a lease. */
  private static final int MAX_CONSECUTIVE_UNSHAREABLE_COUNT = 32;

  private static final int MIN_BACKOFF_WINDOW_COUNT = 8;
  private static final int MAX_BACKOFF_WINDOW_COUNT = 256;

  private final CallCounters counters;
  private final AtomicLong firstHitCount = new AtomicLong();
  private int unusedCount;
  private int credit = INITIAL_CREDIT;
  private boolean isRevocationRequested;

  /** Null while every miss is saved. */
  private @Nullable MissHistory history;

  private @Nullable MissHistory sampledHistory;
  private int maxLastDistance = MAX_LAST_DISTANCE;
  private int maxEarlierDistance = MAX_EARLIER_DISTANCE;
  private boolean areHitsCommon;
  private int consecutiveUnshareableCount;

  /** The hits and repeated misses in a window from which a selective filter saves everything. */
  private int minReuseCount = MIN_WINDOW_REUSE_COUNT;

  private int backoffWindowCount = MIN_BACKOFF_WINDOW_COUNT;
  private int remainingBackoffWindowCount;

  // The current window.
  private long windowStartHitCount;
  private int missCount;
  private int sampledRepeatCount;

  public ReuseFilter(CallCounters counters) {
    this.counters = counters;
  }

  /**
   * For an instance with many nearly idle links: saves only very frequent keys until many keys have
   * repeated. Call it before the filter is shared.
   */
  public void startSelective() {
    minReuseCount = COMMON_WINDOW_REUSE_COUNT;
    maxLastDistance = 0; // One repeat may be chance, and would start a lease.
    maxEarlierDistance = MAX_EARLIER_DISTANCE / 8;
    becomeSelective();
  }

  /** Records a miss and returns whether to save its response. */
  public boolean admitMiss(CallKey key) {
    if (consecutiveUnshareableCount == MAX_CONSECUTIVE_UNSHAREABLE_COUNT) {
      return false;
    }
    if (++missCount == WINDOW_MISS_COUNT) {
      finishWindow();
    }
    int hash = key.hashCode();
    if (sampledHistory != null && (hash >>> (Integer.SIZE - SAMPLE_BITS)) == 0) {
      sampledRepeatCount += sampledHistory.getLastDistance(hash) == MissHistory.NEVER ? 0 : 1;
      sampledHistory.recordMiss(hash);
    }
    if (history == null) {
      updateCredit();
      return true;
    }
    int distance = history.getLastDistance(hash);
    boolean isAdmitted =
        areHitsCommon
            ? distance != MissHistory.NEVER
            : distance < maxLastDistance || history.getEarlierDistance(hash) < maxEarlierDistance;
    history.recordMiss(hash);
    return isAdmitted;
  }

  /** Takes the outcome of a miss that was passed to {@link #admitMiss}. */
  public void observeOutcome(Outcome outcome) {
    if (outcome instanceof Outcome.Unsaved unsaved && !unsaved.reason().isShareable()) {
      consecutiveUnshareableCount =
          Math.min(consecutiveUnshareableCount + 1, MAX_CONSECUTIVE_UNSHAREABLE_COUNT);
    } else if (outcome.status().isCacheable()) {
      consecutiveUnshareableCount = 0; // A failure says nothing about determinism.
    }
    if (history == null && outcome instanceof CachedResponse saved) {
      saved.observeReuse(this);
    } else if (outcome instanceof Outcome.Unsaved unsaved
        && unsaved.reason() == UnsavedReason.OUT_OF_BUDGET) {
      unusedCount++; // What lies beneath the full budget was tracked in vain.
    }
  }

  /** Returns true once after reuse was found low, when the unused responses should go too. */
  public boolean pollRevocationRequest() {
    boolean wasRequested = isRevocationRequested;
    isRevocationRequested = false;
    return wasRequested;
  }

  /** Thread-safe. */
  @Override
  public void recordFirstHit() {
    firstHitCount.incrementAndGet();
  }

  @Override
  public void recordUnusedRemoval() {
    unusedCount++;
  }

  private void updateCredit() {
    if (unusedCount == 0) {
      return;
    }
    long balance = FIRST_HIT_CREDIT * firstHitCount.getAndSet(0) - unusedCount;
    credit = (int) Math.clamp(credit + balance, credit - credit / MAX_LOSS_DIVISOR - 2, MAX_CREDIT);
    unusedCount = 0;
    if (credit < 0) {
      isRevocationRequested = true;
      minReuseCount = COMMON_WINDOW_REUSE_COUNT;
      remainingBackoffWindowCount = backoffWindowCount;
      backoffWindowCount = Math.min(2 * backoffWindowCount, MAX_BACKOFF_WINDOW_COUNT);
      becomeSelective();
    } else if (credit >= WINDOW_MISS_COUNT) {
      backoffWindowCount = MIN_BACKOFF_WINDOW_COUNT;
      minReuseCount = MIN_WINDOW_REUSE_COUNT;
    }
  }

  private void finishWindow() {
    long hitCount = counters.getHitCountWithInternal() - windowStartHitCount;
    long repeatCount = (long) sampledRepeatCount << SAMPLE_BITS;
    areHitsCommon = hitCount >= COMMON_WINDOW_REUSE_COUNT;
    if (hitCount + repeatCount < MIN_WINDOW_REUSE_COUNT) {
      becomeSelective();
    } else if (history != null
        && remainingBackoffWindowCount == 0
        && hitCount + repeatCount >= minReuseCount) {
      history = null;
      credit = INITIAL_CREDIT;
      firstHitCount.set(0);
      unusedCount = 0;
    }
    remainingBackoffWindowCount = Math.max(0, remainingBackoffWindowCount - 1);
    windowStartHitCount += hitCount;
    missCount = 0;
    sampledRepeatCount = 0;
  }

  private void becomeSelective() {
    if (history == null) {
      history = new MissHistory();
    }
    if (sampledHistory == null) {
      sampledHistory = new MissHistory();
    }
  }
}
