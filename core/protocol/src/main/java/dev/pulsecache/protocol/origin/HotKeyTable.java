package dev.pulsecache.protocol.origin;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Estimates the most written keys of the last ten seconds in constant memory, with constant time
 * and no allocation per write. Single-threaded.
 *
 * <p>A key hashes to one bucket, which holds the winner of a Boyer-Moore majority vote. Counts
 * restart when a bucket changes its key, so a collision can hide a key or lower its rate but never
 * raise it.
 */
public final class HotKeyTable {
  private static final int BUCKET_BITS = 10;
  private static final long SECOND_NS = 1_000_000_000;

  /** Ten whole seconds and the current one. */
  private static final int SLOT_COUNT = 11;

  // Fields of a slot.
  private static final int WRITE_COUNT = 0;
  private static final int BARRIER_COUNT = 1;
  private static final int RESULT_COUNT = 2;
  private static final int WIDTH = 3;

  private static final byte[] NO_KEY = {};

  private static final class Bucket {
    final long[] counts = new long[SLOT_COUNT * WIDTH];
    byte[] key = NO_KEY;

    /** Halves every second, so that a key that is no longer written loses its bucket. */
    long voteCount;

    long currentSecond;

    void advanceTo(long nowNs) {
      long second = Math.floorDiv(nowNs, SECOND_NS);
      long elapsedSeconds = Math.min(second - currentSecond, SLOT_COUNT);
      currentSecond = second;
      for (long age = 0; age < elapsedSeconds; age++) {
        int offset = getOffset(second - age);
        Arrays.fill(counts, offset, offset + WIDTH, 0);
        voteCount /= 2;
      }
    }

    void addCount(int field, long count) {
      counts[getOffset(currentSecond) + field] += count;
    }

    long sumSlots(int field) {
      long sum = 0;
      for (int index = field; index < counts.length; index += WIDTH) {
        sum += counts[index];
      }
      return sum;
    }

    HotKey toHotKey(double windowS) {
      return new HotKey(
          key,
          (double) sumSlots(WRITE_COUNT) / windowS,
          (double) sumSlots(RESULT_COUNT) / (double) Math.max(1, sumSlots(BARRIER_COUNT)));
    }

    private static int getOffset(long second) {
      return Math.floorMod(second, SLOT_COUNT) * WIDTH;
    }
  }

  private final List<Bucket> buckets =
      Stream.generate(Bucket::new).limit(1L << BUCKET_BITS).toList();

  public void recordWrite(byte[] key, long nowNs) {
    Bucket bucket = getBucket(key, nowNs);
    if (!Arrays.equals(bucket.key, key)) {
      if (bucket.voteCount > 0) {
        bucket.voteCount--;
        return;
      }
      bucket.key = key;
      Arrays.fill(bucket.counts, 0);
    }
    bucket.voteCount++;
    bucket.addCount(WRITE_COUNT, 1);
  }

  public void recordBarrier(byte[] key, long nowNs) {
    addCount(key, BARRIER_COUNT, 1, nowNs);
  }

  public void recordInvalidatedResults(byte[] key, int resultCount, long nowNs) {
    addCount(key, RESULT_COUNT, resultCount, nowNs);
  }

  public List<HotKey> listHotKeys(int maxCount, long nowNs) {
    buckets.forEach(bucket -> bucket.advanceTo(nowNs));
    double windowS = SLOT_COUNT - 1 + (double) Math.floorMod(nowNs, SECOND_NS) / SECOND_NS;
    return buckets.stream()
        .map(bucket -> bucket.toHotKey(windowS))
        .filter(hotKey -> hotKey.writeRate() > 0)
        .sorted(Comparator.comparingDouble(HotKey::writeRate).reversed())
        .limit(maxCount)
        .toList();
  }

  private void addCount(byte[] key, int field, int count, long nowNs) {
    Bucket bucket = getBucket(key, nowNs);
    if (Arrays.equals(bucket.key, key)) {
      bucket.addCount(field, count);
    }
  }

  private Bucket getBucket(byte[] key, long nowNs) {
    // Fibonacci hashing spreads keys that differ only in their last bytes.
    Bucket bucket =
        buckets.get((Arrays.hashCode(key) * 0x9E3779B9) >>> (Integer.SIZE - BUCKET_BITS));
    bucket.advanceTo(nowNs);
    return bucket;
  }
}
