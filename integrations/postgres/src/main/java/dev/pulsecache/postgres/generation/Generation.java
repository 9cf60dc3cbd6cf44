package dev.pulsecache.postgres.generation;

import dev.pulsecache.api.Key;
import dev.pulsecache.api.Table;
import dev.pulsecache.postgres.jdbc.Connections;
import dev.pulsecache.store.client.ReservedTables;
import java.sql.Connection;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/**
 * A counter that a cluster advances, first in its store and then in the database.
 *
 * @param token positive and random. Each instance replaces it at its first advance, so two copies
 *     of a store continue with different tokens.
 */
public record Generation(long number, int token) {
  public static final Generation INITIAL = new Generation(1, 1);

  public static final Table<Generation> TABLE =
      ReservedTables.declareTable(
          Table.of("pulse.postgres_generations", Generation.class).withPartitionParts(1));

  private static final Table<Generation> HISTORY =
      ReservedTables.declareTable(
          Table.of("pulse.postgres_generation_history", Generation.class).withPartitionParts(1));

  private static final int MAX_HISTORY_ROW_COUNT = 65_536;
  private static final int TOKEN_BIT_COUNT = 31;

  /** Decodes a value of the sequence {@code pulse.generation}. */
  public static Generation decode(long value) {
    return new Generation(value >> TOKEN_BIT_COUNT, (int) (value & Integer.MAX_VALUE));
  }

  /** Like {@link #decode}, for a value that may be missing. */
  public static @Nullable Generation parse(@Nullable String text) {
    return text == null ? null : decode(Long.parseLong(text));
  }

  public static Generation fetch(Connection connection) throws SQLException {
    return decode(Connections.queryLong(connection, "SELECT pulse.get_generation()"));
  }

  public long encode() {
    return (number << TOKEN_BIT_COUNT) | token;
  }

  /** Returns the key of the last generation with this token. A later token may overwrite it. */
  Key<Generation> getHistoryKey(long sourceId) {
    return HISTORY.getKey(sourceId, token % MAX_HISTORY_ROW_COUNT);
  }

  /** Returns whether this generation is {@code recorded}, or a later one with the same token. */
  boolean covers(Generation recorded) {
    return token == recorded.token && number >= recorded.number;
  }
}
