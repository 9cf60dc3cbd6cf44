package dev.pulsecache.api.internal;

import dev.pulsecache.api.internal.RowSchema.Node;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the outermost fields of a stored row that another document omits, except null ones and
 * those that {@link RowMerger} handles. A path is a JSON pointer without array indexes.
 */
final class RemovedFields {
  /** A member of an object in the stored tree. */
  record Member(Map<String, Object> owner, String ownerPath, String name) {
    String getPath() {
      return JsonTrees.appendName(ownerPath, name);
    }

    /** Stands for all members of the owner. No name is escaped to it. */
    String getWildcardPath() {
      return ownerPath + "/~*";
    }
  }

  /** Stands for the fields of a changed array element, which its siblings' fields could hide. */
  private static final String ELEMENT_NAME = "[]";

  private final RowSchema schema;
  private final List<Member> members = new ArrayList<>();
  private final Set<String> newPaths = new HashSet<>();
  private final Set<Object> newElements = new HashSet<>();

  private RemovedFields(RowSchema schema) {
    this.schema = schema;
  }

  /**
   * Returns what {@code replacement} may remove from {@code stored}, and the schema does not
   * permit.
   */
  static List<Member> listUnpermitted(RowSchema schema, Object stored, byte[] replacement) {
    var finder = new RemovedFields(schema);
    Object newTree = JsonTrees.tryParseStructure(replacement);
    if (newTree != null) {
      collectPaths(newTree, "", finder.newPaths, finder.newElements);
      finder.visitValue(schema.getRootIndex(), stored, "", /* counterpart= */ null);
    }
    finder.members.removeIf(
        member ->
            schema.isRemovable(member.getWildcardPath()) || schema.isRemovable(member.getPath()));
    return finder.members;
  }

  /** Returns what {@code reencoded} lacks at the same position as in {@code stored}. */
  static List<Member> listDropped(RowSchema schema, Object stored, byte[] reencoded) {
    var finder = new RemovedFields(schema);
    Object newTree = JsonTrees.tryParseStructure(reencoded);
    finder.visitValue(
        schema.getRootIndex(), stored, "", newTree == null ? JsonTrees.NULL : newTree);
    return finder.members;
  }

  /** Returns the path of each member of {@code tree}, at any depth. */
  static Set<String> listPaths(Object tree) {
    Set<String> paths = new HashSet<>();
    collectPaths(tree, "", paths, new HashSet<>());
    return paths;
  }

  private static void collectPaths(
      Object value, String path, Set<String> paths, Set<Object> arrayElements) {
    if (value instanceof Map<?, ?> fields) {
      fields.forEach(
          (name, field) -> {
            String fieldPath = JsonTrees.appendName(path, name);
            paths.add(fieldPath);
            collectPaths(field, fieldPath, paths, arrayElements);
          });
    } else if (value instanceof List<?> elements) {
      arrayElements.addAll(elements);
      elements.forEach(element -> collectPaths(element, path, paths, arrayElements));
    }
  }

  /** A null {@code counterpart} compares by {@link #newPaths}, and any other by position. */
  @SuppressWarnings("unchecked") // JsonTrees creates only maps of this type.
  private void visitValue(int index, Object value, String path, @Nullable Object counterpart) {
    Node node = schema.resolveNode(index, value);
    if (value instanceof Map<?, ?> object) {
      visitObject(node, (Map<String, Object>) object, path, counterpart);
    } else if (value instanceof List<?> elements) {
      int content = node == null ? RowSchema.OPAQUE : RowSchema.getElementIndex(node, elements);
      for (int position = 0; position < elements.size(); position++) {
        Object element = elements.get(position);
        if (counterpart != null) {
          visitValue(
              content,
              element,
              path,
              counterpart instanceof List<?> others && position < others.size()
                  ? others.get(position)
                  : JsonTrees.NULL);
        } else if (!newElements.contains(element)) {
          visitValue(content, element, path, null);
          if (element instanceof Map<?, ?>
              && !(schema.resolveNode(content, element) instanceof Node.Bean)) {
            members.add(new Member(Map.of(), path, ELEMENT_NAME));
          }
        }
      }
    }
  }

  private void visitObject(
      @Nullable Node node, Map<String, Object> object, String path, @Nullable Object counterpart) {
    object.forEach(
        (name, field) -> {
          Integer child =
              node == null ? (Integer) RowSchema.OPAQUE : RowSchema.findChildIndex(node, name);
          if (child == null || JsonTrees.NULL.equals(field)) {
            return;
          }
          String fieldPath = JsonTrees.appendName(path, name);
          Object other = counterpart instanceof Map<?, ?> others ? others.get(name) : null;
          if (counterpart == null ? newPaths.contains(fieldPath) : other != null) {
            visitValue(child, field, fieldPath, other);
          } else if (!(node instanceof Node.Bean)) {
            members.add(new Member(object, path, name));
          }
        });
  }
}
