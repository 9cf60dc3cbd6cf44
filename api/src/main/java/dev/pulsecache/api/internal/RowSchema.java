package dev.pulsecache.api.internal;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * The JSON fields that one version of a type declares. A write changes only those: the store copies
 * every other field, which another version wrote, from the stored row into its replacement.
 *
 * <p>{@link RowMerger} does that. The fields of a custom codec or serializer are not known, so
 * there a write that removes a field from a row with another {@link RowStamp}, or with none, is
 * refused until {@link CustomFields} has shown that its writer reads that field. Immutable. See
 * journal/row-evolution.md.
 */
public final class RowSchema {
  /** The node index of a value with no fields to preserve, such as a scalar. */
  static final int OPAQUE = -1;

  /** In a union with a default subtype, it stands for every id that this version lacks. */
  static final String UNKNOWN_TYPE_ID = "*";

  /** One type. Nodes refer to each other by index, because types may be recursive. */
  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  sealed interface Node {
    /** {@code namesByAlias} has the current names of those {@code fields} that are aliases. */
    record Bean(
        Map<String, Integer> fields,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, String> namesByAlias)
        implements Node {
      public Bean {
        namesByAlias = Objects.requireNonNullElse(namesByAlias, Map.of());
      }

      /** Returns whether {@code object} lacks the declared field {@code name} and its aliases. */
      boolean isMissing(String name, Map<?, ?> object) {
        return fields.containsKey(name)
            && !object.containsKey(name)
            && namesByAlias.entrySet().stream()
                .noneMatch(
                    alias -> alias.getValue().equals(name) && object.containsKey(alias.getKey()));
      }
    }

    /** A bean that decodes and encodes its undeclared fields itself. */
    record OpenBean(Map<String, Integer> fields) implements Node {}

    /** A subtype's value in the form <code>{id: value}</code> or {@code [id, value]}. */
    record Wrapper(Map<String, Integer> subtypes) implements Node {}

    /** Subtypes that only the names of their fields distinguish. */
    record Deduction(List<Integer> subtypes) implements Node {}

    /** A bean in the form of an array, whose elements are the fields {@code names}. */
    record Tuple(int bean, List<String> names) implements Node {}

    /** An array or a map. The order of a sorted set's array has no meaning. */
    record Container(int content, @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean sortedSet)
        implements Node {}

    record Union(String typeProperty, Map<String, Integer> subtypes) implements Node {}
  }

  /**
   * @param removablePaths null if {@code nodes} describe every field; otherwise the {@link
   *     FieldPath} hashes of the other fields that a write may remove
   */
  private record Document(
      int root,
      List<Node> nodes,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Set<Long> removablePaths) {}

  /** The schema of a custom codec. */
  static final RowSchema CUSTOM = new RowSchema(OPAQUE, List.of(), Set.of());

  private final Document document;
  private final String text;

  RowSchema(int rootIndex, List<Node> nodes, @Nullable Set<Long> removablePaths) {
    document = new Document(rootIndex, List.copyOf(nodes), removablePaths);
    text = CanonicalJson.MAPPER.writeValueAsString(document);
  }

  /** Parses the result of {@link #toString}. */
  static RowSchema parse(String text) {
    Document document = CanonicalJson.MAPPER.readValue(text, Document.class);
    return new RowSchema(document.root(), document.nodes(), document.removablePaths());
  }

  /** Returns whether a codec, serializer or deserializer of the application maps some fields. */
  public boolean hasCustomMapping() {
    return document.removablePaths() != null;
  }

  boolean isRemovable(long pathHash) {
    return document.removablePaths() != null && document.removablePaths().contains(pathHash);
  }

  List<Node> getNodes() {
    return document.nodes();
  }

  int getRootIndex() {
    return document.root();
  }

