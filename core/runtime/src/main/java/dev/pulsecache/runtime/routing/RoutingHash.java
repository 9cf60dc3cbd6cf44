package dev.pulsecache.runtime.routing;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import org.jspecify.annotations.Nullable;

/** The hashes of routing. They are the same in every process. */
public final class RoutingHash {
  private static final Hasher64 HASHER = Hashing.komihash5_0();

  private RoutingHash() {}

  /** Returns the hash of {@code routingKey}, or of the encoded request if the key is null. */
  public static long hashRequest(@Nullable Object routingKey, byte[] request) {
    if (routingKey == null) {
      return HASHER.hashBytesToLong(request);
    }
    return routingKey instanceof Number number
        ? number.longValue()
        : hashName(routingKey.toString());
  }

  static long hashName(String name) {
    return HASHER.hashCharsToLong(name);
  }

  static long hashPair(long first, long second) {
    return HASHER.hashLongLongToLong(first, second);
  }
}
