package dev.pulsecache.determinism;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An identity set of the objects that a run has allocated or captured. It refers to them weakly, so
 * that a run's temporary objects are collected as they are without the checks.
 *
 * <p>An object's first identity hash is a call into the JVM, which costs more than most
 * allocations. So a lookup first tries the successor of the previous match, as in a loop over a
 * list, and then the newest objects. Only one that fails hashes the older objects. Not thread-safe.
 */
final class AllocatedObjects {
  private static final int SCANNED_COUNT = 64;
  private static final int MIN_PURGED_COUNT = 1 << 15;

  private final List<WeakReference<Object>> references = new ArrayList<>();

  /**
   * A hash table with linear probing of the first {@code hashedCount} references. A slot has an
   * index plus one, or 0 if it is free. At most half of the slots are in use.
   */
  private int @Nullable [] slots;

  private int hashedCount;
  private int nextIndex;
  private int addedCount;

  /** The length of {@link #references} at which the cleared ones are removed. */
  private int purgeLength = MIN_PURGED_COUNT;

  /** Includes the objects that have been collected. */
  int getCount() {
    return addedCount;
  }

  void addObject(Object object) {
    // The constructor of each superclass reports the object too.
    if (!references.isEmpty() && references.getLast().refersTo(object)) {
      return;
    }
    if (references.size() == purgeLength) {
      references.removeIf(reference -> reference.refersTo(null));
      purgeLength = Math.max(MIN_PURGED_COUNT, 2 * references.size());
      slots = null;
      hashedCount = 0;
    }
    references.add(new WeakReference<>(object));
    addedCount++;
  }

  /** For objects that may be reported many times, which a scan would mostly not find. */
  void addIfAbsent(Object object) {
    hashReferences();
    if (findHashedIndex(object) < 0) {
      addObject(object);
    }
  }

  boolean containsObject(Object object) {
    int index = findIndex(object);
    if (index >= 0) {
      nextIndex = index + 1 < references.size() ? index + 1 : 0;
    }
    return index >= 0;
  }

  private int findIndex(Object object) {
    int count = references.size();
    if (nextIndex < count && references.get(nextIndex).refersTo(object)) {
      return nextIndex;
    }
    int firstScannedIndex = Math.max(hashedCount, count - SCANNED_COUNT);
    for (int index = count - 1; index >= firstScannedIndex; index--) {
      if (references.get(index).refersTo(object)) {
        return index;
      }
    }
    if (firstScannedIndex > hashedCount) {
      hashReferences();
    }
    return findHashedIndex(object);
  }

  private void hashReferences() {
    int[] table = slots;
    if (table == null || table.length < 2 * references.size()) {
      table = new int[4 * Integer.highestOneBit(Math.max(references.size(), 4))];
      slots = table;
      hashedCount = 0;
    }
    for (; hashedCount < references.size(); hashedCount++) {
      Object object = references.get(hashedCount).get();
      if (object != null) {
        table[findSlot(table, object)] = hashedCount + 1;
      }
    }
  }

  private int findHashedIndex(Object object) {
    return slots == null ? -1 : slots[findSlot(slots, object)] - 1;
  }

  /** Returns the slot of {@code object}, or the free one that it would take. */
  private int findSlot(int[] table, Object object) {
    int slot = System.identityHashCode(object) & (table.length - 1);
    while (table[slot] != 0 && !references.get(table[slot] - 1).refersTo(object)) {
      slot = (slot + 1) & (table.length - 1);
    }
    return slot;
  }
}