  RowSchema withRemovablePaths(Set<Long> pathHashes) {
    Set<Long> union = new HashSet<>(requireNonNull(document.removablePaths()));
    union.addAll(pathHashes);
    return new RowSchema(document.root(), document.nodes(), union);
  }

  /** Throws {@link TypeConflictException} if {@code replacement} needs a permit that it lacks. */
  void checkRemovals(byte[] stored, byte[] replacement) {
    FieldPath removed =
        hasCustomMapping() ? RemovedFields.findUnpermitted(this, stored, replacement) : null;
    if (removed != null) {
      throw TypeConflictException.createForRemoval(removed.toString());
    }
  }

  /**
   * Returns {@code replacement} with the unknown fields of {@code stored}, which is null if absent.
   *
   * @throws TypeConflictException if a field cannot be preserved
   */
  byte[] mergeUnknownFields(byte @Nullable [] stored, byte[] replacement) {
    try {
      if (stored == null
          || document.root() == OPAQUE
          || findUnknownField(document.root(), stored) == null) {
        return replacement;
      }
    } catch (JacksonException e) {
      return replacement; // The table had another codec.
    }
    return RenameMarks.copyMarks(
        replacement,
        JsonTrees.formatTree(
            new RowMerger(this)
                .mergeRow(
                    document.root(),
                    JsonTrees.parseTree(stored),
                    JsonTrees.parseTree(replacement))));
  }

  /** Throws {@link TypeConflictException} if decoding {@code json} would drop a field. */
  void checkNoUnknownField(byte[] json, String description) {
    String field = document.root() == OPAQUE ? null : findUnknownField(document.root(), json);
    if (field != null) {
      throw new TypeConflictException(description, field);
    }
  }

  @Override
  public String toString() {
    return text;
  }

  /** Returns the index of the subtype of {@code value}, or else {@code index}. */
  int resolveIndex(int index, Object value) {
    return switch (index == OPAQUE ? null : document.nodes().get(index)) {
      case Node.Union(String property, Map<String, Integer> subtypes) ->
          switch (value instanceof Map<?, ?> fields ? fields.get(property) : null) {
            case String id ->
                subtypes.getOrDefault(id, subtypes.getOrDefault(UNKNOWN_TYPE_ID, OPAQUE));
            case JsonTrees.Literal(String id) -> subtypes.getOrDefault(id, OPAQUE);
            case null, default -> OPAQUE;
          };
      case Node.Deduction(List<Integer> subtypes) ->
          value instanceof Map<?, ?> fields ? deduceSubtype(subtypes, fields.keySet()) : OPAQUE;
      case null, default -> index;
    };
  }

  /** Returns the smallest of the subtypes that declare the most of {@code names}. */
  private int deduceSubtype(List<Integer> subtypes, Set<?> names) {
    return subtypes.stream()
        .max(
            Comparator.<Integer>comparingLong(
                    subtype -> getFieldNames(subtype).stream().filter(names::contains).count())
                .thenComparingInt(subtype -> -getFieldNames(subtype).size()))
        .orElse(OPAQUE);
  }

  private Set<String> getFieldNames(int index) {
    return index != OPAQUE && document.nodes().get(index) instanceof Node.Bean bean
        ? bean.fields().keySet()
        : Set.of();
  }

  /** Returns whether this version lacks the subtype of {@code value}, and decodes a default. */
  boolean isUnknownSubtype(int index, Object value) {
    return index != OPAQUE
        && document.nodes().get(index) instanceof Node.Union union
        && Objects.equals(union.subtypes().get(UNKNOWN_TYPE_ID), resolveIndex(index, value));
  }

  /** Returns the node that describes {@code value}, or null if it is opaque. */
  @Nullable Node resolveNode(int index, Object value) {
    int resolvedIndex = resolveIndex(index, value);
    return resolvedIndex == OPAQUE ? null : document.nodes().get(resolvedIndex);
  }

