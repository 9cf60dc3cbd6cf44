package dev.pulsecache.api.internal;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The objects of a replacement that equal no object at their {@link FieldPath} in the stored row.
 * Each of them may derive from any stored object at that path.
 */
final class ChangedObjects {
  private final Map<Long, List<Map<?, ?>>> storedByPath = new HashMap<>();
  private final Map<Long, List<Map<?, ?>>> replacementsByPath = new HashMap<>();
  private final Map<Long, List<Map<?, ?>>> changedByPath = new HashMap<>();
  private final Map<Long, Boolean> isLackedByMember = new HashMap<>();

  ChangedObjects(byte[] stored, byte[] replacement) {
    collectObjects(JsonTrees.tryParseStructure(stored), FieldPath.ROOT, storedByPath);
    collectObjects(JsonTrees.tryParseStructure(replacement), FieldPath.ROOT, replacementsByPath);
  }

  /** Returns whether one of them at {@code ownerPath} lacks {@code member}. */
  boolean lacksMember(FieldPath ownerPath, FieldPath member) {
    return isLackedByMember.computeIfAbsent(
        member.hash,
        _ ->
            changedByPath.computeIfAbsent(ownerPath.hash, this::listChanged).stream()
                .anyMatch(object -> !object.containsKey(member.name)));
  }

  private List<Map<?, ?>> listChanged(long pathHash) {
    Map<Map<?, ?>, Integer> storedCounts = new HashMap<>();
    for (Map<?, ?> object : storedByPath.getOrDefault(pathHash, List.of())) {
      storedCounts.merge(object, 1, Integer::sum);
    }
    List<Map<?, ?>> changed = new ArrayList<>();
    for (Map<?, ?> object : replacementsByPath.getOrDefault(pathHash, List.of())) {
      if (storedCounts.merge(object, -1, Integer::sum) < 0) {
        changed.add(object);
      }
    }
    return changed;
  }

  private static void collectObjects(
      @Nullable Object value, FieldPath path, Map<Long, List<Map<?, ?>>> objectsByPath) {
    if (value instanceof List<?> elements) {
      elements.forEach(element -> collectObjects(element, path, objectsByPath));
    } else if (value instanceof Map<?, ?> object) {
      objectsByPath.computeIfAbsent(path.hash, _ -> new ArrayList<>()).add(object);
      object.forEach(
          (name, member) -> collectObjects(member, path.appendName((String) name), objectsByPath));
    }
  }
}
