package dev.pulsecache.api.internal;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.pulsecache.api.internal.RowSchema.Node;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * Finds the outermost fields of a stored row that another document omits, except null ones and
 * those that {@link RowMerger} handles.
 */
final class RemovedFields {
  /** A member of an object in the stored tree. Without a tree, {@code owner} is empty. */
  record Member(Map<String, Object> owner, FieldPath ownerPath, FieldPath path) {
    String getName() {
      return path.name;
    }

    /** Returns the members of this member's value, or of its elements, that are not null. */
    Stream<Member> streamNested() {
      Object value = requireNonNull(owner.get(getName()));
      return (value instanceof List<?> elements ? elements.stream() : Stream.of(value))
          .map(RemovedFields::getFields)
          .flatMap(
              object ->
                  object.keySet().stream()
                      .filter(name -> !JsonTrees.NULL.equals(object.get(name)))
                      .map(name -> new Member(object, path, path.appendName(name))));
    }
  }

  private static final long SEVERAL_PATHS = -1;

  /** Bounds the trees that the leader builds for a put that adds an object. */
  private static final int MAX_MOVE_SEARCH_BYTES = 128 << 10;

  private final RowSchema schema;
  private final int maxMemberCount;
  private final List<Member> members = new ArrayList<>();

  /** Those of the stored row if the replacement may have moved an object. */
  private @Nullable FieldCounts countsBeforeMove;

  /**
   * For each bean type, the hash of the path at which both rows have it, or {@link #SEVERAL_PATHS}.
   */
  private final IdentityHashMap<Node, Long> keptPathsByBean = new IdentityHashMap<>();

  /** Those of the stored row if only certain removals count. */
  private @Nullable FieldCounts certainCounts;

  /** Few rows need its trees. */
  private @Nullable Supplier<ChangedObjects> changedObjectsParser;

  private @Nullable ChangedObjects changedObjects;

  private RemovedFields(RowSchema schema, int maxMemberCount) {
    this.schema = schema;
    this.maxMemberCount = maxMemberCount;
  }

  /**
   * Returns the first path of {@link #listUnpermitted}, or null. It builds only small trees,
   * because the store's leader runs it on its event loop.
   */
  static @Nullable FieldPath findUnpermitted(RowSchema schema, byte[] stored, byte[] replacement) {
    List<Member> first = new RemovedFields(schema, 1).compareByPath(stored, null, replacement);
    return first.isEmpty() ? null : first.getFirst().path;
  }

  /**
   * Like {@link #findUnpermitted}, but returns only a path that has lost more members than the
   * removal of whole objects explains. It explains none that a changed object lacks.
   */
  static @Nullable FieldPath findCertainRemoval(
      RowSchema schema, byte[] stored, byte[] replacement) {
    List<Member> first = new RemovedFields(schema, 1).compareCounts(stored, null, replacement);
    return first.isEmpty() ? null : first.getFirst().path;
  }

  /** Returns all that {@link #findCertainRemoval} finds in {@code stored}, whose tree is given. */
  static List<Member> listCertainRemovals(
      RowSchema schema, byte[] stored, Object tree, byte[] replacement) {
    return new RemovedFields(schema, Integer.MAX_VALUE).compareCounts(stored, tree, replacement);
  }

  private List<Member> compareCounts(byte[] stored, @Nullable Object tree, byte[] replacement) {
    certainCounts = FieldCounts.tryParse(stored);
    changedObjectsParser = () -> new ChangedObjects(stored, replacement);
    FieldCounts counts = FieldCounts.tryParse(replacement);
    if (counts == null || certainCounts == null) {
      return List.of();
    }
    boolean mayHaveMoved =
        counts.hasMoreObjectsThan(certainCounts) && certainCounts.hasMoreObjectsThan(counts);
    List<Member> removed = readRow(stored, tree, counts, /* mayHaveMoved= */ false);
    return mayHaveMoved ? addMembersLostInMove(removed) : removed;
  }

