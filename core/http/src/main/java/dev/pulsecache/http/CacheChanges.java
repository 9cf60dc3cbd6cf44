package dev.pulsecache.http;

import dev.pulsecache.config.CacheMode;
import dev.pulsecache.config.CacheModes;
import dev.pulsecache.runtime.CacheState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The commands and audit failures that determine a {@link CacheState}, oldest first. A command
 * reaches an instance both directly and through the store, in any order, so a merge orders the
 * changes by time. A reset stays in the list, to replace an earlier change that arrives late.
 */
record CacheChanges(List<Change> changes) {
  static final CacheChanges EMPTY = new CacheChanges(List.of());

  /** At equal times, the kind that caches less comes last. */
  enum Kind {
    ON,
    RESET,
    SHADOW,
    OFF,
    AUDIT_FAILURE
  }

  /** {@code timeMs} is from the wall clock of the command line or instance that made the change. */
  record Change(Kind kind, String target, long timeMs) {
    private boolean replaces(Change earlier) {
      return CacheModes.covers(target, earlier.target)
          && (kind == Kind.RESET || kind == earlier.kind || (isOverride() && earlier.isOverride()));
    }

    private boolean isOverride() {
      return kind != Kind.RESET && kind != Kind.AUDIT_FAILURE;
    }
  }

  /** Returns a change that follows all of these, even if the clock is behind theirs. */
  Change createChange(Kind kind, String target) {
    long minTimeMs = changes.isEmpty() ? 0 : changes.getLast().timeMs + 1;
    return new Change(kind, target, Math.max(minTimeMs, System.currentTimeMillis()));
  }

  long getLastTimeMsExcept(Change excluded) {
    return changes.stream()
        .filter(change -> !change.equals(excluded))
        .mapToLong(Change::timeMs)
        .max()
        .orElse(0);
  }

  /** Returns whether a merge with {@code other} would add no change. */
  boolean includes(CacheChanges other) {
    return changes.containsAll(mergeWith(other).changes);
  }

  CacheChanges mergeWith(CacheChanges other) {
    List<Change> merged = new ArrayList<>();
    Stream.concat(changes.stream(), other.changes.stream())
        .sorted(
            Comparator.comparingLong(Change::timeMs)
                .thenComparing(Change::kind)
                .thenComparing(Change::target))
        .forEachOrdered(
            change -> {
              merged.removeIf(change::replaces);
              merged.add(change);
            });
    return new CacheChanges(List.copyOf(merged));
  }

  /** Returns false if the JSON that this was decoded from lacked a field. */
  boolean isComplete() {
    return changes != null
        && changes.stream()
            .allMatch(change -> change != null && change.kind != null && change.target != null);
  }

  CacheState computeState() {
    CacheModes overrides = CacheModes.EMPTY;
    Set<String> failedEndpoints = new HashSet<>();
    for (Change change : changes) {
      if (change.isOverride()) {
        overrides = overrides.withMode(change.target, CacheMode.valueOf(change.kind.name()));
      } else if (change.kind == Kind.AUDIT_FAILURE) {
        failedEndpoints.add(change.target);
      }
    }
    return new CacheState(overrides, failedEndpoints);
  }
}
