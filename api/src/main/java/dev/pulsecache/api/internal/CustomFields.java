package dev.pulsecache.api.internal;

import dev.pulsecache.api.Codec;
import dev.pulsecache.api.internal.RowSchema.Node;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Protects the JSON fields that a codec, serializer or deserializer of the application maps. No
 * declaration lists them, so the codec is tested: a stored field belongs to another version if
 * decoding and encoding drops it, and the result does not depend on its value.
 */
public final class CustomFields {
  private CustomFields() {}

  /** Returns whether {@code encoded} may have fields, and is no scalar or binary value. */
  public static boolean mayHaveFields(byte[] encoded) {
    return JsonTrees.startsWithStructure(encoded);
  }

  /**
   * Returns a copy of {@code schema} that lets {@code replacement} remove fields of {@code stored}.
   *
   * @throws UnknownFieldException if {@code stored} has a field that {@code codec} ignores
   */
  public static RowSchema permitRemovals(
      RowSchema schema, Codec<?> codec, byte[] stored, byte[] replacement, String description) {
    Set<String> paths = listRemovedPaths(schema, stored, replacement);
    if (paths.isEmpty()) {
      return schema;
    }
    checkNoIgnoredField(schema, codec, stored, description);
    return schema.withRemovablePaths(paths);
  }

  /** Throws {@link UnknownFieldException} if {@code codec} ignores a field of {@code json}. */
  public static void checkNoIgnoredField(
      RowSchema schema, Codec<?> codec, byte[] json, String description) {
    byte[] reencoded = mayHaveFields(json) ? tryReencode(codec, json) : null;
    if (reencoded == null) {
      return; // The bytes are no value of this type, so a write replaces them.
    }
    for (String path : listRemovedPaths(schema, json, reencoded)) {
      // A field that is read under an earlier name is dropped too, but is not lost.
      if (Arrays.equals(reencoded, tryReencode(codec, replaceField(json, path, _ -> null)))
          && Arrays.equals(
              reencoded, tryReencode(codec, replaceField(json, path, CustomFields::mutateValue)))) {
        throw new UnknownFieldException(
            ("%s has the field '%s', which this version's codec or deserializer ignores and would"
                    + " lose; finish the deployment, or delete and put the row in one batch")
                .formatted(description, path));
      }
    }
  }

  /** Returns the outermost custom fields that are not null in {@code stored}, and are omitted. */
  static Set<String> listRemovedPaths(RowSchema schema, byte[] stored, byte[] replacement) {
    Object storedTree = JsonTrees.tryParseStructure(stored);
    Object newTree = storedTree == null ? null : JsonTrees.tryParseStructure(replacement);
    if (storedTree == null || newTree == null) {
      return Set.of();
    }
    Set<String> newPaths = new HashSet<>();
    collectPaths(newTree, "", newPaths);
    Set<String> removedPaths = new LinkedHashSet<>();
    collectRemovedPaths(schema, schema.getRootIndex(), storedTree, "", newPaths, removedPaths);
    return removedPaths;
  }

  /** Adds the path of each member of {@code value}, at any depth, to {@code paths}. */
  static void collectPaths(Object value, String path, Set<String> paths) {
    if (value instanceof Map<?, ?> fields) {
      fields.forEach(
          (name, field) -> {
            String fieldPath = JsonTrees.appendName(path, name);
            paths.add(fieldPath);
            collectPaths(field, fieldPath, paths);
          });
    } else if (value instanceof List<?> elements) {
      elements.forEach(element -> collectPaths(element, path, paths));
    }
  }

  private static void collectRemovedPaths(
      RowSchema schema,
      int index,
      Object value,
      String path,
      Set<String> newPaths,
      Set<String> removedPaths) {
    Node node = schema.resolveNode(index, value);
    if (value instanceof Map<?, ?> fields) {
      fields.forEach(
          (name, field) -> {
            Integer child =
                node == null ? (Integer) RowSchema.OPAQUE : RowSchema.findChildIndex(node, name);
            String fieldPath = JsonTrees.appendName(path, name);
            if (child == null || JsonTrees.NULL.equals(field)) {
              return; // The merger preserves a field that a bean does not declare.
            }
            if (newPaths.contains(fieldPath)) {
              collectRemovedPaths(schema, child, field, fieldPath, newPaths, removedPaths);
            } else if (!(node instanceof Node.Bean)) {
              removedPaths.add(fieldPath);
            }
          });
    } else if (value instanceof List<?> elements) {
      int content = node == null ? RowSchema.OPAQUE : RowSchema.getElementIndex(node, elements);
      elements.forEach(
          element -> collectRemovedPaths(schema, content, element, path, newPaths, removedPaths));
    }
  }

  /** Gives the members at {@code targetPath} the result of {@code mapper}; null removes them. */
  private static byte[] replaceField(
      byte[] json, String targetPath, Function<Object, @Nullable Object> mapper) {
    return JsonTrees.formatTree(replaceField(JsonTrees.parseTree(json), "", targetPath, mapper));
  }

  private static Object replaceField(
      Object value, String path, String targetPath, Function<Object, @Nullable Object> mapper) {
    if (value instanceof Map<?, ?> fields) {
      Map<Object, Object> copy = new LinkedHashMap<>();
      fields.forEach(
          (name, field) -> {
            String fieldPath = JsonTrees.appendName(path, name);
            Object newField =
                fieldPath.equals(targetPath)
                    ? mapper.apply(field)
                    : replaceField(field, fieldPath, targetPath, mapper);
            if (newField != null) {
              copy.put(name, newField);
            }
          });
      return copy;
    }
    return value instanceof List<?> elements
        ? elements.stream().map(element -> replaceField(element, path, targetPath, mapper)).toList()
        : value;
  }

  /** Returns another value of the same JSON type, so that only a reader of the field notices. */
  private static Object mutateValue(Object value) {
    return switch (value) {
      case String text -> text + "?";
      case List<?> elements -> elements.isEmpty() ? List.of("?") : List.of();
      case Map<?, ?> fields -> fields.isEmpty() ? Map.of("?", "?") : Map.of();
      case JsonTrees.Literal(String text) ->
          new JsonTrees.Literal(
              switch (text) {
                case "null" -> text;
                case "true" -> "false";
                case "false" -> "true";
                case "1", "1.0" -> "2";
                default -> "1";
              });
      default -> value;
    };
  }

  /** Returns null if the application's code refuses {@code bytes}, with any exception. */
  static <V> byte @Nullable [] tryReencode(Codec<V> codec, byte[] bytes) {
    try {
      return codec.encode(codec.decode(bytes));
    } catch (RuntimeException e) {
      return null;
    }
  }
}
