package dev.pulsecache.postgres;

import dev.pulsecache.protocol.UnsavedReason;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A result of {@code pulse.get_session}.
 *
 * @param fingerprint changes with the meaning of statements
 * @param hash the argument of {@code pulse.check_session}
 * @param membershipCount shows a query a membership that is granted and revoked between two polls
 * @param configurationLoadTime when the session last read the server's configuration files
 * @param settings the values of the settings on which a result can depend
 * @param changedSettings the names of the settings that differ from their defaults
 * @param defaults "NAME=VALUE" for each setting
 * @param trustsRoleChanges whether the user has declared that every change of roles passes the
 *     barrier
 * @param problem why grants would not protect the next query, or null
 */
record Session(
    Database database,
    Generation generation,
    long fingerprint,
    long hash,
    long membershipCount,
    Instant configurationLoadTime,
    String loginRole,
    String settings,
    List<String> changedSettings,
    List<String> defaults,
    boolean isStandby,
    boolean trustsRoleChanges,
    @Nullable String problem) {
  static final String INSTALLATION_HINT =
      "the schema pulse is missing or outdated; run \"pulse postgres install\"";

  static final String MEMBERSHIP_COUNT_SQL =
      "(SELECT pg_catalog.count(*) FROM pg_catalog.pg_auth_members)";

  /**
   * The part that all sessions of a database share.
   *
   * @param sourceId identifies the installation of the schema {@code pulse}
   * @param serverId changes when the server may have lost commits, or the catalog changed without
   *     an event trigger
   * @param startId identifies one start of one server
   * @param clusterId the cluster that may cache, or 0
   * @param leaseMs the longest lease for which {@code pulse postgres detach} will wait
   */
  record Database(
      long sourceId,
      long serverId,
      long startId,
      long clusterId,
      long schemaVersion,
      boolean isDetached,
      long leaseMs) {}

  /** Fetches it without an error in the server's log if the schema is missing. */
  static Session fetch(InternalQueries queries) throws SQLException, UncacheableException {
    queries.execute(
        "SELECT WHERE to_regproc('pulse.get_generation') IS NULL",
        List.of(),
        List.of(
            _ -> {
              throw new UncacheableException(UnsavedReason.DATABASE_DETACHED, INSTALLATION_HINT);
            }));
    List<Session> sessions = new ArrayList<>();
    queries.execute(
        "SELECT *, session_user, pg_is_in_recovery(), pg_conf_load_time(), pulse.get_start_id(), pulse.get_generation(), pulse.list_settings()::text, "
            + "lower(current_setting('pulse.trust_role_changes', true)) IN ('on', 'true') AS trusts_role_changes, "
            + MEMBERSHIP_COUNT_SQL
            + " AS membership_count FROM pulse.get_defaults(), pulse.get_session("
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
            row.getLong("get_start_id"),
            row.getLong("cluster_id"),
            row.getLong("schema_version"),
            row.getBoolean("is_detached"),
            row.getLong("lease_ms")),
        Generation.decode(row.getLong("get_generation")),
        row.getLong("fingerprint"),
        row.getLong("session_hash"),
        row.getLong("membership_count"),
        row.getObject("pg_conf_load_time", OffsetDateTime.class).toInstant(),
        row.getString("session_user"),
        row.getString("list_settings"),
        List.of((String[]) row.getArray("changed_settings").getArray()),
        List.of((String[]) row.getArray("defaults").getArray()),
        row.getBoolean("pg_is_in_recovery"),
        row.getBoolean("trusts_role_changes"),
        row.getString("problem"));
  }
}
