package dev.pulsecache.postgres;

import dev.pulsecache.protocol.UnsavedReason;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A result of {@code pulse.get_session}.
 *
 * @param sourceId identifies the installation of the schema {@code pulse}
 * @param serverId changes when the server may have lost commits
 * @param clusterId the cluster that may cache, or 0
 * @param leaseMs the longest lease for which {@code pulse postgres detach} will wait
 * @param fingerprint changes with the meaning of statements
 * @param problem why grants would not protect the next query, or null
 */
record Session(
    long sourceId,
    long serverId,
    long clusterId,
    boolean isDetached,
    long leaseMs,
    long fingerprint,
    boolean isStandby,
    @Nullable String problem) {
  static final String INSTALLATION_HINT =
      "the schema pulse is missing or outdated; run \"pulse postgres install\"";

  /** Fetches it without an error in the server's log if the schema is missing. */
  static Session fetch(InternalQueries queries) throws SQLException, UncacheableException {
    queries.execute(
        "SELECT WHERE to_regprocedure('pulse.has_tracked_rows(regclass)') IS NULL",
        List.of(),
        List.of(
            _ -> {
              throw new UncacheableException(UnsavedReason.DATABASE_DETACHED, INSTALLATION_HINT);
            }));
    List<Session> sessions = new ArrayList<>();
    queries.execute(formatQuery(queries), List.of(), List.of(row -> sessions.add(readRow(row))));
    return sessions.getFirst();
  }

  static String formatQuery(InternalQueries queries) {
    return "SELECT *, pg_is_in_recovery() FROM pulse.get_session(" + queries.isAutoCommit() + ")";
  }

  static Session readRow(ResultSet row) throws SQLException {
    return new Session(
        row.getLong("source_id"),
        row.getLong("server_id"),
        row.getLong("cluster_id"),
        row.getBoolean("is_detached"),
        row.getLong("lease_ms"),
        row.getLong("fingerprint"),
        row.getBoolean("pg_is_in_recovery"),
        row.getString("problem"));
  }
}
