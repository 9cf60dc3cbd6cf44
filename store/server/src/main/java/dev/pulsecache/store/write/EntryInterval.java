package dev.pulsecache.store.write;

/**
 * The least time from one log entry to the next. An entry costs a sync and two packets per replica
 * whatever its size, so concurrent writes wait for each other, in proportion to the time that a
 * commit takes anyway. A lone writer never waits. Event loop only. See journal/store-writes.md.
 */
final class EntryInterval {
  private static final long MIN_INTERVAL_PER_WRITE_NS = 500_000;
  private static final long MAX_INTERVAL_PER_WRITE_NS = 3_000_000;

  /** A commit on one machine takes about this long, and has no packets to save. */
  private static final long LOCAL_COMMIT_NS = 1_000_000;

  private static final int MAX_COUNTED_WRITE_COUNT = 4;

  /** From this size, an entry's own cost is small, and waiting would slow down a bulk writer. */
  private static final int LARGE_ENTRY_WRITE_COUNT = 64;

  private static final int SMOOTHING_DIVISOR = 8;

  private long intervalPerWriteNs = MIN_INTERVAL_PER_WRITE_NS;

  void recordCommit(long commitNs) {
    long sampleNs =
        Math.clamp(
            commitNs - LOCAL_COMMIT_NS, MIN_INTERVAL_PER_WRITE_NS, MAX_INTERVAL_PER_WRITE_NS);
    intervalPerWriteNs += (sampleNs - intervalPerWriteNs) / SMOOTHING_DIVISOR;
  }

  /** Returns the interval after an entry with {@code writeCount} writes. */
  long computeIntervalNs(int writeCount) {
    return Math.min(writeCount, MAX_COUNTED_WRITE_COUNT)
        * (writeCount < LARGE_ENTRY_WRITE_COUNT ? intervalPerWriteNs : MIN_INTERVAL_PER_WRITE_NS);
  }
}
