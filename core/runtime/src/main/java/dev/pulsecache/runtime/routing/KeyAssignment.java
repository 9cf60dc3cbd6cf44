package dev.pulsecache.runtime.routing;

import java.util.function.IntPredicate;

/** Ranks a service's instances for each routing key. Event loop only. */
interface KeyAssignment {
  int NO_INSTANCE = -1;

  /**
   * Returns the index of the best instance that {@code isUsable} accepts, or {@link #NO_INSTANCE}.
   */
  int findInstance(long routingHash, IntPredicate isUsable);
}
