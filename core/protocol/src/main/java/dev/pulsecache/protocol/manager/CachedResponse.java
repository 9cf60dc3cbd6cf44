package dev.pulsecache.protocol.manager;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Clock;
import dev.pulsecache.protocol.Expiry;
import dev.pulsecache.protocol.FillCause;
import dev.pulsecache.protocol.Revocation;
import dev.pulsecache.protocol.Status;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * A handle to a saved response: an entry at its holder, or a result at its grantor. Public methods
 * are lock-free and may be called from any thread.
 */
public final class CachedResponse extends CallRecord implements Outcome {
  static final VarHandle STAMPS = MethodHandles.arrayElementVarHandle(int[].class);

  private static final FillCause[] FILL_CAUSES = FillCause.values();
  private static final long MAX_WALL_CLOCK_SKEW_MS = 600_000;

  final @Nullable Expiry expiry;
  final byte height;

  /** Responses of the same table that must be servable for this one to be (R15). */
  final CachedResponse[] guards;

  /** Null unless the response is observed and has had no hit. Hits clear it with a benign race. */
  @Nullable ReuseObserver reuseObserver;

  /** The ordinal of {@link #getFillCause}; a reference would enlarge the object. */
  private byte fillCauseIndex;

  private final int runCount;
  private final Status status;
  private final byte[] body;

  /**
   * The link's deadlines for an entry, which may move to another (R17); the manager's lease limits
   * for a result.
   */
  volatile AtomicLongArray deadlinesNs;

  /**
   * The SHA-256 of the status and dropped body of an entry, or those of its last kept probe and of
   * the content before that (R16).
   */
  byte @Nullable [] contentDigest;

  private final int[] stampPage;
  private volatile @Nullable Object attachment;

  CachedResponse(
      ResponseTable<?> table,
      int slot,
      CallKey key,
      Status status,
      byte[] body,
      int height,
      @Nullable Expiry expiry,
      CachedResponse[] guards,
      int runCount,
      AtomicLongArray deadlinesNs) {
    super(table, slot, key);
    this.runCount = runCount;
    this.status = status;
    this.body = body;
    this.height = (byte) height;
    this.expiry = expiry;
    this.guards = guards;
    this.deadlinesNs = deadlinesNs;
    this.stampPage = table.getPage(slot);
  }

  @Override
  public Status status() {
    return status;
  }

  @Override
  public byte[] body() {
    return body;
  }

  /** Returns why this result had to be computed. Manager's thread only. */
  public FillCause getFillCause() {
    return FILL_CAUSES[fillCauseIndex];
  }

  @SuppressWarnings("EnumOrdinal") // The ordinal is stored within this class only.
  void setFillCause(FillCause cause) {
    fillCauseIndex = (byte) cause.ordinal();
  }

  /** A guard ends its results before they are removed, so its revocation comes first. */
  Revocation getRevocation() {
    for (CachedResponse guard : guards) {
      if (!guard.isValid()) {
        return guard.revocation;
      }
    }
    return revocation;
  }

  public boolean isFromStore() {
    return height == 0;
  }

  /** Returns how many handlers its call would run without caches, at all levels. */
  public int getRunCount() {
    return runCount;
  }

  /** Returns whether this response has never been invalidated or removed. It may be suspended. */
  @Override
  public boolean isValid() {
    for (CachedResponse guard : guards) {
      if (!guard.hasValidStamp()) {
        return false;
      }
    }
    return hasValidStamp();
  }

  private boolean hasValidStamp() {
    return (getStamp() & ~StampedTable.SUSPENSION_MASK) == validStamp;
  }

  private int getStamp() {
    return (int) STAMPS.getVolatile(stampPage, table.getOffset(slot));
  }

  /**
   * Returns whether this response and its guards were valid and not suspended at one instant.
   * Suspension is not monotonic, so several stamps show that only if nothing resumed between them.
   */
  boolean isActive() {
    if (guards.length == 0) {
      return getStamp() == validStamp;
    }
    long resumedCount;
    do {
      resumedCount = table.resumedCount.get();
      for (CachedResponse guard : guards) {
        if (guard.getStamp() != guard.validStamp) {
          return false;
        }
      }
      if (getStamp() != validStamp) {
        return false;
      }
    } while (resumedCount != table.resumedCount.get());
    return true;
  }

  public boolean isServable(Clock clock) {
    return (isValidUnderLease(clock) || isValidUnderSecondaryLease(clock)) && !hasExpired(clock);
  }

  boolean hasExpired(Clock clock) {
    return expiry != null && expiry.hasPassed(clock);
  }

  /** Returns whether a lease is all that this response needs to be servable. */
  boolean isRenewable(Clock clock) {
    return isActive() && !hasExpired(clock);
  }

  /**
   * Returns whether every execution of the call between {@code startNs}, when this response already
   * existed, and now must have had this output. That is unknown after a resumption, because an
   * input may have changed and changed back, and near an expiry, because another instance's wall
   * clock may have passed it.
   */
  public boolean isComparable(Clock clock, long startNs) {
    return isValidUnderLease(clock)
        && table.lastResumedNs < startNs
        && (expiry == null || clock.getEpochMs() + MAX_WALL_CLOCK_SKEW_MS < expiry.epochMs());
  }

  /**
   * R8: reads the deadline, then the validity, then the clock. The manager invalidates or suspends
   * before it applies a later lease, so a deadline that was read first is never one that an
   * invalidated response must not use. In the other order, a thread that paused between the reads
   * could pair an old validity with a new lease.
   */
  boolean isValidUnderLease(Clock clock) {
    long deadlineNs = readDeadlineNs(0);
    return isActive() && clock.getMonotonicNs() < deadlineNs;
  }

  /** R26: like {@link #isValidUnderLease}, whether or not the response is suspended. */
  private boolean isValidUnderSecondaryLease(Clock clock) {
    long secondaryNs = readDeadlineNs(Deadlines.SECONDARY_OFFSET);
    return isValid() && clock.getMonotonicNs() < secondaryNs;
  }

  private long readDeadlineNs(int offset) {
    AtomicLongArray deadlinesNs = this.deadlinesNs;
    long deadlineNs = deadlinesNs.get(offset + height);
    for (CachedResponse guard : guards) {
      deadlineNs = Math.min(deadlineNs, deadlinesNs.get(offset + guard.height));
    }
    return deadlineNs;
  }

  /** Returns the object that the runtime derived from the body, such as its decoded form. */
  public @Nullable Object getAttachment() {
    return attachment;
  }

  public void setAttachment(Object attachment) {
    this.attachment = attachment;
  }

  /** Reports the first hit or the removal to {@code observer}. Manager's thread only. */
  public void observeReuse(ReuseObserver observer) {
    if (frequency == 0 && isStored) {
      reuseObserver = observer;
    }
  }

  @Override
  void recordHit() {
    ReuseObserver observer = reuseObserver;
    if (observer != null) {
      reuseObserver = null;
      observer.recordFirstHit();
    }
    Deadlines.markUsed(deadlinesNs);
    super.recordHit();
    for (CachedResponse guard : guards) {
      guard.recordHit();
    }
  }

  @Override
  CachedResponse withoutBody() {
    var copy =
        new CachedResponse(
            table, slot, getKey(), status, NO_BYTES, height, expiry, guards, runCount, deadlinesNs);
    copy.revocation = revocation;
    copy.contentDigest = contentDigest;
    return copy;
  }
}
