package dev.pulsecache.protocol;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The barriers that have not been released, by store key. */
final class BlockedKeys {
  private final NavigableMap<byte[], List<WriteBarrier>> barriersByKey =
      new TreeMap<>(Arrays::compareUnsigned);

  void add(WriteBarrier barrier) {
    for (byte[] key : barrier.keys) {
      barriersByKey.computeIfAbsent(key, _ -> new ArrayList<>(1)).add(barrier);
    }
  }

  void remove(WriteBarrier barrier) {
    for (byte[] key : barrier.keys) {
      barriersByKey.computeIfPresent(
          key,
          (_, barriers) -> {
            barriers.remove(barrier);
            return barriers.isEmpty() ? null : barriers;
          });
    }
  }

  List<WriteBarrier> find(byte[] key) {
    return barriersByKey.getOrDefault(key, List.of());
  }

  /** Returns each barrier on a key in {@code range} once. */
  List<WriteBarrier> find(KeyRange range) {
    return range.selectEntries(barriersByKey).values().stream()
        .flatMap(List::stream)
        .distinct()
        .toList();
  }
}
