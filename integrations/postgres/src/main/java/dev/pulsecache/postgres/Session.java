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
 * @param fingerprint changes with the meaning of statements
 * @param hash the argument of {@code pulse.check_session}
 * @param changedSettings the names of the settings that differ from their defaults
 * @param defaults "NAME=VALUE" for each setting
 * @param problem why grants would not protect the next query, or null
 */
record Session(
    Database database,
    long fingerprint,
    long hash,
    String loginRole,
    List<String> changedSettings,
    List<String> defaults,
    boolean isStandby,
    @Nullable String problem) {
  static final String INSTALLATION_HINT =
      "the schema pulse is missing or outdated; run \"pulse postgres install\"";

  /**
   * The part that all sessions of a database share.
   *
   * @param sourceId identifies the installation of the schema {@code pulse}
   * @param serverId changes when the server may have lost commits
   * @param clusterId the cluster that may cache, or 0
   * @param leaseMs the longest lease for which {@code pulse postgres detach} will wait
   */
  record Database(
      long sourceId,
      long serverId,
      long clusterId,
      long schemaVersion,
      boolean isDetached,
      long leaseMs) {}

  /** Fetches it without an error in the server's log if the schema is missing. */
  static Session fetch(InternalQueries queries) throws SQLException, UncacheableException {
    queries.execute(
        "SELECT WHERE to_regproc('pulse.check_session') IS NULL",
        List.of(),
        List.of(
            _ -> {
              throw new UncacheableException(UnsavedReason.DATABASE_DETACHED, INSTALLATION_HINT);
            }));
    List<Session> sessions = new ArrayList<>();
    queries.execute(
        "SELECT *, session_user, pg_is_in_recovery() FROM pulse.get_defaults(), pulse.get_session("
            + queries.isAutoCommit()
            + ")",
        List.of(),
        List.of(row -> sessions.add(readRow(row))));
    return sessions.getFirst();
  }

  private static Session readRow(ResultSet row) throws SQLException {
    return new Session(
        new Database(
            row.getLong("source_id"),
            row.getLong("server_id"),
            row.getLong("cluster_id"),
            row.getLong("schema_version"),
            row.getBoolean("is_detached"),
            row.getLong("lease_ms")),
        row.getLong("fingerprint"),
        row.getLong("session_hash"),
        row.getString("session_user"),
        List.of((String[]) row.getArray("changed_settings").getArray()),
        List.of((String[]) row.getArray("defaults").getArray()),
        row.getBoolean("pg_is_in_recovery"),
        row.getString("problem"));
  }
}
