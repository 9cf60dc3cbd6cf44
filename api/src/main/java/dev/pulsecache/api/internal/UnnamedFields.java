package dev.pulsecache.api.internal;

import dev.pulsecache.api.Codec;
import java.util.Arrays;
import java.util.List;

/**
 * Protects the fields of a custom format that has no JSON names. A codec is deterministic, so a
 * value that shrinks when it is decoded and encoded is another version's, and may have lost a
 * field. The bytes are not mutated as in {@link CustomFields}, since a changed length could fill
 * the heap.
 */
public final class UnnamedFields {
  /** A dropped field may change a length or a version. More changes are another encoding. */
  private static final int MAX_NEW_BYTE_COUNT = 2;

  private UnnamedFields() {}

  /** Returns whether the application's own code decodes all or part of a value of {@code codec}. */
  public static boolean hasCustomFormat(Codec<?> codec) {
    RowSchema schema = JsonCodec.findSchema(codec);
    return schema != null && schema.hasCustomMapping();
  }

  /** Returns whether {@code codec} drops bytes of {@code encoded}, or elements of a JSON array. */
  public static boolean dropsField(Codec<?> codec, byte[] encoded) {
    if (!hasCustomFormat(codec)) {
      return false;
    }
    byte[] reencoded = CustomFields.tryReencode(codec, encoded);
    if (reencoded == null || reencoded.length >= encoded.length) {
      return false;
    }
    Object tree = JsonTrees.tryParseStructure(encoded);
    return tree == null
        ? countNewBytes(encoded, reencoded) <= MAX_NEW_BYTE_COUNT
        : (tree instanceof List<?> elements
            && JsonTrees.tryParseStructure(reencoded) instanceof List<?> remaining
            && remaining.size() < elements.size());
  }

  /** Returns the size of the multiset difference {@code reencoded - encoded}. */
  private static int countNewBytes(byte[] encoded, byte[] reencoded) {
    int[] counts = new int[1 << Byte.SIZE];
    for (byte value : reencoded) {
      counts[Byte.toUnsignedInt(value)]++;
    }
    for (byte value : encoded) {
      counts[Byte.toUnsignedInt(value)]--;
    }
    return Arrays.stream(counts).filter(count -> count > 0).sum();
  }

  /** Throws {@link UnknownFieldException} if {@link #dropsField} holds. */
  public static void checkNoDroppedField(Codec<?> codec, byte[] encoded, String description) {
    if (dropsField(codec, encoded)) {
      throw new UnknownFieldException(
          description
              + " has data that this version's codec does not encode again and would lose; finish the"
              + " deployment, or delete and put the row in one batch");
    }
  }
}
