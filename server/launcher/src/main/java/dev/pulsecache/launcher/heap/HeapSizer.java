package dev.pulsecache.launcher.heap;

/**
 * Decides when the whole heap is collected. By itself, a collector first fills most of the
 * committed heap, which for a store replica is a quarter of the host's memory.
 *
 * <p>The headroom above the live data is proportional to the square root of the live data times the
 * allocation rate, which minimizes the collectors' CPU time for the memory that all processes use
 * (Kirisame et al., "Optimal Heap Limits for Reducing Browser Memory Use", OOPSLA 2022). The limit
 * never falls below one that has been reached, because that memory stays resident. Not thread-safe.
 */
final class HeapSizer {
  /** Twice the young generation of G1. */
  private static final long MIN_HEADROOM_BYTES = 96 << 20;

  /** The interval between collections when the headroom equals the live data. */
  private static final double REFERENCE_INTERVAL_NS = 40e9;

  private long minLimitBytes;
  private long lastCollectionNs;
  private double bytesPerNs;

  /** The lowest sample since the last collection began. G1 frees memory over several pauses. */
  private long liveBytes;

  HeapSizer(long minHeapBytes, long nowNs) {
    this.minLimitBytes = minHeapBytes;
    this.lastCollectionNs = nowNs;
  }

  /** Records a sample of the used heap. If this returns true, the caller starts a collection. */
  boolean pollCollection(long nowNs, long usedBytes) {
    liveBytes = Math.min(liveBytes, usedBytes);
    long headroomBytes =
        Math.round(Math.sqrt(bytesPerNs * REFERENCE_INTERVAL_NS * (double) liveBytes));
    long limitBytes =
        Math.max(minLimitBytes, liveBytes + Math.max(MIN_HEADROOM_BYTES, headroomBytes));
    if (usedBytes < limitBytes) {
      return false;
    }
    bytesPerNs = (double) (usedBytes - liveBytes) / (double) Math.max(1, nowNs - lastCollectionNs);
    minLimitBytes = limitBytes;
    lastCollectionNs = nowNs;
    liveBytes = usedBytes;
    return true;
  }
}
