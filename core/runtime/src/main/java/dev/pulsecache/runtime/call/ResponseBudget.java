package dev.pulsecache.runtime.call;

import dev.pulsecache.protocol.Outcome;
import dev.pulsecache.protocol.Status;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Limits the memory of the responses that running handlers have received or produced. Large
 * consumers are refused first, so ordinary requests continue. Thread-safe.
 */
final class ResponseBudget {
  /** What a call retains besides its response. */
  static final int CALL_OVERHEAD_BYTES = 128;

  /** What the read set retains for a hit. */
  static final int HIT_OVERHEAD_BYTES = 8;

  /** The limit on running handlers covers this much per run. */
  private static final int UNCOUNTED_BYTES = 2048;

  private static final int MAX_SMALL_ACCOUNT_BYTES = 256 << 10;

  private final long limitBytes;

  /** Both the limit of one account, and the use above which only small accounts grow. */
  private final long largeLimitBytes;

  private final AtomicLong usedBytes = new AtomicLong();

  ResponseBudget(long limitBytes) {
    this.limitBytes = limitBytes;
    this.largeLimitBytes = limitBytes / 4 * 3;
  }

  /** The share of one handler run. Not thread-safe. */
  final class Account {
    private long chargedBytes = -UNCOUNTED_BYTES;

    /** Returns null if {@code byteCount} more bytes fit, or else the failure to report. */
    @Nullable Outcome tryCharge(long byteCount) {
      long totalBytes = chargedBytes + byteCount;
      if (totalBytes > largeLimitBytes) {
        return Failures.create(
            Status.LIMIT_EXCEEDED,
            "the responses to one handler run are above the limit of %d bytes, 1/8 of the heap"
                .formatted(largeLimitBytes));
      }
      long addedBytes = totalBytes - Math.max(0, chargedBytes);
      long maxBytes = totalBytes > MAX_SMALL_ACCOUNT_BYTES ? largeLimitBytes : limitBytes;
      if (addedBytes > 0 && usedBytes.addAndGet(addedBytes) > maxBytes) {
        usedBytes.addAndGet(-addedBytes);
        return Failures.create(
            Status.OVERLOADED,
            "the responses to running handlers are at the limit of " + maxBytes + " bytes");
      }
      chargedBytes = totalBytes;
      return null;
    }

    void release() {
      if (chargedBytes > 0) {
        usedBytes.addAndGet(-chargedBytes);
        chargedBytes = 0;
      }
    }
  }
}
