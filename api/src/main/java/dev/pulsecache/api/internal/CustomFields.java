package dev.pulsecache.api.internal;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.pulsecache.api.Codec;
import dev.pulsecache.api.internal.RemovedFields.Member;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Protects the JSON fields that a codec, serializer or deserializer of the application maps. No
 * declaration lists them, so the codec is tested: a stored field belongs to another version if
 * decoding and encoding drops it, and the result does not depend on its value.
 */
public final class CustomFields {
  /** Each test decodes the whole row, so this bounds the tests for maps and for nested fields. */
  private static final int MAX_TEST_BYTES = 1 << 20;

  private CustomFields() {}

  /**
   * Returns a copy of {@code schema} that lets {@code replacement} remove fields of {@code stored}.
   *
   * @throws TypeConflictException if {@code stored} has a field that {@code codec} does not read
   */
  public static RowSchema permitRemovals(
      RowSchema schema, Codec<?> codec, byte[] stored, byte[] replacement, String description) {
    FieldPath first = RemovedFields.findUnpermitted(schema, stored, replacement);
    if (first == null) {
      return schema;
    }
    byte[] reencoded = tryReencode(codec, stored);
    if (reencoded == null) {
      throw createLossError(description, first);
    }
    Object tree = JsonTrees.tryParseStructure(stored);
    if (tree != null && !Arrays.equals(reencoded, stored)) {
      checkNoIgnoredField(schema, codec, tree, reencoded, description);
    }
    Set<Long> testedHashes = new HashSet<>();
    Set<Long> hashes = new HashSet<>();
    for (Member member : RemovedFields.listUnpermitted(schema, stored, tree, replacement)) {
      // The keys of a map differ from write to write, so one permit covers them all.
      long wildcardHash = member.ownerPath().getWildcardHash();
      if ((long) testedHashes.size() * stored.length < MAX_TEST_BYTES
          && testedHashes.add(wildcardHash)
          && tree != null
          && isMapEntry(codec, tree, member)) {
        hashes.add(wildcardHash);
      }
      if (!hashes.contains(wildcardHash)) {
        hashes.add(member.path().hash);
      }
    }
    return schema.withRemovablePaths(hashes);
  }

  /**
   * Checks a put whose writer has not read the row. A {@linkplain JsonCodec#isMapType map type}
   * reads every name, so the put seems to remove only entries. But its names are sorted: if the row
   * has another order, another type wrote it, and they may be that type's fields.
   *
   * @throws TypeConflictException if {@code replacement} removes a field of such a row
   */
  public static void checkNoForeignEntryRemoved(
      Codec<?> codec, byte[] stored, byte[] replacement, String description) {
    byte[] reencoded = JsonCodec.isMapType(codec) ? tryReencode(codec, stored) : null;
    if (reencoded != null
        && JsonTrees.tryParseStructure(stored) instanceof Map<?, ?> fields
        && JsonTrees.tryParseStructure(reencoded) instanceof Map<?, ?> ownFields
        && fields.keySet().equals(ownFields.keySet())
        && !List.copyOf(fields.keySet()).equals(List.copyOf(ownFields.keySet()))
        && JsonTrees.tryParseStructure(replacement) instanceof Map<?, ?> newFields) {
      fields.forEach(
          (name, value) -> {
            if (!newFields.containsKey(name) && !JsonTrees.NULL.equals(value)) {
              throw new TypeConflictException(
                  ("%s has the field '/%s', which another version wrote and this put would lose;"
                          + " read the row first, or delete and put it in one batch")
                      .formatted(description, name));
            }
          });
    }
  }

  /** Throws {@link TypeConflictException} if {@code codec} ignores a field of {@code json}. */
  public static void checkNoIgnoredField(
      RowSchema schema, Codec<?> codec, byte[] json, String description) {
    Object tree = JsonTrees.tryParseStructure(json);
    byte[] reencoded = tree == null ? null : tryReencode(codec, json);
    if (tree != null && reencoded != null) {
      checkNoIgnoredField(schema, codec, tree, reencoded, description);
    }
  }

