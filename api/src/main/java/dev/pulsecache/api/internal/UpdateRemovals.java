package dev.pulsecache.api.internal;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.api.internal.RemovedFields.Member;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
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
    Set<Object> probedOwners = Collections.newSetFromMap(new IdentityHashMap<>());
    for (Member member : removed) {
      if (probedOwners.add(member.owner())) {
        member.owner().entrySet().stream()
            .filter(other -> !isLost(before, after, member.ownerPath(), other.getKey()))
            .findFirst()
            .ifPresent(kept -> member.owner().put(PROBE_NAME, kept.getValue()));
      }
    }
    byte[] probe = JsonTrees.formatTree(tree);
    FieldCounts input = requireNonNull(FieldCounts.tryParse(probe));
    byte[] probeResult = tryFunction(function, probe);
    FieldCounts output = probeResult == null ? null : FieldCounts.tryParse(probeResult);
    if (probeResult == null || output == null) {
      return null;
    }
    // The removal of other objects explains the counts, but the changed one has kept no probe.
    if (containsProbe(probe) && !containsProbe(probeResult)) {
      return removed.getFirst().path();
    }
    return removed.stream()
        .filter(member -> isLost(input, output, member.ownerPath(), PROBE_NAME))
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

  private static boolean containsProbe(byte[] json) {
    return new String(json, StandardCharsets.ISO_8859_1).contains(PROBE_NAME);
  }

  private static byte @Nullable [] tryFunction(UnaryOperator<byte[]> function, byte[] row) {
    try {
      return function.apply(row);
    } catch (RuntimeException _) {
      return null; // It has noticed the further member, so it reads all of them.
    }
  }
}
