package dev.pulsecache.spring.tracking;

import dev.pulsecache.spring.keys.Identity;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The open scope that created each future or latch. Only that scope's threads may complete it or
 * read its result, since the work of any other thread is not tracked as a part of it. Thread-safe.
 */
final class FutureOwners {
  private static final Map<Identity, TrackingScope> owners = new ConcurrentHashMap<>();

  private FutureOwners() {}

  static void addFuture(Object future, TrackingScope scope) {
    owners.put(new Identity(future), scope);
  }

  static void removeFuture(Object future) {
    owners.remove(new Identity(future));
  }

  static boolean isOwner(TrackingScope scope, @Nullable Object future) {
    return scope.equals(owners.get(new Identity(future)));
  }

  /** Runs on any thread, before it completes {@code future}. */
  static void handleCompletion(@Nullable Object future) {
    TrackingScope owner = owners.get(new Identity(future));
    if (owner != null) {
      ThreadState state = ThreadState.find();
      if (state == null || !state.scope.equals(owner)) {
        owner.recordForeignCompletion();
      }
    }
  }
}
