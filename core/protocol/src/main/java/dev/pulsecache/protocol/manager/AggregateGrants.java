package dev.pulsecache.protocol.manager;

import dev.pulsecache.protocol.CallKey;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * R15: makes the invalidation of a hot entry cost per link instead of per dependent.
 *
 * <p>A guard is an ordinary result with an empty body and edges to the hot entry and its guards.
 * Later dependents refer to it in place of an edge of their own, and are servable only while it is.
 * It is granted once per link. At the holder it is an ordinary entry that is consumed along with
 * each response that it guards, so it becomes hot there too.
 */
final class AggregateGrants {
  static final CachedResponse[] NONE = {};
  static final long[] NO_IDS = {};

  /** Bounds the cost of a hit. Further hot dependencies get edges. */
  static final int MAX_PER_RESULT = 4;

  private static final String ENDPOINT = "$guard";

  static final long MAX_RECORD_BYTES =
      ResponseTable.RESULT_OVERHEAD_BYTES
          + Long.BYTES
          + (1 + MAX_PER_RESULT) * EdgeTable.RECORD_BYTES;

  private static final int DEFAULT_THRESHOLD = 512;

  /** An entry that is itself a guard is known to be hot at its grantor. */
  private static final int NESTED_THRESHOLD = 8;

  /** The number of dependents from which an entry is hot. */
  int threshold = DEFAULT_THRESHOLD;

  private final CacheManager manager;
  private final Int2ObjectMap<CachedResponse> guardsByEntry = new Int2ObjectOpenHashMap<>();
  private long keyCount;

  AggregateGrants(CacheManager manager) {
    this.manager = manager;
  }

  static boolean isGuard(String endpoint) {
    return endpoint.equals(ENDPOINT);
  }

  CallKey createKey() {
    return new CallKey(ENDPOINT, ByteBuffer.allocate(Long.BYTES).putLong(keyCount++).array());
  }

  /**
   * Removes the hottest entries from {@code entries}, which are all valid, and returns their
   * guards.
   */
  CachedResponse[] replaceHotEntries(List<CachedResponse> entries) {
    List<CachedResponse> guards = new ArrayList<>(0);
    while (guards.size() < MAX_PER_RESULT) {
      CachedResponse entry = findHottestEntry(entries);
      CachedResponse guard = entry == null ? null : findOrAddGuard(entry);
      if (guard == null) {
        break;
      }
      entries.removeIf(other -> other.equals(entry));
      guards.add(guard);
    }
    return guards.toArray(NONE);
  }

  /** Returns the hot entry with the most dependents, those of its guard included. */
  private @Nullable CachedResponse findHottestEntry(List<CachedResponse> entries) {
    CachedResponse hottest = null;
    int maxCount = -1;
    for (CachedResponse entry : entries) {
      if (isHot(entry)) {
        CachedResponse guard = findGuard(entry);
        int dependentCount =
            getEdgeCount(entry) + (guard == null ? 0 : manager.grantor.getFanOut(guard.slot));
        if (dependentCount > maxCount) {
          hottest = entry;
          maxCount = dependentCount;
        }
      }
    }
    return hottest;
  }

  private int getEdgeCount(CachedResponse entry) {
    return manager.holder.entries.get(entry.slot, Holder.EDGE_COUNT);
  }

  private @Nullable CachedResponse findGuard(CachedResponse entry) {
    CachedResponse guard = guardsByEntry.get(entry.slot);
    return guard != null && guard.isValid() ? guard : null;
  }

  private boolean isHot(CachedResponse entry) {
    int edgeCount = getEdgeCount(entry);
    return edgeCount >= threshold || (edgeCount >= NESTED_THRESHOLD && isGuard(entry.endpoint));
  }

  private @Nullable CachedResponse findOrAddGuard(CachedResponse entry) {
    CachedResponse guard = findGuard(entry);
    if (guard != null) {
      guard.recordHit();
      return guard;
    }
    ReadSet readSet = manager.newReadSet();
    readSet.add(entry);
    guard = manager.saveGuard(createKey(), readSet);
    if (guard != null) {
      guardsByEntry.put(entry.slot, guard);
    }
    return guard;
  }

  void removeEntry(int entry) {
    guardsByEntry.remove(entry);
  }
}
