package dev.pulsecache.runtime.routing;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.pulsecache.api.Key;
import org.jspecify.annotations.Nullable;

/** The hashes of routing. They are the same in every process. */
public final class RoutingHash {
  private static final Hasher64 HASHER = Hashing.komihash5_0();

  private RoutingHash() {}

  /**
   * Returns the hash of {@code routingKey}, or of the encoded request if the key is null.
   *
   * @param initialShardCount that of the store, or 0 without one
   */
  public static long hashRequest(
      @Nullable Object routingKey, byte[] request, int initialShardCount) {
    return switch (routingKey) {
      case null -> HASHER.hashBytesToLong(request);
      case Number number -> number.longValue();
      case Key<?> key -> hashPartition(key.getPartitionHash(), Math.max(1, initialShardCount));
      default -> hashName(routingKey.toString());
    };
  }

  /**
   * Puts the store's partitions on the ring in their order, so that the rows of one instance are on
   * few shards. See journal/routing-by-partition.md.
   */
  private static long hashPartition(long partitionHash, int initialShardCount) {
    long shardSize = Long.divideUnsigned(-1L, initialShardCount);
    return KeyRing.toRoutingHash(
        Math.floorMod(partitionHash, initialShardCount) * shardSize
            + Long.divideUnsigned(partitionHash, initialShardCount));
  }

  static long hashName(String name) {
    return HASHER.hashCharsToLong(name);
  }

  static long hashPair(long first, long second) {
    return HASHER.hashLongLongToLong(first, second);
  }
}