  /** Returns the node index of a field or map entry, or null if the field is unknown. */
  static @Nullable Integer findChildIndex(Node node, Object name) {
    if (node instanceof Node.Bean bean) {
      return bean.fields().get(name.toString());
    }
    return switch (node) {
      case Node.OpenBean bean -> bean.fields().getOrDefault(name.toString(), OPAQUE);
      case Node.Wrapper wrapper -> wrapper.subtypes().getOrDefault(name.toString(), OPAQUE);
      case Node.Container container -> container.content();
      default -> OPAQUE;
    };
  }

  /** Returns the node index of the elements of an array. */
  static int getElementIndex(Node node, List<?> elements) {
    return switch (node) {
      case Node.Container container -> container.content();
      case Node.Wrapper wrapper when !elements.isEmpty() ->
          wrapper.subtypes().getOrDefault(elements.getFirst().toString(), OPAQUE);
      default -> OPAQUE;
    };
  }

  /** Returns a finding about a {@code field} that its bean does not declare, or null. */
  interface UnknownFieldCheck {
    @Nullable String checkField(
        int beanIndex, Node.Bean bean, Map<?, ?> fields, Map.Entry<?, ?> field);
  }

  /** Returns the first finding of {@code check} at any depth of the tree {@code value}, or null. */
  @Nullable String checkUnknownFields(int index, Object value, UnknownFieldCheck check) {
    Node node = resolveNode(index, value);
    String finding = null;
    if (node != null && value instanceof List<?> elements) {
      int content = getElementIndex(node, elements);
      for (int position = 0; finding == null && position < elements.size(); position++) {
        finding = checkUnknownFields(content, elements.get(position), check);
      }
    } else if (node != null && value instanceof Map<?, ?> fields) {
      int resolvedIndex = resolveIndex(index, value);
      for (Map.Entry<?, ?> field : fields.entrySet()) {
        Integer child = findChildIndex(node, field.getKey());
        if (child != null) {
          finding = checkUnknownFields(child, field.getValue(), check);
        } else if (node instanceof Node.Bean bean) {
          finding = check.checkField(resolvedIndex, bean, fields, field);
        }
        if (finding != null) {
          break;
        }
      }
    }
    return finding;
  }

  /**
   * Returns the name of an unknown field at any depth. A null field holds nothing to lose. It
   * builds no tree, because the store's leader runs it for every write and it rarely finds one.
   */
  @Nullable String findUnknownField(int index, byte[] json) {
    try (JsonParser parser = CanonicalJson.MAPPER.createParser(json)) {
      parser.nextToken();
      return findUnknownField(index, parser);
    }
  }

  /** Consumes the value at the parser's current token, unless it finds a field. */
  private @Nullable String findUnknownField(int index, JsonParser parser) {
    Node node = index == OPAQUE ? null : document.nodes().get(index);
    String unknown = null;
    if ((node instanceof Node.Union || node instanceof Node.Deduction)
        && parser.isExpectedStartObjectToken()) {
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
    } else if (node instanceof Node.Tuple tuple && parser.isExpectedStartArrayToken()) {
      Node bean = document.nodes().get(tuple.bean());
      for (int position = 0;
          unknown == null && parser.nextToken() != JsonToken.END_ARRAY;
          position++) {
        Integer child =
            position < tuple.names().size()
                ? findChildIndex(bean, tuple.names().get(position))
                : null;
        if (!parser.hasToken(JsonToken.VALUE_NULL)) {
          unknown = child == null ? "[" + position + "]" : findUnknownField(child, parser);
        }
      }
    } else if (node instanceof Node.Wrapper && parser.isExpectedStartArrayToken()) {
      List<?> pair = (List<?>) JsonTrees.readValue(parser);
      unknown =
          pair.isEmpty()
              ? null
              : findUnknownField(getElementIndex(node, pair), JsonTrees.formatTree(pair.getLast()));
    } else {
      parser.skipChildren();
    }
    return unknown;
  }
}
