package dev.pulsecache.api.internal;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.api.internal.RemovedFields.Member;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Tests whether an update function removes members of open content on purpose. */
final class UpdateRemovals {
  private static final String PROBE_NAME = "pulse.unknown_member";

  private UpdateRemovals() {}

  /**
   * Returns a member of {@code stored} that {@code replacement} lacks although {@code function} may
   * not know it, or null. A function that rebuilds an object from the members that it knows also
   * drops a copy of that member under another name.
   */
  static @Nullable FieldPath findBlindRemoval(
      RowSchema schema, byte[] stored, byte[] replacement, UnaryOperator<byte[]> function) {
    if (RemovedFields.findCertainRemoval(schema, stored, replacement) == null) {
      return null;
    }
    Object tree = JsonTrees.parseTree(stored);
    List<Member> removed = RemovedFields.listCertainRemovals(schema, stored, tree, replacement);
    for (Member member : removed) {
      member.owner().put(PROBE_NAME, requireNonNull(member.owner().get(member.getName())));
    }
    FieldCounts counts = tryFunction(function, JsonTrees.formatTree(tree));
    return removed.stream()
        .filter(
            member ->
                counts == null
                    || counts.countMembers(member.ownerPath().appendName(PROBE_NAME)) == 0)
        .map(Member::path)
        .findFirst()
        .orElse(null);
  }

  private static @Nullable FieldCounts tryFunction(UnaryOperator<byte[]> function, byte[] row) {
    try {
      return FieldCounts.tryParse(function.apply(row));
    } catch (RuntimeException _) {
      return null; // The caller reports the removal, and not the failure on a row that never
      // existed.
    }
  }
}
