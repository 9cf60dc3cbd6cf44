package dev.pulsecache.api.internal;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.pulsecache.api.internal.RowSchema.Node;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Tells an older reader of a row that one of its fields has been renamed, and not only omitted. For
 * each alias of the writer's type, the row ends with a hash of that name as whitespace, which any
 * JSON parser skips. The marks are stored, so their form must not change. Immutable. See
 * journal/bugs/renamed-field.md.
 */
final class RenameMarks {
  private static final char MARK_START = '\r';
  private static final int HASH_BITS = 20;

  private final RowSchema schema;
  private final byte[] ownMarks;

  /** The fields that this type declares, apart from those with the name of an alias. */
  private final Map<String, String> namesByMark = new HashMap<>();

  RenameMarks(RowSchema schema) {
    this.schema = schema;
    SortedSet<String> marks = new TreeSet<>();
    for (Node node : schema.getNodes()) {
      if (node instanceof Node.Bean bean) {
        bean.namesByAlias().keySet().forEach(alias -> marks.add(formatMark(alias)));
        bean.fields().keySet().forEach(name -> namesByMark.put(formatMark(name), name));
      }
    }
    namesByMark.keySet().removeAll(marks);
    ownMarks = String.join("", marks).getBytes(US_ASCII);
  }

  private static String formatMark(String name) {
    int hash = name.hashCode() * 0x9E3779B9;
    var mark = new StringBuilder().append(MARK_START);
    for (int bit = Integer.SIZE - HASH_BITS; bit < Integer.SIZE; bit++) {
      mark.append(((hash >>> bit) & 1) == 0 ? ' ' : '\t');
    }
    return mark.toString();
  }

  byte[] appendMarks(byte[] json) {
    return append(json, ownMarks, 0);
  }

  /** Returns {@code json} with the marks of {@code source}. */
  static byte[] copyMarks(byte[] source, byte[] json) {
    return append(json, source, findJsonEnd(source));
  }

  private static byte[] append(byte[] json, byte[] suffix, int start) {
    int length = suffix.length - start;
    return length == 0
        ? json
        : ByteBuffer.allocate(json.length + length).put(json).put(suffix, start, length).array();
  }

  private static int findJsonEnd(byte[] json) {
    int end = json.length;
    while (end > 0 && Character.isWhitespace(json[end - 1])) {
      end--;
    }
    return end;
  }

  /**
   * Throws {@link TypeConflictException} if {@code json} has a field of this type under a new name.
   */
  void checkRow(byte[] json, Class<?> type) {
    int end = findJsonEnd(json);
    if (end == json.length) {
      return;
    }
    Set<String> renamedNames = new HashSet<>();
    for (int start = end; start + HASH_BITS < json.length; start += 1 + HASH_BITS) {
      String name = namesByMark.get(new String(json, start, 1 + HASH_BITS, US_ASCII));
      if (name != null) {
        renamedNames.add(name);
      }
    }
    String missingName =
        renamedNames.isEmpty() ? null : findMissingName(JsonTrees.parseTree(json), renamedNames);
    if (missingName != null) {
      throw new TypeConflictException(
          ("another version of the application has renamed the field '%s' in a row of %s; finish the"
                  + " deployment or, after a rollback, give the field the other name in @JsonAlias")
              .formatted(missingName, type.getSimpleName()));
    }
  }

  /** An object without an unknown field has no value under another name. */
  private @Nullable String findMissingName(Object tree, Set<String> names) {
    return schema.checkUnknownFields(
        schema.getRootIndex(),
        tree,
        (_, bean, fields, field) ->
            JsonTrees.NULL.equals(field.getValue())
                ? null
                : names.stream()
                    .filter(name -> bean.isMissing(name, fields))
                    .findAny()
                    .orElse(null));
  }
}
