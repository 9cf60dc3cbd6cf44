package dev.pulsecache.api.internal;

import static java.util.Objects.requireNonNullElse;

import dev.pulsecache.api.internal.RowSchema.Node;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Copies the unknown fields of one stored row into its replacement.
 *
 * <p>Objects are matched by field name or map key. An array element has no identity, so it is
 * matched with one whose declared fields are equal. The write is refused if an object with unknown
 * fields may have been moved or modified instead of removed: if an object of its type is added
 * anywhere in the row, or if its declared fields reappear at another position.
 */
final class RowMerger {
  /** An object as the writer sees it. */
  private record DeclaredValue(int nodeIndex, Object fields) {}

  private final RowSchema schema;
  private final Set<Integer> addedNodeIndexes = new HashSet<>();
  private final Map<Integer, String> removedFieldsByNodeIndex = new HashMap<>();

  /** The values that left a position, and those that took one. */
  private final Set<DeclaredValue> oldValues = new HashSet<>();

  private final Set<DeclaredValue> newValues = new HashSet<>();

  /** For those values, an unknown field that is stored at their position. */
  private final Map<DeclaredValue, String> unknownFields = new HashMap<>();

  RowMerger(RowSchema schema) {
    this.schema = schema;
  }

  /** Throws {@link TypeConflictException} if a field may be lost or misplaced. */
  Object mergeRow(int rootIndex, Object stored, Object replacement) {
    Object merged = mergeValues(rootIndex, resolveAliases(rootIndex, stored), replacement);
    addedNodeIndexes.forEach(index -> refuseIfPresent(removedFieldsByNodeIndex.get(index)));
    oldValues.stream()
        .filter(newValues::contains)
        .forEach(moved -> refuseIfPresent(unknownFields.get(moved)));
    return merged;
  }

  private Object mergeValues(int index, Object stored, Object replacement) {
    if (schema.isUnknownSubtype(index, stored)) {
      refuseIfPresent(findOwnUnknownField(index, stored));
    }
    Node node = schema.resolveNode(index, replacement);
    if (node != null
        && schema.resolveIndex(index, stored) == schema.resolveIndex(index, replacement)) {
      if (stored instanceof Map<?, ?> storedFields && replacement instanceof Map<?, ?> newFields) {
        if (node instanceof Node.Bean
            && !removeUnknownFields(index, stored)
                .equals(normalizeValue(index, replacement, /* keepsUnknown= */ true))) {
          String field = findOwnUnknownField(index, stored);
          recordValue(oldValues, index, stored, field);
          recordValue(newValues, index, replacement, field);
        }
        return mergeObjects(node, storedFields, newFields);
      }
      if (stored instanceof List<?> storedElements && replacement instanceof List<?> elements) {
        int content = RowSchema.getElementIndex(node, elements);
        if (node instanceof Node.Container) {
          return mergeArrays(content, storedElements, elements);
        }
        if (content != RowSchema.OPAQUE
            && content == RowSchema.getElementIndex(node, storedElements)) {
          return List.of(
              elements.getFirst(),
              mergeValues(content, storedElements.getLast(), elements.getLast()));
        }
      }
    }
    recordRemoval(index, stored);
    recordAddition(index, replacement);
    return replacement;
  }

  private Map<?, ?> mergeObjects(Node node, Map<?, ?> stored, Map<?, ?> replacement) {
    Map<Object, Object> merged = new LinkedHashMap<>();
    stored.forEach(
        (name, field) -> {
          Integer child = RowSchema.findChildIndex(node, name);
          if (child != null && !replacement.containsKey(name)) {
            recordRemoval(child, field);
          } else if (node instanceof Node.Bean) {
            // The stored order is kept, so that a write that changes nothing gives the same bytes.
            merged.put(name, field);
          }
        });
    replacement.forEach(
        (name, field) -> {
          Integer child = RowSchema.findChildIndex(node, name);
          Object storedField = requireNonNullElse(stored.get(name), JsonTrees.NULL);
          merged.put(name, child == null ? field : mergeValues(child, storedField, field));
        });
    return merged;
  }

  private List<?> mergeArrays(int content, List<?> stored, List<?> replacement) {
    Map<Object, Queue<Object>> unmatched = new HashMap<>();
    for (Object element : stored) {
      unmatched
          .computeIfAbsent(removeUnknownFields(content, element), _ -> new ArrayDeque<>())
          .add(element);
    }
    List<Object> merged = new ArrayList<>(replacement.size());
    Map<Object, Set<Object>> matches = new HashMap<>();
    for (Object element : replacement) {
      Object declared = normalizeValue(content, element, /* keepsUnknown= */ true);
      Queue<Object> candidates = unmatched.get(declared);
      Object match = candidates == null ? null : candidates.poll();
      if (match == null) {
        recordAddition(content, element);
        addedNodeIndexes.add(content);
      } else {
        matches.computeIfAbsent(declared, _ -> new HashSet<>()).add(match);
      }
      merged.add(match != null ? match : element);
    }
    unmatched.forEach(
        (declared, removed) -> {
          removed.forEach(element -> recordRemoval(content, element));
          // Of two elements with equal declared fields, the writer may have removed either.
          Set<Object> variants = matches.get(declared);
          if (variants != null && !removed.isEmpty()) {
            variants.addAll(removed);
            if (variants.size() > 1) {
              variants.forEach(
                  variant ->
                      refuseIfPresent(
                          schema.findUnknownField(content, JsonTrees.formatTree(variant))));
            }
          }
        });
    return merged;
  }