  private List<Member> addMembersLostInMove(List<Member> removed) {
    if (removed.size() >= maxMemberCount) {
      return removed;
    }
    return Stream.concat(
            removed.stream(),
            getChangedObjects()
                .streamMembersLostInMove(/* mayBeReplaced= */ certainCounts == null)
                .filter(member -> !isPermitted(member.ownerPath, member.path)))
        .limit(maxMemberCount)
        .toList();
  }

  private boolean isPermitted(FieldPath ownerPath, FieldPath memberPath) {
    return schema.isRemovable(ownerPath.getWildcardHash()) || schema.isRemovable(memberPath.hash);
  }

  /**
   * Returns the members of {@code stored}, whose tree is {@code tree}, that {@code replacement} may
   * remove although the schema does not permit it. Array elements may move, so a member is kept
   * only if every object at its owner's path has it, and none seems to have left for another path.
   */
  static List<Member> listUnpermitted(
      RowSchema schema, byte[] stored, @Nullable Object tree, byte[] replacement) {
    return new RemovedFields(schema, Integer.MAX_VALUE).compareByPath(stored, tree, replacement);
  }

  /** Returns what {@code reencoded} lacks at the same position as in {@code stored}. */
  static List<Member> listDropped(RowSchema schema, Object stored, byte[] reencoded) {
    var finder = new RemovedFields(schema, Integer.MAX_VALUE);
    finder.visitValue(
        schema.getRootIndex(), stored, FieldPath.ROOT, JsonTrees.tryParseStructure(reencoded));
    return finder.members;
  }

  private List<Member> compareByPath(byte[] stored, @Nullable Object tree, byte[] replacement) {
    FieldCounts counts = FieldCounts.tryParse(replacement);
    if (counts == null) {
      return List.of();
    }
    FieldCounts storedCounts = FieldCounts.tryParse(stored);
    if (storedCounts != null && counts.hasMoreObjectsThan(storedCounts)) {
      countsBeforeMove = storedCounts;
      List<Member> removed = readRow(stored, tree, counts, /* mayHaveMoved= */ true);
      // The counts show nothing if another object takes the position of a moved one.
      changedObjectsParser = () -> new ChangedObjects(stored, replacement);
      return stored.length + replacement.length <= MAX_MOVE_SEARCH_BYTES
          ? addMembersLostInMove(removed)
          : removed;
    }
    List<Member> removed = readRow(stored, tree, counts, /* mayHaveMoved= */ false);
    if (storedCounts == null
        || keptPathsByBean.isEmpty()
        || !storedCounts.hasMoreObjectsThan(counts)) {
      return removed;
    }
    // A bean that has left its path may have replaced one of its type, which the first pass found.
    countsBeforeMove = storedCounts;
    members.clear();
    return readRow(stored, tree, counts, /* mayHaveMoved= */ false);
  }

  private List<Member> readRow(
      byte[] stored, @Nullable Object tree, FieldCounts counts, boolean mayHaveMoved) {
    List<Member> removed =
        JsonTrees.tryReadStructure(
            stored,
            parser -> {
              readValue(parser, schema.getRootIndex(), tree, FieldPath.ROOT, counts, mayHaveMoved);
              return members;
            });
    return requireNonNullElse(removed, List.of());
  }

  /** A subtype is known only once its object is read, so its fields all count as custom ones. */
  private void readValue(
      JsonParser parser,
      int index,
      @Nullable Object tree,
      FieldPath path,
      FieldCounts counts,
      boolean mayHaveMoved) {
    Node node = schema.resolveNode(index, JsonTrees.NULL);
    if (parser.isExpectedStartObjectToken()) {
      if (node instanceof Node.Bean && counts.countObjects(path) > 0) {
        keptPathsByBean.merge(
            node, path.hash, (first, next) -> first.equals(next) ? first : SEVERAL_PATHS);
      }
      boolean hasOtherPath =
          countsBeforeMove != null
              && node != null
              && keptPathsByBean.getOrDefault(node, path.hash) != path.hash;
      readObject(parser, node, getFields(tree), path, counts, mayHaveMoved || hasOtherPath);
    } else if (parser.isExpectedStartArrayToken()) {
      int content = node == null ? RowSchema.OPAQUE : RowSchema.getElementIndex(node, List.of());
      for (int position = 0; parser.nextToken() != JsonToken.END_ARRAY; position++) {
        readValue(parser, content, findElement(tree, position), path, counts, mayHaveMoved);
      }
    }
  }

