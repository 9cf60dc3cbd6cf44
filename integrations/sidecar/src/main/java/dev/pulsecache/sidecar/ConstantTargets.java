package dev.pulsecache.sidecar;

import dev.pulsecache.runtime.ServiceNode;
import dev.pulsecache.sidecar.api.HttpMessage;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Drops the responses for a target of a constant path. That scans the cache, so it is skipped
 * unless a target with the same hash bucket has been read since the last scan. Thread-safe.
 */
final class ConstantTargets {
  private static final int BUCKET_COUNT = 4096;

  private final ServiceNode node;
  private final AtomicLongArray readCounts = new AtomicLongArray(BUCKET_COUNT);

  /** The read count at the start of the bucket's last completed scan. */
  private final AtomicLongArray clearedReadCounts = new AtomicLongArray(BUCKET_COUNT);

  ConstantTargets(ServiceNode node) {
    this.node = node;
  }

  /** Must precede the request to the application. */
  void recordRead(String target) {
    readCounts.incrementAndGet(getBucket(target));
  }

  /** Blocks until this instance serves no earlier response for {@code target}. */
  void dropResponses(String target) {
    int bucket = getBucket(target);
    long readCount = readCounts.get(bucket);
    if (readCount > clearedReadCounts.get(bucket)) {
      node.clearCache(
              key ->
                  node.findEndpoint(key.getEndpoint()) != null
                      && getBucket(HttpMessage.CODEC.decode(key.getArgument()).getTarget())
                          == bucket)
          .join();
      clearedReadCounts.accumulateAndGet(bucket, readCount, Math::max);
    }
  }

  private static int getBucket(String target) {
    return Math.floorMod(target.hashCode(), BUCKET_COUNT);
  }
}
