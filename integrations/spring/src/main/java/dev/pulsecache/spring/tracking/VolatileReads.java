package dev.pulsecache.spring.tracking;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One method's untracked inputs for which an expiry can account, and its own expiry. Thread-safe.
 */
public final class VolatileReads {
  /** One message lists several causes, so that a user can declare them before one restart. */
  private static final int MAX_CAUSE_COUNT = 8;

  final TrackingScope scope;
  volatile boolean hasDeclaredExpiry;
  private final Set<MissCause> causes = new LinkedHashSet<>();

  public VolatileReads(TrackingScope scope) {
    this.scope = scope;
  }

  synchronized void addCause(MissCause cause) {
    if (causes.size() < MAX_CAUSE_COUNT) {
      causes.add(cause);
    }
  }

  /** Returns null if there was no such input, or if an expiry accounts for it. */
  public synchronized @Nullable MissCause findCause() {
    if (hasDeclaredExpiry || causes.isEmpty()) {
      return null;
    }
    return MissCause.create(
        causes.iterator().next().tag(),
        causes.stream().map(MissCause::description).collect(Collectors.joining(" Also, ")));
  }
}
