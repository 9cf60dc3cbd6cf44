package dev.pulsecache.store;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The form in which a value stays on the heap: the array itself if it is small, or else an array of
 * chunks. Collectors give a large array whole regions, so under G1 a value of 530 KB would occupy 1
 * MiB. Chunks occupy what they are counted for, under any collector and region size.
 */
final class StoredValues {
  private static final int CHUNK_BYTES = 32 << 10;

  private StoredValues() {}

  static Object packValue(byte[] value) {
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
    return stored instanceof byte[][] chunks
        ? (chunks.length - 1) * CHUNK_BYTES + chunks[chunks.length - 1].length
        : ((byte[]) stored).length;
  }
}