  private void recordRemoval(int index, Object value) {
    visitBeans(
        index,
        value,
        (beanIndex, bean) -> {
          String field = findOwnUnknownField(beanIndex, bean);
          recordValue(oldValues, beanIndex, bean, field);
          if (field != null) {
            removedFieldsByNodeIndex.put(beanIndex, field);
            removedFieldsByNodeIndex.put(index, field);
          }
        });
  }

  private void recordAddition(int index, Object value) {
    visitBeans(
        index,
        value,
        (beanIndex, bean) -> {
          recordValue(newValues, beanIndex, bean, null);
          addedNodeIndexes.add(beanIndex);
        });
  }

  private void recordValue(
      Set<DeclaredValue> values, int index, Object bean, @Nullable String unknownField) {
    var value =
        new DeclaredValue(schema.resolveIndex(index, bean), removeUnknownFields(index, bean));
    values.add(value);
    if (unknownField != null) {
      unknownFields.put(value, unknownField);
    }
  }

  /** Passes each bean in {@code value}, at any depth, and its node index to {@code visitor}. */
  private void visitBeans(int index, Object value, BiConsumer<Integer, Object> visitor) {
    Node node = schema.resolveNode(index, value);
    if (node != null && value instanceof Map<?, ?> fields) {
      if (node instanceof Node.Bean) {
        visitor.accept(schema.resolveIndex(index, value), value);
      }
      fields.forEach(
          (name, field) ->
              visitBeans(
                  requireNonNullElse(RowSchema.findChildIndex(node, name), RowSchema.OPAQUE),
                  field,
                  visitor));
    } else if (node instanceof Node.Tuple) {
      // Its fields have no names by which to copy them.
      refuseIfPresent(
          schema.findUnknownField(schema.resolveIndex(index, value), JsonTrees.formatTree(value)));
    } else if (node != null && value instanceof List<?> elements) {
      int content = RowSchema.getElementIndex(node, elements);
      elements.forEach(element -> visitBeans(content, element, visitor));
    }
  }

  private @Nullable String findOwnUnknownField(int index, Object value) {
    return schema.resolveNode(index, value) instanceof Node.Bean bean
            && value instanceof Map<?, ?> fields
        ? fields.keySet().stream()
            .map(Object::toString)
            .filter(
                name ->
                    !bean.fields().containsKey(name) && !JsonTrees.NULL.equals(fields.get(name)))
            .findFirst()
            .orElse(null)
        : null;
  }

  /** Gives each field that is stored under an alias its current name. */
  private Object resolveAliases(int index, Object value) {
    Node node = schema.resolveNode(index, value);
    if (node != null && value instanceof Map<?, ?> fields) {
      Map<Object, Object> resolved = new LinkedHashMap<>();
      fields.forEach(
          (name, field) -> {
            String current =
                node instanceof Node.Bean bean ? bean.namesByAlias().get(name.toString()) : null;
            Integer child = RowSchema.findChildIndex(node, name);
            resolved.put(
                current == null || fields.containsKey(current) ? name : current,
                child == null ? field : resolveAliases(child, field));
          });
      return resolved;
    }
    return node != null && value instanceof List<?> elements
        ? elements.stream()
            .map(element -> resolveAliases(RowSchema.getElementIndex(node, elements), element))
            .toList()
        : value;
  }

  private Object removeUnknownFields(int index, Object value) {
    return normalizeValue(index, value, /* keepsUnknown= */ false);
  }

  /** Returns the form in which values are compared, where a sorted set has no order. */
  private Object normalizeValue(int index, Object value, boolean keepsUnknown) {
    Node node = schema.resolveNode(index, value);
    if (node != null && value instanceof Map<?, ?> fields) {
      Map<Object, Object> known = new HashMap<>();
      fields.forEach(
          (name, field) -> {
            Integer child = RowSchema.findChildIndex(node, name);
            if (child != null) {
              known.put(name, normalizeValue(child, field, keepsUnknown));
            } else if (keepsUnknown) {
              known.put(name, field);
            }
          });
      return known;
    }
    if (node != null && value instanceof List<?> elements) {
      List<Object> known =
          elements.stream()
              .map(
                  element ->
                      normalizeValue(
                          RowSchema.getElementIndex(node, elements), element, keepsUnknown))
              .toList();
      return node instanceof Node.Container container && container.sortedSet()
          ? new HashSet<>(known)
          : known;
    }
    return value;
  }

  private static void refuseIfPresent(@Nullable String unknownField) {
    if (unknownField != null) {
      throw new TypeConflictException("a changed or moved object of the row", unknownField);
    }
  }
}
