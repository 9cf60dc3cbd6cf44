package dev.pulsecache.postgres.analysis;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.UUID;

/**
 * Computes {@code hash_array_extended(ARRAY[value], seed)} as a little-endian server with a UTF-8
 * database does: a variant of Bob Jenkins's lookup3. Hash partitions store rows by this function,
 * so PostgreSQL cannot change it. {@link Catalog} still compares one result with the server's.
 */
public final class KeyHash {
  private static final int BLOCK_BYTES = 12;
  private static final int INITIAL_STATE = 0x9e3779b9 + 3_923_095;
  private static final int[] MIX_ROTATIONS = {4, 6, 8, 16, 19, 4};
  private static final int[] FINAL_ROTATIONS = {14, 11, 25, 16, 4, 14, 24};

  /** An array of one element has that element's hash plus this. */
  private static final long ARRAY_OFFSET = 31;

  private KeyHash() {}

  public static long hashInteger(long value, long seed) {
    int highHalf = (int) (value >> 32);
    int folded = (int) value ^ (value < 0 ? ~highHalf : highHalf);
    return hashBytes(
        ByteBuffer.allocate(4).order(ByteOrder.LITTLE_ENDIAN).putInt(folded).array(), seed);
  }

  public static long hashText(String value, long seed) {
    return hashBytes(value.getBytes(UTF_8), seed);
  }

  public static long hashUuid(UUID value, long seed) {
    return hashBytes(
        ByteBuffer.allocate(16)
            .putLong(value.getMostSignificantBits())
            .putLong(value.getLeastSignificantBits())
            .array(),
        seed);
  }

  private static long hashBytes(byte[] bytes, long seed) {
    int[] state = new int[3];
    Arrays.fill(state, INITIAL_STATE + bytes.length);
    if (seed != 0) {
      state[0] += (int) (seed >> 32);
      state[1] += (int) seed;
      mixState(state);
    }
    int tailStart = bytes.length - bytes.length % BLOCK_BYTES;
    for (int index = 0; index < bytes.length; index++) {
      int offset = index % BLOCK_BYTES;
      // An incomplete block skips the lowest byte of the third word.
      int shift = 8 * (offset % 4 + (index >= tailStart && offset >= 8 ? 1 : 0));
      state[offset / 4] += Byte.toUnsignedInt(bytes[index]) << shift;
      if (offset == BLOCK_BYTES - 1) {
        mixState(state);
      }
    }
    for (int step = 0; step < FINAL_ROTATIONS.length; step++) {
      int source = state[(step + 1) % 3];
      int target = (step + 2) % 3;
      state[target] = (state[target] ^ source) - Integer.rotateLeft(source, FINAL_ROTATIONS[step]);
    }
    return ARRAY_OFFSET + (((long) state[1] << 32) | Integer.toUnsignedLong(state[2]));
  }

  private static void mixState(int[] state) {
    for (int step = 0; step < MIX_ROTATIONS.length; step++) {
      int source = state[(step + 2) % 3];
      state[step % 3] =
          (state[step % 3] - source) ^ Integer.rotateLeft(source, MIX_ROTATIONS[step]);
      state[(step + 2) % 3] += state[(step + 1) % 3];
    }
  }
}
