package dev.pulsecache.postgres.session;

import dev.pulsecache.postgres.generation.Generation;
import dev.pulsecache.postgres.generation.StoreLease;
import dev.pulsecache.postgres.jdbc.UncacheableException;
import dev.pulsecache.protocol.UnsavedReason;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A result of {@code pulse.get_session}.
 *
 * @param fingerprint changes with the meaning of statements
 * @param hash the argument of {@code pulse.check_session}
 * @param roleHash the result of {@code pulse.hash_roles}
 * @param settings the values of the settings on which a result can depend
 * @param changedSettings the names of the settings that differ from their defaults
 * @param defaults "NAME=VALUE" for each setting
 * @param preparedTransactionIds the 32-bit ids of the prepared transactions with tracked changes
 * @param missingRoleDeclaration how to declare that every change of roles passes the barrier, or
 *     null if that is declared
 * @param trustsPolicyRoles whether that is declared for the roles of row security too
 * @param problem why grants would not protect the next query, or null
 */
public record Session(
    Database database,
    Generation generation,
    StoreLease.State lease,
    long fingerprint,
    long hash,
    long roleHash,
    String loginRole,
    String settings,
    List<String> changedSettings,
    List<String> defaults,
    boolean isStandby,
    List<Long> preparedTransactionIds,
    @Nullable String missingRoleDeclaration,
    boolean trustsPolicyRoles,
    @Nullable String problem) {
  /** The version of the schema {@code pulse} that this release installs, and needs to cache. */
  public static final int SCHEMA_VERSION = 7;

  static final String ROLE_HASH_SQL = "pulse.hash_roles(current_user)";

  /** It reads {@code pg_locks} only if the database has a prepared transaction. */
  private static final String PREPARED_IDS_SQL =
      """
      ARRAY(SELECT transaction::text::bigint FROM pg_catalog.pg_prepared_xacts WHERE CASE WHEN database = current_database()
        THEN transaction IN (SELECT pulse.list_committing_transactions()) END)
      """;

  public static final String INSTALLATION_HINT =
      "the schema pulse is missing or outdated; run \"pulse postgres install\"";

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
  public record Database(
      long sourceId,
      long serverId,
      long startId,
      long clusterId,
      long schemaVersion,
      boolean isDetached,
      long leaseMs) {}

  /** Fetches it without an error in the server's log if the schema is missing. */
  public static Session fetch(InternalQueries queries) throws SQLException, UncacheableException {
    return fetch(queries, UnaryOperator.identity());
  }

  /** For an idle connection with a network timeout, after which the server would keep waiting. */
  public static Session fetchInBackground(InternalQueries queries)
      throws SQLException, UncacheableException {
    return fetch(queries, sql -> "BEGIN;SET LOCAL lock_timeout = '1500ms';" + sql + ";COMMIT");
  }

  private static Session fetch(InternalQueries queries, UnaryOperator<String> sqlWrapper)
      throws SQLException, UncacheableException {
    var hasRoleHash = new AtomicBoolean(); // Version 6 lacks it.
    queries.execute(
        "SELECT to_regproc('pulse.get_lease') IS NULL, to_regproc('pulse.hash_roles') IS NOT NULL",
        List.of(),
        List.of(
            row -> {
              if (row.getBoolean(1)) {
                throw new UncacheableException(UnsavedReason.DATABASE_DETACHED, INSTALLATION_HINT);
              }
              hasRoleHash.set(row.getBoolean(2));
            }));
    List<Session> sessions = new ArrayList<>();
    queries.execute(
        sqlWrapper.apply(
            "SELECT *, session_user, pg_is_in_recovery(), pulse.get_start_id(), pulse.get_generation(), pulse.list_settings()::text, "
                + (hasRoleHash.get() ? ROLE_HASH_SQL : "0")
                + " AS role_hash, "
                + PREPARED_IDS_SQL
                + " AS prepared_ids, pulse.get_version(), "
                + "lower(current_setting('pulse.trust_policy_role_changes', true)) IN ('on', 'true', 'yes', '1') AS trusts_policy_roles, "
                + "pulse.find_missing_role_declaration() FROM pulse.get_lease(), pulse.get_defaults(), pulse.get_session("
                + queries.isAutoCommit()
                + ")"),
        List.of(),
        List.of(row -> sessions.add(readRow(row))));
    return sessions.getFirst();
  }

  /**
   * Throws if a reload could change a setting. It reads {@code pg_settings}, which is too slow for
   * a poll.
   */
  public static void checkSettingsArePinned(InternalQueries queries)
      throws SQLException, UncacheableException {
    queries.execute(
        "SELECT problem FROM pulse.find_unpinned_setting() AS problem WHERE problem IS NOT NULL",
        List.of(),
        List.of(
            row -> {
              throw new UncacheableException(UnsavedReason.UNTRACKED_SESSION, row.getString(1));
            }));
  }

  public static long fetchServerId(InternalQueries queries)
      throws SQLException, UncacheableException {
    List<Long> ids = new ArrayList<>();
    queries.execute(
        "SELECT pulse.get_server_id()", List.of(), List.of(row -> ids.add(row.getLong(1))));
    return ids.getFirst();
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
        new StoreLease.State(row.getLong("lease_holder"), row.getLong("lease_remaining_ms")),
        row.getLong("fingerprint"),
        row.getLong("session_hash"),
        row.getLong("role_hash"),
        row.getString("session_user"),
        row.getString("list_settings"),
        List.of((String[]) row.getArray("changed_settings").getArray()),
        List.of((String[]) row.getArray("defaults").getArray()),
        row.getBoolean("pg_is_in_recovery"),
        List.of((Long[]) row.getArray("prepared_ids").getArray()),
        row.getString("find_missing_role_declaration"),
        row.getBoolean("trusts_policy_roles"),
        row.getInt("get_version") < SCHEMA_VERSION ? INSTALLATION_HINT : row.getString("problem"));
  }
}
