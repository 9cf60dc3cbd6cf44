package dev.pulsecache.protocol;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;

/**
 * The identity of a call: an endpoint name and its encoded request. Equality compares both in full.
 * The order is by endpoint, then by unsigned argument bytes.
 */
public final class CallKey implements Comparable<CallKey> {
  public static final Hasher64 HASHER = Hashing.komihash5_0();

  private final String endpoint;
  private final byte[] argument;
  private final int hash;

  /** Takes ownership of {@code argument}, which must not be modified afterwards. */
  public CallKey(String endpoint, byte[] argument) {
    this.endpoint = endpoint;
    this.argument = argument;
    this.hash = HASHER.hashBytesToInt(argument) + 31 * endpoint.hashCode();
  }

  /** Returns the name in the form {@code service.method}. */
  public String getEndpoint() {
    return endpoint;
  }

  /** Returns the encoded request without copying it. The caller must not modify it. */
  public byte[] getArgument() {
    return argument;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof CallKey key
        && hash == key.hash
        && endpoint.equals(key.endpoint)
        && Arrays.equals(argument, key.argument);
  }

  @Override
  public int hashCode() {
    return hash;
  }

  @Override
  public int compareTo(CallKey other) {
    int order = endpoint.compareTo(other.endpoint);
    return order != 0 ? order : Arrays.compareUnsigned(argument, other.argument);
  }

  /** Omits the argument, which may hold user data. */
  @Override
  public String toString() {
    return endpoint + "#" + Integer.toHexString(hash);
  }
}
