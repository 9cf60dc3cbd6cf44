package dev.pulsecache.simulator.model;

import dev.pulsecache.protocol.manager.Outcome;
import java.nio.ByteBuffer;

/**
 * The content of a response.
 *
 * @param expiryNs the true time at which the first of the handlers beneath it would answer
 *     differently because of its wall clock
 */
public record Body(long value, long expiryNs) {
  public static final long NO_EXPIRY = Long.MAX_VALUE;

  /** The value of every response that is derived from a caught error. No other is negative. */
  public static final long FALLBACK = -1;

  /** Returns whether {@code outcome} is a key without content, which stands for a database row. */
  public static boolean isExternal(Outcome outcome) {
    return outcome.status().isCacheable() && outcome.body().length == 0;
  }

  public static Body decode(byte[] bytes) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    return new Body(buffer.getLong(), buffer.getLong());
  }

  /** Encodes the response to {@code call}. The length varies between calls. */
  public byte[] encode(CallNode call) {
    int length = 2 * Long.BYTES * (1 + call.index() % 4);
    return ByteBuffer.allocate(length).putLong(value).putLong(expiryNs).array();
  }
}
