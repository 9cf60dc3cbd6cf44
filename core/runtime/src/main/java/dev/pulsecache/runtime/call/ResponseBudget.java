package dev.pulsecache.runtime.call;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.manager.Outcome;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Limits the memory of the requests, responses and decoded values that running handlers hold. Large
 * consumers are refused first, and each endpoint leaves room for the others. Lock-free.
 */
public final class ResponseBudget {
  /** What a call retains besides its response. */
  static final int CALL_OVERHEAD_BYTES = 128;

  /** What the read set retains for a hit. */
  static final int HIT_OVERHEAD_BYTES = 8;

  /** The limit on running handlers covers this much per run. */
  static final int UNCOUNTED_BYTES = 2048;

  private static final int MAX_SMALL_ACCOUNT_BYTES = 256 << 10;
  private static final long RELEASED = Long.MIN_VALUE;

  private final long limitBytes;

  /** Both the limit of one account, and the use above which only small accounts grow. */
  private final long largeLimitBytes;

  private final AtomicLong usedBytes = new AtomicLong();

  ResponseBudget(long limitBytes) {
    this.limitBytes = limitBytes;
    this.largeLimitBytes = limitBytes / 4 * 3;
  }

  /**
   * The accounts of one endpoint. One of them grows only while the others hold less than is free.
   */
  public final class Share {
    private final AtomicLong shareBytes = new AtomicLong();

    public Account openAccount() {
      return new Account(this);
    }
  }

  /** The memory of one handler run, one waiting request, or one value that runs share. */
  public final class Account {
    final Share share;
    private final AtomicLong chargedBytes = new AtomicLong(-UNCOUNTED_BYTES);
    private final AtomicInteger referenceCount = new AtomicInteger(1);

    private Account(Share share) {
      this.share = share;
    }

    /** Returns null if {@code byteCount} more bytes fit, or else the failure to report. */
    public @Nullable Outcome tryCharge(long byteCount) {
      long accountBytes = addBytes(byteCount);
      Outcome refusal = byteCount > 0 ? findRefusal(accountBytes) : null;
      if (refusal != null) {
        addBytes(-byteCount);
      }
      return refusal;
    }

    private @Nullable Outcome findRefusal(long accountBytes) {
      if (accountBytes <= 0) {
        return null;
      }
      if (accountBytes > largeLimitBytes) {
        return Failures.create(
            Status.LIMIT_EXCEEDED,
            "the request of one handler run and the responses to it are above the limit of %d bytes, 1/8 of the heap"
                .formatted(largeLimitBytes));
      }
      long totalBytes = usedBytes.get();
      long maxBytes = accountBytes > MAX_SMALL_ACCOUNT_BYTES ? largeLimitBytes : limitBytes;
      if (totalBytes > maxBytes) {
        return Failures.create(
            Status.OVERLOADED,
            "the responses to running handlers are at the limit of " + maxBytes + " bytes");
      }
      if (share.shareBytes.get() - accountBytes > limitBytes - totalBytes) {
        return Failures.create(
            Status.OVERLOADED,
            "the responses to running handlers of this endpoint are at their share of the limit of "
                + limitBytes
                + " bytes");
      }
      return null;
    }

    /** Counts memory that cannot be refused or, if negative, is free again. Returns the balance. */
    @CanIgnoreReturnValue
    long addBytes(long byteCount) {
      long previousBytes = chargedBytes.get();
      while (previousBytes != RELEASED
          && !chargedBytes.compareAndSet(previousBytes, previousBytes + byteCount)) {
        previousBytes = chargedBytes.get();
      }
      if (previousBytes == RELEASED) {
        return 0;
      }
      addToTotals(Math.max(0, previousBytes + byteCount) - Math.max(0, previousBytes));
      return previousBytes + byteCount;
    }

    /**
     * Returns whether an upper bound of {@code byteCount} may stand for a size. Such bounds take at
     * most about an eighth of the budget, and a 48th of one account's limit.
     */
    boolean hasRoomForBound(long byteCount) {
      return chargedBytes.get() + byteCount <= limitBytes / 64
          && usedBytes.get() + byteCount <= limitBytes / 8;
    }

    /** Returns the most that an estimate may charge, so that it alone fails no run. */
    long getMaxEstimateBytes() {
      return Math.clamp(largeLimitBytes - Math.max(0, chargedBytes.get()), 0, largeLimitBytes / 4);
    }

    /** Returns how much of the pages that a run has read is assumed to be still in use. */
    long getMaxPageBytes() {
      return largeLimitBytes / 8;
    }

    /** Adds a reference for {@link #release} to remove, unless the last one has been removed. */
    boolean tryRetain() {
      return referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
    }

    /** Removes a reference. After the last one, the account's bytes are free. */
    public void release() {
      if (referenceCount.decrementAndGet() == 0) {
        addToTotals(-Math.max(0, chargedBytes.getAndSet(RELEASED)));
      }
    }

    private void addToTotals(long byteCount) {
      if (byteCount != 0) {
        usedBytes.addAndGet(byteCount);
        share.shareBytes.addAndGet(byteCount);
      }
    }
  }
}