  private void readObject(
      JsonParser parser,
      @Nullable Node node,
      Map<String, Object> object,
      FieldPath path,
      FieldCounts counts,
      boolean mayHaveMoved) {
    int objectCount = Math.max(1, counts.countObjects(path));
    if (mayHaveMoved && countsBeforeMove != null) {
      objectCount = Math.max(objectCount, countsBeforeMove.countObjects(path));
    }
    while (parser.nextName() != null) {
      FieldPath memberPath = path.appendName(parser.currentName());
      int memberCount = counts.countMembers(memberPath);
      if (parser.nextToken() != JsonToken.VALUE_NULL
          && (certainCounts == null
              ? memberCount < objectCount
              : isUnexplained(certainCounts, counts, path, memberPath))
          && !(node instanceof Node.Bean)
          && members.size() < maxMemberCount
          && !isPermitted(path, memberPath)) {
        members.add(new Member(object, path, memberPath));
      }
      Integer child = findChildIndex(node, memberPath.name);
      // A bean that has moved takes the custom values in its fields along.
      if (child == null || (memberCount == 0 && !(mayHaveMoved && node instanceof Node.Bean))) {
        parser.skipChildren();
      } else {
        readValue(parser, child, object.get(memberPath.name), memberPath, counts, mayHaveMoved);
      }
    }
  }

  private boolean isUnexplained(
      FieldCounts before, FieldCounts after, FieldPath path, FieldPath memberPath) {
    int lostCount = before.countMembers(memberPath) - after.countMembers(memberPath);
    if (lostCount > Math.max(0, before.countObjects(path) - after.countObjects(path))) {
      return true;
    } else if (lostCount <= 0 || after.countMembers(memberPath) == after.countObjects(path)) {
      return false;
    }
    return getChangedObjects().lacksMember(path, memberPath);
  }

  private ChangedObjects getChangedObjects() {
    if (changedObjects == null) {
      changedObjects = requireNonNull(changedObjectsParser).get();
    }
    return changedObjects;
  }

  private void visitValue(int index, Object value, FieldPath path, @Nullable Object counterpart) {
    Node node = schema.resolveNode(index, value);
    if (value instanceof List<?> elements) {
      int content = node == null ? RowSchema.OPAQUE : RowSchema.getElementIndex(node, elements);
      for (int position = 0; position < elements.size(); position++) {
        visitValue(content, elements.get(position), path, findElement(counterpart, position));
      }
    } else {
      visitObject(node, getFields(value), path, getFields(counterpart));
    }
  }

  private void visitObject(
      @Nullable Node node,
      Map<String, Object> object,
      FieldPath path,
      Map<String, Object> counterpart) {
    object.forEach(
        (name, field) -> {
          Integer child = findChildIndex(node, name);
          if (child == null || JsonTrees.NULL.equals(field)) {
            return;
          }
          Object other = counterpart.get(name);
          if (other == null && node instanceof Node.Bean owner) {
            other = counterpart.get(owner.namesByAlias().getOrDefault(name, name));
          }
          if (other != null) {
            visitValue(child, field, path.appendName(name), other);
          } else if (!(node instanceof Node.Bean)
              && !(node instanceof Node.OpenBean bean && bean.fields().containsKey(name))) {
            members.add(new Member(object, path, path.appendName(name)));
          }
        });
  }

  private static @Nullable Integer findChildIndex(@Nullable Node node, String name) {
    return node == null ? (Integer) RowSchema.OPAQUE : RowSchema.findChildIndex(node, name);
  }

  @SuppressWarnings("unchecked") // JsonTrees creates only maps of this type.
  static Map<String, Object> getFields(@Nullable Object tree) {
    return tree instanceof Map<?, ?> fields ? (Map<String, Object>) fields : Map.of();
  }

  private static @Nullable Object findElement(@Nullable Object tree, int position) {
    return tree instanceof List<?> elements && position < elements.size()
        ? elements.get(position)
        : null;
  }
}
