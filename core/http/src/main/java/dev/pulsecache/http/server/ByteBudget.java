package dev.pulsecache.http.server;

import java.util.concurrent.atomic.AtomicLong;

/** Counts reserved bytes. Thread-safe. */
public final class ByteBudget {
  private final AtomicLong reservedBytes = new AtomicLong();

  /** Reserves {@code byteCount} unless the total would exceed {@code limitBytes}. */
  public boolean tryReserve(int byteCount, long limitBytes) {
    boolean fits = reservedBytes.addAndGet(byteCount) <= limitBytes;
    if (!fits) {
      releaseBytes(byteCount);
    }
    return fits;
  }

  long getReservedBytes() {
    return reservedBytes.get();
  }

  public void releaseBytes(int byteCount) {
    if (byteCount > 0) {
      reservedBytes.addAndGet(-byteCount);
    }
  }
}
