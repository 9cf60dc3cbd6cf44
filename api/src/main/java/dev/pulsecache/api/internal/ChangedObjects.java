package dev.pulsecache.api.internal;

import dev.pulsecache.api.internal.RemovedFields.Member;
import java.util.ArrayList;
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
   * Returns a member that an object has lost on its way to another path, or null. The copy has no
   * other name than the removed object, and the same numbers and strings.
   */
  @Nullable Member findMemberLostInMove() {
    Map<Map.Entry<String, Object>, List<Occurrence>> removedByScalar = new HashMap<>();
    streamSurplus(storedByPath, replacementsByPath)
        .forEach(
            removed ->
                streamScalars(removed)
                    .forEach(
                        scalar ->
                            removedByScalar
                                .computeIfAbsent(scalar, _ -> new ArrayList<>())
                                .add(removed)));
    for (Occurrence copy : streamSurplus(replacementsByPath, storedByPath).toList()) {
      List<Map.Entry<String, Object>> scalars = streamScalars(copy).toList();
      List<Member> lost =
          scalars.stream()
              .map(scalar -> removedByScalar.getOrDefault(scalar, List.of()))
              .min((first, second) -> Integer.compare(first.size(), second.size()))
              .orElse(List.of())
              .stream()
              .limit(MAX_SOURCE_COUNT)
              .filter(source -> source.fields.keySet().containsAll(copy.fields.keySet()))
              .filter(source -> source.fields.entrySet().containsAll(scalars))
              .map(source -> findLostMember(source, copy))
              .toList();
      if (!lost.isEmpty() && !lost.contains(null)) {
        return lost.getFirst();
      }
    }
    return null;
  }

  private static @Nullable Member findLostMember(Occurrence source, Occurrence copy) {
    for (Map.Entry<String, Object> field : source.fields.entrySet()) {
      if (!copy.fields.containsKey(field.getKey()) && !JsonTrees.NULL.equals(field.getValue())) {
        return new Member(source.fields, source.path, source.path.appendName(field.getKey()));
      }
    }
    return null;
  }

  private static Stream<Map.Entry<String, Object>> streamScalars(Occurrence object) {
    return object.fields.entrySet().stream()
        .filter(field -> !(field.getValue() instanceof Map || field.getValue() instanceof List));
  }

  /**
   * Returns the unmatched objects at each path at which {@code row} has more than {@code other}.
   */
  private static Stream<Occurrence> streamSurplus(
      Map<Long, List<Occurrence>> row, Map<Long, List<Occurrence>> other) {
    return row.entrySet().stream()
        .filter(
            path -> path.getValue().size() > other.getOrDefault(path.getKey(), List.of()).size())
        .flatMap(path -> listUnmatched(path.getKey(), row, other).stream());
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
