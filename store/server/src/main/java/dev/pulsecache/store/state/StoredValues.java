package dev.pulsecache.store.state;

import dev.pulsecache.api.internal.RowStamp;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The form in which a value stays on the heap: the array itself if it is small, or else an array of
 * chunks. Collectors give a large array whole regions, so under G1 a value of 530 KB would occupy 1
 * MiB. Chunks occupy what they are counted for, under any collector and region size.
 *
 * <p>A value whose stamp is not {@link RowStamp#FIRST_PLAIN} is wrapped in an object of 16 or 24
 * bytes.
 */
final class StoredValues {
  private static final int CHUNK_BYTES = 32 << 10;

  private record Stamped(Object content, RowStamp stamp) {}

  private StoredValues() {}

  /** {@code stamp} should be an instance that other rows share. */
  static Object packValue(byte[] value, RowStamp stamp) {
    Object content = packContent(value);
    return stamp.equals(RowStamp.FIRST_PLAIN) ? content : new Stamped(content, stamp);
  }

  static RowStamp getStamp(@Nullable Object stored) {
    return switch (stored) {
      case null -> RowStamp.NONE;
      case Stamped stamped -> stamped.stamp;
      default -> RowStamp.FIRST_PLAIN;
    };
  }

  static Object packContent(byte[] value) {
    if (value.length <= CHUNK_BYTES) {
      return value;
    }
    var chunks = new byte[Math.ceilDiv(value.length, CHUNK_BYTES)][];
    for (int index = 0; index < chunks.length; index++) {
      int start = index * CHUNK_BYTES;
      chunks[index] = Arrays.copyOfRange(value, start, Math.min(start + CHUNK_BYTES, value.length));
    }
    return chunks;
  }

  static byte @Nullable [] unpackValue(@Nullable Object stored) {
    if (stored instanceof Stamped stamped) {
      return unpackValue(stamped.content);
    }
    if (!(stored instanceof byte[][] chunks)) {
      return (byte[]) stored;
    }
    ByteBuffer value = ByteBuffer.allocate(getLength(chunks));
    for (byte[] chunk : chunks) {
      value.put(chunk);
    }
    return value.array();
  }

  static int getLength(Object stored) {
    if (stored instanceof Stamped stamped) {
      return getLength(stamped.content);
    }
    return stored instanceof byte[][] chunks
        ? (chunks.length - 1) * CHUNK_BYTES + chunks[chunks.length - 1].length
        : ((byte[]) stored).length;
  }
}
