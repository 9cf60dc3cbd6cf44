package dev.pulsecache.protocol;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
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

  /** Returns the barriers on {@code key}, or on every key that starts with it. */
  List<WriteBarrier> find(byte[] key, boolean isPrefix) {
    if (!isPrefix) {
      return barriersByKey.getOrDefault(key, List.of());
    }
    List<WriteBarrier> barriers = new ArrayList<>();
    for (Map.Entry<byte[], List<WriteBarrier>> blocked : barriersByKey.tailMap(key).entrySet()) {
      int mismatchIndex = Arrays.mismatch(key, blocked.getKey());
      if (mismatchIndex >= 0 && mismatchIndex < key.length) {
        break;
      }
      barriers.addAll(blocked.getValue());
    }
    return barriers;
  }
}
