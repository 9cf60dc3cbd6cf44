package dev.pulsecache.spring.tracking;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One method's untracked inputs that an expiry or a declaration can permit, and its own expiry.
 * Thread-safe.
 */
public final class VolatileReads {
  /** One message lists several causes, so that a user can declare them before one restart. */
  private static final int MAX_CAUSE_COUNT = 8;

  final TrackingScope scope;
  volatile boolean hasDeclaredExpiry;
  private final Set<MissCause> causes = new LinkedHashSet<>();

  /** Those of the causes that no expiry accounts for. */
  private final Set<MissCause> unlistedCauses = new LinkedHashSet<>();

  public VolatileReads(TrackingScope scope) {
    this.scope = scope;
  }

  synchronized void addCause(MissCause cause) {
    if (causes.size() < MAX_CAUSE_COUNT) {
      causes.add(cause);
    }
  }

  synchronized void addUnlistedCause(MissCause cause) {
    addCause(cause);
    if (unlistedCauses.size() < MAX_CAUSE_COUNT) {
      unlistedCauses.add(cause);
    }
  }

  /** Returns null if there was no such input, or if an expiry accounts for all of them. */
  public synchronized @Nullable MissCause findCause() {
    Set<MissCause> remaining = hasDeclaredExpiry ? unlistedCauses : causes;
    if (remaining.isEmpty()) {
      return null;
    }
    return MissCause.create(
        remaining.iterator().next().tag(),
        remaining.stream().map(MissCause::description).collect(Collectors.joining(" Also, ")));
  }
}
