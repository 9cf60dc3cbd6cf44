package dev.pulsecache.api.internal;

import dev.pulsecache.api.Codec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * Protects a row from an update whose caller sends no fingerprint, as before the upgrade to cluster
 * version 2 is finalized, and has an older version of the argument's type. The argument's missing
 * fields decode as defaults, which the function may copy to any field of the row. So such an update
 * may add and change values, but may not clear or remove one, nor change a field with the name of a
 * missing one.
 */
final class MissingArgumentFields {
  static final Set<Object> EMPTY_VALUES =
      Set.of(
          JsonTrees.NULL,
          new JsonTrees.Literal("0"),
          new JsonTrees.Literal("0.0"),
          new JsonTrees.Literal("false"),
          "",
          List.of(),
          Map.of());

  private MissingArgumentFields() {}

  /**
   * Throws {@link TypeConflictException} if a default in the decoded {@code argument} may have
   * replaced a value of {@code stored}. A null {@code replacement} deletes the row.
   */
  static void checkNoValueErased(
      String functionName,
      Codec<?> argumentCodec,
      byte[] argument,
      byte[] stored,
      byte @Nullable [] replacement) {
    Map<String, Object> defaults = findMissingFields(argumentCodec, argument);
    if (defaults.isEmpty()) {
      return;
    }
    Set<Object> defaultValues = new HashSet<>(EMPTY_VALUES);
    defaultValues.addAll(defaults.values());
    Set<String> missingNames =
        defaults.keySet().stream()
            .map(path -> path.substring(path.lastIndexOf('/')) + "/")
            .collect(Collectors.toSet());
    Map<String, List<Object>> newValues = groupValuesByPath(replacement, defaultValues);
    groupValuesByPath(stored, defaultValues)
        .forEach(
            (path, values) -> {
              List<Object> remaining = newValues.getOrDefault(path, List.of());
              if (remaining.size() < values.size()
                  || (missingNames.stream().anyMatch((path + "/")::contains)
                      && !new HashSet<>(remaining).containsAll(values))) {
                throw new TypeConflictException(
                    ("the argument of update function %s lacks the field '%s', so the update may"
                            + " erase the row's value at '%s'; finish the deployment")
                        .formatted(functionName, defaults.keySet().iterator().next(), path));
              }
            });
  }

  /** Marks {@code json} as complete for a store whose version of the type has the same fields. */
  static byte[] appendTypeMark(Codec<?> codec, byte[] json) {
    byte[] mark = createTypeMark(codec);
    return ByteBuffer.allocate(json.length + mark.length).put(json).put(mark).array();
  }

  private static boolean hasTypeMark(Codec<?> codec, byte[] argument) {
    byte[] mark = createTypeMark(codec);
    return Arrays.equals(
        argument,
        Math.max(0, argument.length - mark.length),
        argument.length,
        mark,
        0,
        mark.length);
  }

  /** Returns the hash of the codec's schema as whitespace, which any JSON parser skips. */
  private static byte[] createTypeMark(Codec<?> codec) {
    int hash = String.valueOf(JsonCodec.findSchema(codec)).hashCode();
    byte[] mark = new byte[Integer.SIZE];
    for (int index = 0; index < mark.length; index++) {
      mark[index] = (byte) (((hash >>> index) & 1) == 0 ? ' ' : '\t');
    }
    return mark;
  }

  /** Returns the values that decoding adds to {@code argument}, by path. */
  private static Map<String, Object> findMissingFields(Codec<?> codec, byte[] argument) {
    byte[] reencoded =
        JsonTrees.startsWithStructure(argument) && !hasTypeMark(codec, argument)
            ? tryAddMissingFields(codec, argument)
            : null;
    if (reencoded == null || Arrays.equals(reencoded, argument)) {
      return Map.of();
    }
    Object sent = JsonTrees.tryParseStructure(argument);
    Object decoded = JsonTrees.tryParseStructure(reencoded);
    Map<String, Object> missing = new TreeMap<>();
    if (sent != null && decoded != null) {
      Set<String> sentPaths = new HashSet<>();
      collectPaths(sent, "", sentPaths);
      visitLeaves(decoded, "", missing::put);
      missing.keySet().removeAll(sentPaths);
    }
    return missing;
  }

  /** Returns null if the application's code refuses {@code argument}, with any exception. */
  private static <A> byte @Nullable [] tryAddMissingFields(Codec<A> codec, byte[] argument) {
    try {
      return JsonCodec.encodeAllFields(codec, codec.decode(argument));
    } catch (RuntimeException e) {
      return null;
    }
  }

  private static Map<String, List<Object>> groupValuesByPath(
      byte @Nullable [] row, Set<Object> excludedValues) {
    Map<String, List<Object>> values = new HashMap<>();
    if (row != null) {
      visitLeaves(
          parseRow(row),
          "",
          (path, value) -> {
            if (!excludedValues.contains(value)) {
              values.computeIfAbsent(path, _ -> new ArrayList<>()).add(value);
            }
          });
    }
    return values;
  }

  /** A binary row counts as one value. */
  private static Object parseRow(byte[] row) {
    try {
      return JsonTrees.parseTree(row);
    } catch (JacksonException e) {
      return ByteBuffer.wrap(row);
    }
  }

  private static void collectPaths(Object value, String path, Set<String> paths) {
    paths.add(path);
    if (value instanceof Map<?, ?> fields) {
      fields.forEach((name, field) -> collectPaths(field, JsonTrees.appendName(path, name), paths));
    } else if (value instanceof List<?> elements) {
      elements.forEach(element -> collectPaths(element, path, paths));
    }
  }

  private static void visitLeaves(Object value, String path, BiConsumer<String, Object> visitor) {
    if (value instanceof Map<?, ?> fields && !fields.isEmpty()) {
      fields.forEach(
          (name, field) -> visitLeaves(field, JsonTrees.appendName(path, name), visitor));
    } else if (value instanceof List<?> elements && !elements.isEmpty()) {
      elements.forEach(element -> visitLeaves(element, path, visitor));
    } else {
      visitor.accept(path, value);
    }
  }
}
