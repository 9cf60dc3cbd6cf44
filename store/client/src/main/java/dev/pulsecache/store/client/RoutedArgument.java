package dev.pulsecache.store.client;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The argument of a store call on the wire.
 *
 * @param rangeVersion the version at which the client's map assigns the partition to the shard
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record RoutedArgument(CallExtent extent, int rangeVersion, byte[] argument) {
  /** No key or message starts with this byte. */
  private static final byte MARKER = 2;

  static final int HEADER_BYTES = 1 + Long.BYTES + Integer.BYTES;

  /** Only a probe, which is empty, lacks the header. No shard has the ownership hash -1. */
  public static RoutedArgument decode(byte[] bytes) {
    if (bytes.length < HEADER_BYTES || bytes[0] != MARKER) {
      return new RoutedArgument(
          bytes.length == 0 ? new CallExtent.Unchecked() : new CallExtent.WholeShard(-1), 0, bytes);
    }
    ByteBuffer header = ByteBuffer.wrap(bytes).position(1);
    return new RoutedArgument(
        CallExtent.decode(header.getLong()),
        header.getInt(),
        Arrays.copyOfRange(bytes, HEADER_BYTES, bytes.length));
  }

  public byte[] encode() {
    return ByteBuffer.allocate(HEADER_BYTES + argument.length)
        .put(MARKER)
        .putLong(extent.encode())
        .putInt(rangeVersion)
        .put(argument)
        .array();
  }
}
