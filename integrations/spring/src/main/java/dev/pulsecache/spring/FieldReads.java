package dev.pulsecache.spring;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The version of each {@link SharedField} that one run has read, or that the saved runs of one
 * method have. The {@link #id} of the latter is in their keys, so replacing it drops their results.
 * Thread-safe.
 */
final class FieldReads {
  /** Bounds the memory and the cost of a hit if the names of settings come from requests. */
  static final int MAX_SETTING_COUNT = 1024;

  private static final AtomicLong nextId = new AtomicLong();

  final long id = nextId.incrementAndGet();
  private final Map<SharedField, StateSnapshot> snapshots = new ConcurrentHashMap<>();

  /** Whether a run has called {@link Thread#currentThread}, which may be a key in a field. */
  volatile boolean readsCurrentThread;

  /**
   * Returns the version that is kept, or null if the content of {@code field} cannot be compared.
   */
  @Nullable StateSnapshot addField(SharedField field) {
    StateSnapshot kept = snapshots.get(field);
    if (kept != null) {
      return kept;
    }
    StateSnapshot snapshot = field.findSnapshot();
    if (snapshot == null || !snapshot.isComplete()) {
      return null;
    }
    // Of two tasks, each must have seen the version that is kept.
    return snapshot.equals(snapshots.computeIfAbsent(field, _ -> snapshot)) ? snapshot : null;
  }

  /** Keeps the earlier version of a field, with which older results were computed. */
  void addAll(FieldReads other) {
    other.snapshots.forEach(snapshots::putIfAbsent);
    if (other.readsCurrentThread) {
      readsCurrentThread = true;
    }
  }

  /** Returns whether adding {@code other} would exceed {@link #MAX_SETTING_COUNT}. */
  boolean exceedsSettingLimit(FieldReads other) {
    return snapshots.size() + other.snapshots.size() > MAX_SETTING_COUNT
        && Stream.concat(snapshots.keySet().stream(), other.snapshots.keySet().stream())
                .filter(SharedField::isSetting)
                .distinct()
                .count()
            > MAX_SETTING_COUNT;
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

  boolean containsPart(Object object) {
    return snapshots.values().stream().anyMatch(snapshot -> snapshot.containsPart(object));
  }

  /** Returns whether the method may find state of the current thread in one of these fields. */
  boolean hasStateOfCurrentThread() {
    Thread thread = Thread.currentThread();
    return readsCurrentThread
        && (containsPart(thread)
            || (!thread.getName().isEmpty() && containsPart(thread.getName())));
  }

  boolean hasValue(Object object) {
    return snapshots.values().stream().anyMatch(snapshot -> snapshot.hasValue(object));
  }

  boolean hasLong() {
    return snapshots.values().stream().anyMatch(StateSnapshot::hasLong);
  }
}
