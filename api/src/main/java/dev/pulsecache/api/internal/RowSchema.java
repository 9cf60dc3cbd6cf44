package dev.pulsecache.api.internal;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * The JSON fields that one version of a type declares. A write changes only those: the store copies
 * every other field, which another version wrote, from the stored row into its replacement.
 *
 * <p>Objects are matched by field name or map key. An array element has no identity, so it is
 * matched with one whose declared fields are equal. If an element with unknown fields may have been
 * modified instead of removed, the write is refused. Immutable. See journal/row-evolution.md.
 */
public final class RowSchema {
  /** The node index of a value with no fields to preserve, such as a scalar. */
  static final int OPAQUE = -1;

  /** One type. Nodes refer to each other by index, because types may be recursive. */
  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  sealed interface Node {
    record Bean(Map<String, Integer> fields) implements Node {}

    /** An array or a map. */
    record Container(int content) implements Node {}

    record Union(String typeProperty, Map<String, Integer> subtypes) implements Node {}
  }

  private record Document(int root, List<Node> nodes) {}

  private final Document document;
  private final String text;

  RowSchema(int rootIndex, List<Node> nodes) {
    document = new Document(rootIndex, List.copyOf(nodes));
    text = CanonicalJson.MAPPER.writeValueAsString(document);
  }

  /** Parses the result of {@link #toString}. */
  public static RowSchema parse(String text) {
    Document document = CanonicalJson.MAPPER.readValue(text, Document.class);
    return new RowSchema(document.root(), document.nodes());
  }

  /**
   * Returns {@code replacement} with the unknown fields of {@code stored}, which is null if absent.
   *
   * @throws UnknownFieldException if a field cannot be preserved
   */
  public byte[] mergeUnknownFields(byte @Nullable [] stored, byte[] replacement) {
    try {
      if (stored == null || findUnknownField(document.root(), stored) == null) {
        return replacement;
      }
    } catch (JacksonException e) {
      return replacement; // The table had another codec.
    }
    return JsonTrees.formatTree(
        mergeValues(
            document.root(), JsonTrees.parseTree(stored), JsonTrees.parseTree(replacement)));
  }

  /** Throws {@link UnknownFieldException} if decoding {@code json} would drop a field. */
  public void checkNoUnknownField(byte[] json, String description) {
    String field = findUnknownField(document.root(), json);
    if (field != null) {
      throw new UnknownFieldException(description, field);
    }
  }

  @Override
  public String toString() {
    return text;
  }

  /** Returns the index of the subtype of {@code value}, or else {@code index}. */
  private int resolveIndex(int index, Object value) {
    if (index != OPAQUE && document.nodes().get(index) instanceof Node.Union union) {
      return value instanceof Map<?, ?> fields
              && fields.get(union.typeProperty()) instanceof String id
          ? union.subtypes().getOrDefault(id, OPAQUE)
          : OPAQUE;
    }
    return index;
  }

  /** Returns the node that describes {@code value}, or null if it is opaque. */
  private @Nullable Node resolveNode(int index, Object value) {
    int resolvedIndex = resolveIndex(index, value);
    return resolvedIndex == OPAQUE ? null : document.nodes().get(resolvedIndex);
  }

  /** Returns the node index of a field or map entry, or null if the field is unknown. */
  private static @Nullable Integer findChildIndex(Node node, Object name) {
    return node instanceof Node.Bean bean
        ? bean.fields().get((String) name)
        : Integer.valueOf(((Node.Container) node).content());
  }

  /**
   * Returns the name of an unknown field at any depth. A null field holds nothing to lose. It
   * builds no tree, because the store's leader runs it for every write and it rarely finds one.
   */
  private @Nullable String findUnknownField(int index, byte[] json) {
    try (JsonParser parser = CanonicalJson.MAPPER.createParser(json)) {
      parser.nextToken();
      return findUnknownField(index, parser);
    }
  }