  private static void checkNoIgnoredField(
      RowSchema schema, Codec<?> codec, Object tree, byte[] reencoded, String description) {
    Queue<List<Member>> groups =
        new ArrayDeque<>(groupByPath(RemovedFields.listDropped(schema, tree, reencoded).stream()));
    long nestedTestBytes = 0;
    for (List<Member> members; (members = groups.poll()) != null; ) {
      // A field that is read under an earlier name is dropped too, but is not lost.
      boolean isIgnored =
          Arrays.equals(
                  reencoded,
                  tryReencodeChanged(
                      codec, tree, members, member -> member.owner().remove(member.getName())))
              && Arrays.equals(
                  reencoded,
                  tryReencodeChanged(
                      codec,
                      tree,
                      members,
                      member ->
                          member
                              .owner()
                              .compute(
                                  member.getName(),
                                  (_, value) -> mutateValue(requireNonNull(value)))));
      if (isIgnored && !isDroppedOnPurpose(codec, tree, members)) {
        throw createLossError(description, members.getFirst().path());
      }
      if (!isIgnored) {
        // The codec may read only a part of such a field's value.
        for (List<Member> nested : groupByPath(members.stream().flatMap(Member::streamNested))) {
          nestedTestBytes += reencoded.length;
          if (nestedTestBytes < MAX_TEST_BYTES) {
            groups.add(nested);
          }
        }
      }
    }
  }

  private static Collection<List<Member>> groupByPath(Stream<Member> members) {
    return members
        .collect(groupingBy(member -> member.path().hash, LinkedHashMap::new, toList()))
        .values();
  }

  /**
   * Returns whether the class of each owner lists the common name of {@code members} as removed.
   */
  private static boolean isDroppedOnPurpose(Codec<?> codec, Object tree, List<Member> members) {
    if (!(codec instanceof JsonCodec<?> json)) {
      return DroppedFields.isDroppedByAnyClass(
          members.getFirst().getName(),
          CustomCodecTypes.listClasses(codec, codec.decode(JsonTrees.formatTree(tree))));
    }
    Set<String> probeNames = new HashSet<>();
    byte[] renamed =
        formatChanged(
            tree,
            members,
            member -> {
              String probeName = "\0probe" + probeNames.size();
              probeNames.add(probeName);
              member.owner().put(probeName, member.owner().remove(member.getName()));
            });
    return DroppedFields.isDroppedByOwners(
        members.getFirst().getName(), probeNames, renamed, json.getType());
  }

  /** Returns whether the codec preserves a new name beside {@code member}, for some type of key. */
  private static boolean isMapEntry(Codec<?> codec, Object tree, Member member) {
    String name = member.getName();
    return member.owner().containsKey(name)
        && Stream.of("?" + name, "-7", name.substring(0, Math.max(0, name.length() - 1)) + "7")
            .filter(newName -> !member.owner().containsKey(newName))
            .anyMatch(
                newName -> {
                  byte[] reencoded =
                      tryReencodeChanged(
                          codec,
                          tree,
                          List.of(member),
                          _ -> member.owner().put(newName, member.owner().get(name)));
                  FieldCounts counts = reencoded == null ? null : FieldCounts.tryParse(reencoded);
                  return counts != null
                      && counts.countMembers(member.ownerPath().appendName(newName)) > 0;
                });
  }

  private static byte @Nullable [] tryReencodeChanged(
      Codec<?> codec, Object tree, List<Member> members, Consumer<Member> change) {
    return tryReencode(codec, formatChanged(tree, members, change));
  }

  /** Applies {@code change} to each of the {@code members} of {@code tree}, and undoes it again. */
  private static byte[] formatChanged(Object tree, List<Member> members, Consumer<Member> change) {
    List<Map<String, Object>> originals =
        members.stream()
            .<Map<String, Object>>map(member -> new LinkedHashMap<>(member.owner()))
            .toList();
    members.forEach(change);
    byte[] changed = JsonTrees.formatTree(tree);
    for (int index = 0; index < members.size(); index++) {
      members.get(index).owner().clear();
      members.get(index).owner().putAll(originals.get(index));
    }
    return changed;
  }

  private static TypeConflictException createLossError(String description, FieldPath path) {
    return new TypeConflictException(
        ("%s has the field '%s', which this version's codec or deserializer does not read and would"
                + " lose; finish the deployment, or list a removed field in @JsonIgnoreProperties")
            .formatted(description, path));
  }

  /** Returns another value of the same JSON type, so that only a reader of the field notices. */
  private static Object mutateValue(Object value) {
    return switch (value) {
      case String text -> text + "?";
      case List<?> elements -> elements.isEmpty() ? List.of("?") : List.of();
      case Map<?, ?> fields -> fields.isEmpty() ? Map.of("?", "?") : Map.of();
      case JsonTrees.Literal(String text) ->
          new JsonTrees.Literal(
              switch (text) {
                case "null" -> text;
                case "true" -> "false";
                case "false" -> "true";
                case "1", "1.0" -> "2";
                default -> "1";
              });
      default -> value;
    };
  }

  /** Returns null if the application's code refuses {@code bytes}, with any exception. */
  static <V> byte @Nullable [] tryReencode(Codec<V> codec, byte[] bytes) {
    try {
      return codec.encode(codec.decode(bytes));
    } catch (RuntimeException e) {
      return null;
    }
  }
}
