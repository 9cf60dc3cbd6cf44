package dev.pulsecache.postgres.sql;

import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.pulsecache.postgres.ScriptText;
import dev.pulsecache.postgres.jdbc.Connections;
import dev.pulsecache.postgres.jdbc.PostgresDriver;
import dev.pulsecache.postgres.jdbc.PostgresDriver.TransactionState;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Commands that change privileges or default settings, for which no event trigger fires. */
public final class RoleChanges {
  /**
   * True if the transaction needs {@code pulse.mark_catalog_changes}, which starts with the same
   * test. It reads only the session's counters, and works without the schema.
   */
  public static final String CATALOG_WRITE_CONDITION =
      """
      CASE WHEN pg_current_xact_id_if_assigned() IS NOT NULL AND (NOT current_setting('track_counts')::boolean OR %s > 0)
        THEN to_regproc('pulse.mark_catalog_changes') IS NOT NULL END
      """
          .formatted(
              Stream.of(
                      "pg_authid",
                      "pg_auth_members",
                      "pg_db_role_setting",
                      "pg_shdepend",
                      "pg_class")
                  .flatMap(
                      catalog ->
                          Stream.of("inserted", "updated", "deleted")
                              .map(
                                  action ->
                                      "pg_stat_get_xact_tuples_%s('%s'::regclass)"
                                          .formatted(action, catalog)))
                  .collect(Collectors.joining(" + ")));

  private static final Pattern COMMAND =
      Pattern.compile(
          "(^|; )(ALTER (ROLE|USER|GROUP|DATABASE) [^;]*\\b((RE)?SET|(NO)?(SUPERUSER|BYPASSRLS|INHERIT)|USER|OWNER|RENAME) "
              + "|(GRANT|REVOKE) (?![^;]*\\bON )|DROP (ROLE|USER|GROUP) |REASSIGN )");
  private static final String MARK_SQL =
      """
      DO $$ BEGIN
        IF to_regproc('pulse.mark_schema_changed') IS NOT NULL AND pg_current_xact_id_if_assigned() IS NOT NULL THEN
          PERFORM pulse.mark_schema_changed();
        END IF;
      END $$
      """;

  private static final LoadingCache<String, Boolean> matchesByText =
      SqlLexer.createTextCache(sql -> COMMAND.matcher(ScriptText.formatWords(sql)).find());

  private RoleChanges() {}

  public static boolean containsCommand(String sql) {
    return matchesByText.get(sql);
  }

  /** Throws unless the database is detached, or lacks the schema. */
  public static void checkBarrierIsOptional(Connection connection) throws SQLException {
    if (Connections.queryBoolean(connection, "to_regclass('pulse.binding') IS NOT NULL")
        && Connections.queryBoolean(
            connection, "EXISTS (SELECT FROM pulse.binding WHERE is_enforced)")) {
      throw new SQLException(
          "a script or batch that changes roles or default settings and commits by itself cannot pass the write barrier of Pulse Cache; remove its COMMIT",
          "55000");
    }
  }

  /** Makes the commit of any open transaction invalidate every result. */
  public static void markTransaction(Connection connection) throws SQLException {
    if (PostgresDriver.getTransactionState(connection) == TransactionState.OPEN) {
      Connections.executeSql(connection, MARK_SQL);
    }
  }
}
