package dev.pulsecache.postgres;

import dev.pulsecache.api.Table;
import org.jspecify.annotations.Nullable;

/**
 * A counter that a cluster advances, first in its store and then in the database.
 *
 * @param token positive and random, so two copies of a store that advance to the same number still
 *     differ
 */
record Generation(long number, long token) {
  static final Generation INITIAL = new Generation(1, 1);

  static final Table<Generation> TABLE =
      Table.of("pulse.postgres_generations", Generation.class).withPartitionParts(1);

  /** Parses a result of {@code pulse.get_generation()}. Returns null if there is none. */
  static @Nullable Generation parse(@Nullable String text) {
    if (text == null || text.isEmpty()) {
      return null;
    }
    String[] fields = text.split(" ", -1);
    return new Generation(Long.parseLong(fields[0]), Long.parseLong(fields[1]));
  }

  /**
   * Returns whether a store at this generation belongs to a database that showed {@code recorded}
   * earlier. The store is ahead during an advance, and after the database has lost commits.
   */
  boolean covers(Generation recorded) {
    return number > recorded.number || equals(recorded);
  }
}
