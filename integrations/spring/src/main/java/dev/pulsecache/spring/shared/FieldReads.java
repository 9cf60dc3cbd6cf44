package dev.pulsecache.spring.shared;

import dev.pulsecache.spring.node.EmbeddedNode;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The version of each {@link SharedField} that one run has read, or that the saved runs of one
 * method have. The {@link #id} of the latter is in their keys, so replacing it drops their results.
 * Thread-safe.
 */
public final class FieldReads {
  /** Bounds the memory and the cost of a hit if the names of settings come from requests. */
  public static final int MAX_SETTING_COUNT = 1024;

  private static final AtomicLong nextId = new AtomicLong();

  public final long id = nextId.incrementAndGet();
  private final Map<SharedField, SharedField.Version> versions = new ConcurrentHashMap<>();

  /** Returns the version that is kept, or null if {@code field} is being modified. */
  SharedField.@Nullable Version addField(SharedField field) {
    SharedField.Version kept = versions.get(field);
    if (kept != null) {
      return kept;
    }
    SharedField.Version version = field.findVersion();
    // Of two tasks, each must have seen the version that is kept.
    return version != null && version.equals(versions.computeIfAbsent(field, _ -> version))
        ? version
        : null;
  }

  /** Keeps the earlier version of a field, with which older results were computed. */
  public void addAll(FieldReads other) {
    other.versions.forEach(versions::putIfAbsent);
  }

  /** Returns whether adding {@code other} would exceed {@link #MAX_SETTING_COUNT}. */
  public boolean exceedsSettingLimit(FieldReads other) {
    return versions.size() + other.versions.size() > MAX_SETTING_COUNT
        && Stream.concat(versions.keySet().stream(), other.versions.keySet().stream())
                .filter(field -> !field.reportsChanges())
                .distinct()
                .count()
            > MAX_SETTING_COUNT;
  }

  public @Nullable SharedField findChangedField() {
    for (Map.Entry<SharedField, SharedField.Version> entry : versions.entrySet()) {
      if (!entry.getKey().isCurrent(entry.getValue())) {
        return entry.getKey();
      }
    }
    return null;
  }

  /** Returns a field whose change would not reach a caller that holds the result, or null. */
  public @Nullable SharedField findLocalField() {
    return versions.keySet().stream()
        .filter(field -> !field.permitsCallers())
        .findFirst()
        .orElse(null);
  }

  public void addGrantingNode(EmbeddedNode node) {
    versions.keySet().forEach(field -> field.addGrantingNode(node));
  }
}
