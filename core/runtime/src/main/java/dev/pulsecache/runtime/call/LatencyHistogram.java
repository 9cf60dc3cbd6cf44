package dev.pulsecache.runtime.call;

import java.util.Arrays;
import java.util.List;

/** Counts durations in fixed buckets. One thread writes; others may read slightly old values. */
public final class LatencyHistogram {
  /** The inclusive upper limit of each bucket but the last, which has none. */
  public static final List<Long> LIMITS_US =
      List.of(
          500L,
          1000L,
          2000L,
          5000L,
          10_000L,
          25_000L,
          50_000L,
          100_000L,
          250_000L,
          500_000L,
          1_000_000L,
          2_500_000L,
          5_000_000L,
          10_000_000L,
          60_000_000L);

  private static final long[] LIMITS_NS =
      LIMITS_US.stream().mapToLong(limitUs -> 1000 * limitUs).toArray();

  private final long[] counts = new long[LIMITS_NS.length + 1];

  public static double getMaxLimitMs() {
    return LIMITS_US.getLast() / 1000.0;
  }

  public void recordDuration(long durationNs) {
    int index = 0;
    while (index < LIMITS_NS.length && durationNs > LIMITS_NS[index]) {
      index++;
    }
    counts[index]++;
  }

  /** Returns the number of durations above {@code limitUs}, which is one of {@link #LIMITS_US}. */
  public long getCountAbove(long limitUs) {
    return Arrays.stream(counts, LIMITS_US.indexOf(limitUs) + 1, counts.length).sum();
  }

  /** Returns the count of the buckets up to and including {@code index}. */
  public long getCumulativeCount(int index) {
    return Arrays.stream(counts, 0, index + 1).sum();
  }
}
