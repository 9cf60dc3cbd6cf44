package dev.pulsecache.determinism;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An identity set of the objects that a run has allocated. An object's first identity hash is a
 * call into the JVM, which costs more than most allocations. So a lookup first tries the successor
 * of the previous match, as in a loop over a list, and then the newest objects. Only one that fails
 * hashes the older objects. Not thread-safe.
 */
@SuppressWarnings("ReferenceEquality") // Ownership is by identity.
final class AllocatedObjects {
  private static final int SCANNED_COUNT = 64;

  private final List<Object> objects = new ArrayList<>();

  /** The indexes of the first {@code hashedCount} objects. */
  private @Nullable IdentityHashMap<Object, Integer> indexes;

  private int hashedCount;
  private int nextIndex;

  int getCount() {
    return objects.size();
  }

  void addObject(Object object) {
    // The constructor of each superclass reports the object too.
    if (objects.isEmpty() || objects.getLast() != object) {
      objects.add(object);
    }
  }

  boolean containsObject(Object object) {
    int index = findIndex(object);
    if (index >= 0) {
      nextIndex = index + 1 < objects.size() ? index + 1 : 0;
    }
    return index >= 0;
  }

  private int findIndex(Object object) {
    if (nextIndex < objects.size() && objects.get(nextIndex) == object) {
      return nextIndex;
    }
    boolean hasFewUnhashed = objects.size() - hashedCount <= SCANNED_COUNT;
    int firstScannedIndex = hasFewUnhashed ? hashedCount : objects.size() - SCANNED_COUNT;
    for (int index = objects.size() - 1; index >= firstScannedIndex; index--) {
      if (objects.get(index) == object) {
        return index;
      }
    }
    if (!hasFewUnhashed) {
      if (indexes == null) {
        indexes = new IdentityHashMap<>(objects.size());
      }
      for (; hashedCount < objects.size(); hashedCount++) {
        indexes.put(objects.get(hashedCount), hashedCount);
      }
    }
    return indexes == null ? -1 : indexes.getOrDefault(object, -1);
  }
}
