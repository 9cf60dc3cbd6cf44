package dev.pulsecache.api.internal;

import dev.pulsecache.api.Codec;
import dev.pulsecache.api.Table;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A stored row that may have fields of another version, which its decoded value lacks. */
public final class PartialRow {
  private final Table<?> table;
  private final RowSchema schema;
  private final byte[] stored;

  private PartialRow(Table<?> table, RowSchema schema, byte[] stored) {
    this.table = table;
    this.schema = schema;
    this.stored = stored;
  }

  /** Returns null if {@code value}, which was decoded from {@code stored}, has all its fields. */
  public static <V> @Nullable PartialRow findPartialRow(Table<V> table, byte[] stored, V value) {
    RowSchema schema = table.getRowType().findSchema(stored);
    if (schema == null) {
      return null;
    }
    boolean isComplete =
        schema.hasCustomMapping()
            ? reproducesBytes(table.getCodec(), value, stored)
            : schema.findUnknownField(schema.getRootIndex(), stored) == null;
    return isComplete ? null : new PartialRow(table, schema, stored);
  }

  private static <V> boolean reproducesBytes(Codec<V> codec, V value, byte[] stored) {
    try {
      return Arrays.equals(codec.encode(value), stored);
    } catch (RuntimeException e) {
      return false;
    }
  }

  /** Returns whether {@link #mergeInto} can carry the fields to a put. */
  public boolean canCopyFields() {
    return !schema.hasCustomMapping();
  }

  /** Returns what a put of the unchanged value writes, or null if the codec refuses that value. */
  private byte @Nullable [] encodeDeclaredFields() {
    byte[] declared = CustomFields.tryReencode(table.getCodec(), stored);
    return declared == null ? null : JsonCodec.markRenames(table.getCodec(), declared);
  }

  /**
   * Returns {@code replacement} with the row's unknown fields, or null if they have no position.
   */
  public byte @Nullable [] mergeInto(byte[] replacement) {
    try {
      return schema.mergeUnknownFields(stored, replacement);
    } catch (TypeConflictException e) {
      return null;
    }
  }

  /**
   * Returns the stored bytes if {@code expected} is their decoded value, or else {@code expected}.
   */
  public byte @Nullable [] extendExpectation(byte @Nullable [] expected) {
    return Arrays.equals(encodeExpectation(table.getCodec()), expected) ? stored : expected;
  }

  private <V> byte[] encodeExpectation(Codec<V> codec) {
    return JsonCodec.encodeExpectation(codec, codec.decode(stored));
  }

  /** Returns whether an array of the row differs from its decoded form. */
  public boolean hasFieldInArray() {
    byte[] declared = encodeDeclaredFields();
    return declared == null
        || hasDifferentArray(JsonTrees.parseTree(declared), JsonTrees.parseTree(stored));
  }

  private static boolean hasDifferentArray(Object declared, @Nullable Object actual) {
    if (declared instanceof Map<?, ?> fields && actual instanceof Map<?, ?> actualFields) {
      return fields.entrySet().stream()
          .anyMatch(field -> hasDifferentArray(field.getValue(), actualFields.get(field.getKey())));
    }
    return actual instanceof List<?> && !actual.equals(declared);
  }

  /** Returns whether a row of {@code other} can contain this row's value. */
  public boolean fitsInto(Table<?> other) {
    return other.getName().equals(table.getName())
        || (table.getCodec() instanceof JsonCodec<?> own
            && other.getCodec() instanceof JsonCodec<?> json
            && json.getDeclaredClasses().containsAll(own.getDeclaredClasses()));
  }

  /** Throws {@link TypeConflictException} if a copy of the decoded value would lack a field. */
  public void checkCopyIsComplete() {
    String description =
        "the row of table %s that this handler has read and deletes".formatted(table);
    schema.checkNoUnknownField(stored, description);
    if (schema.hasCustomMapping()) {
      CustomFields.checkNoIgnoredField(schema, table.getCodec(), stored, description);
    }
  }
}
