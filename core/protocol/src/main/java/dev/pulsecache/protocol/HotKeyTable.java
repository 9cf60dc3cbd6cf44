package dev.pulsecache.protocol;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Estimates the most written keys in constant memory, with constant time and no allocation per
 * write. Single-threaded.
 *
 * <p>A key hashes to one bucket, which holds the winner of a Boyer-Moore majority vote. Counts
 * decay exponentially, and restart when a bucket changes its key, so a collision can hide a key or
 * lower its rate but never raise it.
 */
final class HotKeyTable {
  private static final int BUCKET_BITS = 10;
  private static final double DECAY_TIME_S = 10;
  private static final double MIN_REPORTED_COUNT = 0.5;
  private static final byte[] NO_KEY = {};

  private static final class Bucket {
    byte[] key = NO_KEY;
    double voteCount;
    double barrierCount;
    double grantCount;
    long updatedNs;

    void applyDecay(long nowNs) {
      double factor = Math.exp(Math.min(0, updatedNs - nowNs) / (DECAY_TIME_S * 1e9));
      voteCount *= factor;
      barrierCount *= factor;
      grantCount *= factor;
      updatedNs = nowNs;
    }

    HotKey toHotKey() {
      return new HotKey(key, barrierCount / DECAY_TIME_S, grantCount / barrierCount);
    }
  }

  private final List<Bucket> buckets =
      Stream.generate(Bucket::new).limit(1L << BUCKET_BITS).toList();

  void recordBarrier(byte[] key, long grantCount, long nowNs) {
    // Fibonacci hashing spreads keys that differ only in their last bytes.
    Bucket bucket =
        buckets.get((Arrays.hashCode(key) * 0x9E3779B9) >>> (Integer.SIZE - BUCKET_BITS));
    bucket.applyDecay(nowNs);
    if (Arrays.equals(bucket.key, key)) {
      bucket.voteCount++;
      bucket.barrierCount++;
      bucket.grantCount += (double) grantCount;
    } else if (bucket.voteCount >= 1) {
      bucket.voteCount--;
    } else {
      bucket.key = key;
      bucket.voteCount = 1;
      bucket.barrierCount = 1;
      bucket.grantCount = (double) grantCount;
    }
  }

  List<HotKey> listHotKeys(int maxCount, long nowNs) {
    buckets.forEach(bucket -> bucket.applyDecay(nowNs));
    return buckets.stream()
        .filter(bucket -> bucket.barrierCount >= MIN_REPORTED_COUNT)
        .map(Bucket::toHotKey)
        .sorted(Comparator.comparingDouble(HotKey::barrierRate).reversed())
        .limit(maxCount)
        .toList();
  }
}
