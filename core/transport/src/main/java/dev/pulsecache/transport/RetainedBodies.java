package dev.pulsecache.transport;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.pulsecache.protocol.HeapBytes;
import java.util.IdentityHashMap;

/**
 * Limits the memory of large responses that wait for slow receivers. An array that several
 * responses share, as cache hits do, counts once. Thread-safe.
 */
public final class RetainedBodies {
  /** By default, smaller bodies are neither counted nor refused. */
  public static final int MIN_BODY_BYTES = 32 << 10;

  private final long limitBytes;
  private final int minBodyBytes;

  @GuardedBy("this")
  private final IdentityHashMap<byte[], Integer> referenceCounts = new IdentityHashMap<>();

  @GuardedBy("this")
  private long usedBytes;

  public RetainedBodies(long limitBytes) {
    this(limitBytes, MIN_BODY_BYTES);
  }

  public RetainedBodies(long limitBytes, int minBodyBytes) {
    this.limitBytes = limitBytes;
    this.minBodyBytes = minBodyBytes;
  }

  /**
   * Counts {@code body} until {@link #releaseBody}, and returns whether it is within the limit. The
   * caller releases it in either case.
   */
  public boolean retainBody(byte[] body) {
    if (body.length < minBodyBytes) {
      return true;
    }
    synchronized (this) {
      return referenceCounts.merge(body, 1, Integer::sum) > 1
          || addBytes(HeapBytes.getArrayBytes(body.length));
    }
  }

  @GuardedBy("this")
  private boolean addBytes(long byteCount) {
    usedBytes += byteCount;
    return usedBytes <= Math.max(limitBytes, byteCount);
  }

  public void releaseBody(byte[] body) {
    if (body.length < minBodyBytes) {
      return;
    }
    synchronized (this) {
      if (referenceCounts.compute(body, (_, count) -> count == 1 ? null : count - 1) == null) {
        usedBytes -= HeapBytes.getArrayBytes(body.length);
      }
    }
  }

  /** Returns whether more than half of the limit is used. */
  public synchronized boolean isAboveHalfOfLimit() {
    return usedBytes > limitBytes / 2;
  }

  public String describeLimit() {
    return "responses that wait for slow receivers are at the limit of " + limitBytes + " bytes";
  }
}
