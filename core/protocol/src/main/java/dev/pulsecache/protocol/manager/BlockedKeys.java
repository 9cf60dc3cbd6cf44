package dev.pulsecache.protocol.manager;

import static dev.pulsecache.protocol.CallKey.HASHER;

import dev.pulsecache.protocol.origin.KeyRange;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The barriers that have not been released, by store key. */
final class BlockedKeys {
  private final NavigableMap<byte[], List<WriteBarrier>> barriersByKey =
      new TreeMap<>(Arrays::compareUnsigned);

  /** Spares the tree search for a key that is not blocked. */
  private final Int2IntOpenHashMap barrierCountsByHash = new Int2IntOpenHashMap();

  void add(WriteBarrier barrier) {
    for (byte[] key : barrier.keys) {
      barrierCountsByHash.addTo(HASHER.hashBytesToInt(key), 1);
      barriersByKey.computeIfAbsent(key, _ -> new ArrayList<>(1)).add(barrier);
    }
  }

  void remove(WriteBarrier barrier) {
    for (byte[] key : barrier.keys) {
      int hash = HASHER.hashBytesToInt(key);
      if (barrierCountsByHash.addTo(hash, -1) == 1) {
        barrierCountsByHash.remove(hash);
      }
      barriersByKey.computeIfPresent(
          key,
          (_, barriers) -> {
            barriers.remove(barrier);
            return barriers.isEmpty() ? null : barriers;
          });
    }
  }

  List<WriteBarrier> find(byte[] key) {
    return barrierCountsByHash.containsKey(HASHER.hashBytesToInt(key))
        ? barriersByKey.getOrDefault(key, List.of())
        : List.of();
  }

  /** Returns each barrier on a key in {@code range} once. */
  List<WriteBarrier> find(KeyRange range) {
    return range.selectEntries(barriersByKey).values().stream()
        .flatMap(List::stream)
        .distinct()
        .toList();
  }
}