  /** Consumes the value at the parser's current token, unless it finds a field. */
  private @Nullable String findUnknownField(int index, JsonParser parser) {
    Node node = index == OPAQUE ? null : document.nodes().get(index);
    String unknown = null;
    if (node instanceof Node.Union && parser.isExpectedStartObjectToken()) {
      Object tree = JsonTrees.readValue(parser); // The type id may be any of its fields.
      unknown = findUnknownField(resolveIndex(index, tree), JsonTrees.formatTree(tree));
    } else if (node != null && parser.isExpectedStartObjectToken()) {
      while (unknown == null && parser.nextName() != null) {
        String name = parser.currentName();
        Integer child = findChildIndex(node, name);
        if (parser.nextToken() != JsonToken.VALUE_NULL) {
          unknown = child == null ? name : findUnknownField(child, parser);
        }
      }
    } else if (node instanceof Node.Container container && parser.isExpectedStartArrayToken()) {
      while (unknown == null && parser.nextToken() != JsonToken.END_ARRAY) {
        unknown = findUnknownField(container.content(), parser);
      }
    } else {
      parser.skipChildren();
    }
    return unknown;
  }

  private Object removeUnknownFields(int index, Object value) {
    Node node = resolveNode(index, value);
    if (node != null && value instanceof Map<?, ?> fields) {
      Map<Object, Object> known = new HashMap<>();
      fields.forEach(
          (name, field) -> {
            Integer child = findChildIndex(node, name);
            if (child != null) {
              known.put(name, removeUnknownFields(child, field));
            }
          });
      return known;
    }
    return node instanceof Node.Container container && value instanceof List<?> elements
        ? elements.stream()
            .map(element -> removeUnknownFields(container.content(), element))
            .toList()
        : value;
  }

  private Object mergeValues(int index, Object stored, Object replacement) {
    Node node = resolveNode(index, replacement);
    if (node == null || resolveIndex(index, stored) != resolveIndex(index, replacement)) {
      return replacement;
    }
    if (stored instanceof Map<?, ?> storedFields && replacement instanceof Map<?, ?> newFields) {
      return mergeObjects(node, storedFields, newFields);
    }
    return node instanceof Node.Container container
            && stored instanceof List<?> storedElements
            && replacement instanceof List<?> newElements
        ? mergeArrays(container.content(), storedElements, newElements)
        : replacement;
  }

  private Map<?, ?> mergeObjects(Node node, Map<?, ?> stored, Map<?, ?> replacement) {
    Map<Object, Object> merged = new LinkedHashMap<>();
    if (node instanceof Node.Bean) {
      // The stored order is kept, so that a write that changes nothing gives the same bytes.
      merged.putAll(stored);
      merged
          .keySet()
          .removeIf(name -> findChildIndex(node, name) != null && !replacement.containsKey(name));
    }
    replacement.forEach(
        (name, field) -> {
          Integer child = findChildIndex(node, name);
          Object storedField = stored.get(name);
          merged.put(
              name,
              child == null || storedField == null
                  ? field
                  : mergeValues(child, storedField, field));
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
    Map<Object, Object> matches = new HashMap<>();
    boolean hasNewElement = false;
    for (Object element : replacement) {
      Queue<Object> candidates = unmatched.get(element);
      Object match = candidates == null ? null : candidates.poll();
      hasNewElement |= match == null;
      if (match != null) {
        matches.put(element, match);
      }
      merged.add(match != null ? match : element);
    }
    for (Map.Entry<Object, Queue<Object>> group : unmatched.entrySet()) {
      for (Object removed : group.getValue()) {
        String field = findUnknownField(content, JsonTrees.formatTree(removed));
        // Of two elements with equal declared fields, the writer may have removed either.
        boolean isAmbiguous = !removed.equals(matches.getOrDefault(group.getKey(), removed));
        if (field != null && (hasNewElement || isAmbiguous)) {
          throw new UnknownFieldException("a changed list element of the row", field);
        }
      }
    }
    return merged;
  }
}
