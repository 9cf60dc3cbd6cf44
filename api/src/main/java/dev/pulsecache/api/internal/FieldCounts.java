package dev.pulsecache.api.internal;

import java.util.Arrays;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** How many members, and how many objects, a JSON document has at each {@link FieldPath}. */
final class FieldCounts {
  /** The hash of each member and the wildcard hash of each object, sorted. */
  private final long[] hashes;

  private FieldCounts(JsonParser parser) {
    LongStream.Builder builder = LongStream.builder();
    collectHashes(parser, FieldPath.ROOT, builder);
    hashes = builder.build().toArray();
    Arrays.sort(hashes);
  }

  /** Returns null unless {@code json} is one JSON object or array. */
  static @Nullable FieldCounts tryParse(byte[] json) {
    return JsonTrees.tryReadStructure(json, FieldCounts::new);
  }

  int countMembers(FieldPath path) {
    return countHashes(path.hash);
  }

  int countObjects(FieldPath path) {
    return countHashes(path.getWildcardHash());
  }

  /** Returns whether some path has more objects here than in {@code other}. */
  boolean hasMoreObjectsThan(FieldCounts other) {
    return Arrays.stream(hashes)
        .anyMatch(hash -> hash % 2 != 0 && countHashes(hash) > other.countHashes(hash));
  }

  private int countHashes(long hash) {
    return countHashesUpTo(hash) - countHashesUpTo(hash - 1);
  }

  /** {@link Arrays#binarySearch} may return any of several equal elements. */
  private int countHashesUpTo(long maxHash) {
    int low = 0;
    for (int high = hashes.length; low < high; ) {
      int middle = (low + high) >>> 1;
      if (hashes[middle] <= maxHash) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private static void collectHashes(JsonParser parser, FieldPath path, LongStream.Builder hashes) {
    if (parser.isExpectedStartObjectToken()) {
      hashes.add(path.getWildcardHash());
      while (parser.nextName() != null) {
        FieldPath memberPath = path.appendName(parser.currentName());
        hashes.add(memberPath.hash);
        parser.nextToken();
        collectHashes(parser, memberPath, hashes);
      }
    } else if (parser.isExpectedStartArrayToken()) {
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        collectHashes(parser, path, hashes);
      }
    }
  }
}
