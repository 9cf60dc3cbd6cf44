package dev.pulsecache.store.write;

/** Counts the rows that were evaluated and are not yet applied. Thread-safe. */
public final class PendingRows {
  /** The heap bytes of rows and results beyond those of their requests, which the queues count. */
  private long producedBytes;

  private long growthBytes;

  /** The share of one batch. */
  public final class Reservation {
    private long ownProducedBytes;
    private long ownGrowthBytes;
    private boolean isReleased;

    /**
     * Returns false, with no effect, if the produced bytes of all batches would exceed their limit.
     */
    boolean tryAdd(long addedProducedBytes, long addedGrowthBytes) {
      synchronized (PendingRows.this) {
        // The largest write alone may exceed the limit.
        if (isReleased
            || (producedBytes > 0
                && addedProducedBytes > 0
                && producedBytes + addedProducedBytes > WriteQueues.MAX_TOTAL_BYTES)) {
          return false;
        }
        producedBytes += addedProducedBytes;
        ownProducedBytes += addedProducedBytes;
        growthBytes += addedGrowthBytes;
        ownGrowthBytes += addedGrowthBytes;
        return true;
      }
    }

    /** Returns the heap bytes that the pending rows of all batches will add to the shard. */
    long getTotalGrowthBytes() {
      synchronized (PendingRows.this) {
        return growthBytes;
      }
    }

    void release() {
      synchronized (PendingRows.this) {
        producedBytes -= ownProducedBytes;
        growthBytes -= ownGrowthBytes;
        isReleased = true;
      }
    }
  }
}
