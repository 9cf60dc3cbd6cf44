package dev.pulsecache.api.internal;

import dev.pulsecache.api.internal.RemovedFields.Member;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The objects of a replacement that equal no object at their {@link FieldPath} in the stored row,
 * or whose array element does not. Each of them may derive from any stored object at that path.
 */
final class ChangedObjects {
  /** Keeps the time linear if many removed objects have equal members. */
  private static final int MAX_SOURCE_COUNT = 64;

  /** Objects have one {@code elementId} if their nearest array elements are equal. 0 is none. */
  private record Occurrence(Map<String, Object> fields, FieldPath path, int elementId) {}

  private final Map<Object, Integer> idsByElement = new HashMap<>();
  private final Map<Long, List<Occurrence>> storedByPath = new LinkedHashMap<>();
  private final Map<Long, List<Occurrence>> replacementsByPath = new LinkedHashMap<>();
  private final Map<Long, List<Occurrence>> changedByPath = new HashMap<>();
  private final Map<Long, Boolean> isLackedByMember = new HashMap<>();

  ChangedObjects(byte[] stored, byte[] replacement) {
    collectObjects(JsonTrees.tryParseStructure(stored), FieldPath.ROOT, 0, storedByPath);
    collectObjects(JsonTrees.tryParseStructure(replacement), FieldPath.ROOT, 0, replacementsByPath);
  }

  /** Returns whether one of them at {@code ownerPath} lacks {@code member}. */
  boolean lacksMember(FieldPath ownerPath, FieldPath member) {
    return isLackedByMember.computeIfAbsent(
        member.hash,
        _ ->
            changedByPath
                .computeIfAbsent(
                    ownerPath.hash, hash -> listUnmatched(hash, replacementsByPath, storedByPath))
                .stream()
                .anyMatch(object -> !object.fields.containsKey(member.name)));
  }

  /**
   * Returns the members that objects have lost on their way to a path with more objects than
   * before. Such a copy has no other name than its source, and the same numbers and strings.
   *
   * @param mayBeReplaced whether a source may be an element of an array that has not shrunk
   */
  Stream<Member> streamMembersLostInMove(boolean mayBeReplaced) {
    Map<Map.Entry<String, Object>, List<Occurrence>> removedByScalar = new HashMap<>();
    for (Map.Entry<Long, List<Occurrence>> stored : storedByPath.entrySet()) {
      long pathHash = stored.getKey();
      boolean hasLostObject =
          stored.getValue().size() > replacementsByPath.getOrDefault(pathHash, List.of()).size();
      for (Occurrence removed : listUnmatched(pathHash, storedByPath, replacementsByPath)) {
        if (!hasLostObject && (!mayBeReplaced || removed.elementId == 0)) {
          continue; // It has changed at its own position.
        }
        streamScalars(removed)
            .forEach(
                scalar ->
                    removedByScalar.computeIfAbsent(scalar, _ -> new ArrayList<>()).add(removed));
      }
    }
    return replacementsByPath.entrySet().stream()
        .filter(
            path ->
                path.getValue().size() > storedByPath.getOrDefault(path.getKey(), List.of()).size())
        .flatMap(path -> listUnmatched(path.getKey(), replacementsByPath, storedByPath).stream())
        .flatMap(copy -> listLostMembers(copy, removedByScalar).stream());
  }

  /** Returns none if one of the possible sources of {@code copy} has no further member. */
  private static List<Member> listLostMembers(
      Occurrence copy, Map<Map.Entry<String, Object>, List<Occurrence>> removedByScalar) {
    List<Map.Entry<String, Object>> scalars = streamScalars(copy).toList();
    return scalars.stream()
        .map(scalar -> removedByScalar.getOrDefault(scalar, List.of()))
        .min(Comparator.comparingInt(List::size))
        .orElse(List.of())
        .stream()
        .limit(MAX_SOURCE_COUNT)
        .filter(source -> source.path.hash != copy.path.hash)
        .filter(source -> source.fields.keySet().containsAll(copy.fields.keySet()))
        .filter(source -> source.fields.entrySet().containsAll(scalars))
        .map(source -> listOmittedMembers(source, copy))
        .min(Comparator.comparingInt(List::size))
        .orElse(List.of());
  }

  private static List<Member> listOmittedMembers(Occurrence source, Occurrence copy) {
    return source.fields.keySet().stream()
        .filter(
            name ->
                !copy.fields.containsKey(name) && !JsonTrees.NULL.equals(source.fields.get(name)))
        .map(name -> new Member(source.fields, source.path, source.path.appendName(name)))
        .toList();
  }

  private static Stream<Map.Entry<String, Object>> streamScalars(Occurrence object) {
    return object.fields.entrySet().stream()
        .filter(field -> !(field.getValue() instanceof Map || field.getValue() instanceof List));
  }

  private static List<Occurrence> listUnmatched(
      long pathHash, Map<Long, List<Occurrence>> row, Map<Long, List<Occurrence>> other) {
    Map<List<?>, Integer> otherCounts = new HashMap<>();
    for (Occurrence object : other.getOrDefault(pathHash, List.of())) {
      otherCounts.merge(List.of(object.elementId, object.fields), 1, Integer::sum);
    }
    List<Occurrence> unmatched = new ArrayList<>();
    for (Occurrence object : row.getOrDefault(pathHash, List.of())) {
      if (otherCounts.merge(List.of(object.elementId, object.fields), -1, Integer::sum) < 0) {
        unmatched.add(object);
      }
    }
    return unmatched;
  }

  private void collectObjects(
      @Nullable Object value,
      FieldPath path,
      int elementId,
      Map<Long, List<Occurrence>> objectsByPath) {
    if (value instanceof List<?> elements) {
      for (Object element : elements) {
        int id =
            element instanceof Map
                ? idsByElement.computeIfAbsent(element, _ -> idsByElement.size() + 1)
                : elementId;
        collectObjects(element, path, id, objectsByPath);
      }
    } else if (value instanceof Map) {
      Map<String, Object> fields = RemovedFields.getFields(value);
      objectsByPath
          .computeIfAbsent(path.hash, _ -> new ArrayList<>())
          .add(new Occurrence(fields, path, elementId));
      fields.forEach(
          (name, member) ->
              collectObjects(member, path.appendName(name), elementId, objectsByPath));
    }
  }
}
