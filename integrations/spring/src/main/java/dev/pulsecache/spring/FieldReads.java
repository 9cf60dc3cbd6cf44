package dev.pulsecache.spring;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The version of each {@link SharedField} that one run has read, or that the saved runs of one
 * method have. The {@link #id} of the latter is in their keys, so replacing it drops their results.
 * Thread-safe.
 */
final class FieldReads {
  private static final AtomicLong nextId = new AtomicLong();

  final long id = nextId.incrementAndGet();
  private final Map<SharedField, StateSnapshot> snapshots = new ConcurrentHashMap<>();

  /** Returns false if the content of {@code field} cannot be compared. */
  boolean addField(SharedField field) {
    if (snapshots.containsKey(field)) {
      return true;
    }
    StateSnapshot snapshot = field.findSnapshot();
    if (snapshot == null || !snapshot.isComplete()) {
      return false;
    }
    // Of two tasks, each must have seen the version that is kept.
    return snapshot.equals(snapshots.computeIfAbsent(field, _ -> snapshot));
  }

  /** Keeps the earlier version of a field, with which older results were computed. */
  void addAll(FieldReads other) {
    other.snapshots.forEach(snapshots::putIfAbsent);
  }

  @Nullable SharedField findChangedField() {
    for (Map.Entry<SharedField, StateSnapshot> entry : snapshots.entrySet()) {
      if (!entry.getKey().isCurrent(entry.getValue())) {
        return entry.getKey();
      }
    }
    return null;
  }

  /** Returns a field whose change would not reach a caller that holds the result, or null. */
  @Nullable SharedField findLocalField() {
    return snapshots.keySet().stream()
        .filter(field -> !field.permitsCallers())
        .findFirst()
        .orElse(null);
  }

  void addGrantingNode(EmbeddedNode node) {
    snapshots.keySet().forEach(field -> field.addGrantingNode(node));
  }

  boolean containsAny(Set<Object> objects) {
    return snapshots.values().stream().anyMatch(snapshot -> snapshot.containsAny(objects));
  }

  boolean hasLong() {
    return snapshots.values().stream().anyMatch(StateSnapshot::hasLong);
  }
}
