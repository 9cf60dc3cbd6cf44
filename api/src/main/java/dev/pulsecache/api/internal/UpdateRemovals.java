package dev.pulsecache.api.internal;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.api.internal.RemovedFields.Member;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Tests whether an update function removes members of open content on purpose. */
final class UpdateRemovals {
  private static final String PROBE_NAME = "pulse.unknown_member";

  private UpdateRemovals() {}

  /**
   * Returns a member of {@code stored} that {@code replacement} lacks although {@code function} may
   * not know it, or null. A function that rebuilds an object from the members that it knows also
   * drops a copy of a remaining member under another name. One that filters by value keeps it.
   */
  static @Nullable FieldPath findBlindRemoval(
      RowSchema schema, byte[] stored, byte[] replacement, UnaryOperator<byte[]> function) {
    if (RemovedFields.findCertainRemoval(schema, stored, replacement) == null) {
      return null;
    }
    Object tree = JsonTrees.parseTree(stored);
    FieldCounts before = requireNonNull(FieldCounts.tryParse(stored));
    FieldCounts after = requireNonNull(FieldCounts.tryParse(replacement));
    List<Member> removed = RemovedFields.listCertainRemovals(schema, stored, tree, replacement);
    Set<Long> ownerHashes =
        removed.stream().map(member -> member.ownerPath().hash).collect(Collectors.toSet());
    // Each object gets one, because a removed object explains the loss of its own.
    visitObjects(
        tree,
        FieldPath.ROOT,
        (path, object) -> {
          if (ownerHashes.contains(path.hash)) {
            object.entrySet().stream()
                .filter(other -> !isLost(before, after, path, other.getKey()))
                .findFirst()
                .ifPresent(kept -> object.put(PROBE_NAME, kept.getValue()));
          }
        });
    byte[] probe = JsonTrees.formatTree(tree);
    FieldCounts input = requireNonNull(FieldCounts.tryParse(probe));
    FieldCounts output = tryFunction(function, probe);
    return removed.stream()
        .filter(member -> output != null && isLost(input, output, member.ownerPath(), PROBE_NAME))
        .map(Member::path)
        .findFirst()
        .orElse(null);
  }

  /** Returns whether more members {@code name} than objects are gone at {@code ownerPath}. */
  private static boolean isLost(
      FieldCounts before, FieldCounts after, FieldPath ownerPath, String name) {
    FieldPath path = ownerPath.appendName(name);
    return before.countMembers(path) - after.countMembers(path)
        > Math.max(0, before.countObjects(ownerPath) - after.countObjects(ownerPath));
  }

  /** Visits an object after its members, so {@code visitor} may change it. */
  private static void visitObjects(
      Object value, FieldPath path, BiConsumer<FieldPath, Map<String, Object>> visitor) {
    if (value instanceof List<?> elements) {
      elements.forEach(element -> visitObjects(element, path, visitor));
    } else if (value instanceof Map) {
      Map<String, Object> object = RemovedFields.getFields(value);
      object.forEach((name, member) -> visitObjects(member, path.appendName(name), visitor));
      visitor.accept(path, object);
    }
  }

  private static @Nullable FieldCounts tryFunction(UnaryOperator<byte[]> function, byte[] row) {
    try {
      return FieldCounts.tryParse(function.apply(row));
    } catch (RuntimeException _) {
      return null; // It has noticed the further member, so it reads all of them.
    }
  }
}
