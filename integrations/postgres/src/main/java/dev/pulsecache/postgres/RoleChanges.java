package dev.pulsecache.postgres;

import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.pulsecache.postgres.PostgresDriver.TransactionState;
import dev.pulsecache.postgres.SqlLexer.Kind;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Commands that change privileges or default settings, for which no event trigger fires. */
final class RoleChanges {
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
      SqlLexer.createTextCache(sql -> COMMAND.matcher(formatWords(sql)).find());

  private RoleChanges() {}

  static boolean containsCommand(String sql) {
    return matchesByText.get(sql);
  }

  /** Returns the words and semicolons of {@code sql}, each followed by a space. */
  private static String formatWords(String sql) {
    return SqlLexer.listTokens(sql).stream()
        .filter(token -> token.kind() == Kind.WORD || token.is(";"))
        .map(token -> token.text() + " ")
        .collect(Collectors.joining());
  }

  /** Makes the commit of any open transaction invalidate every result. */
  static void markTransaction(Connection connection) throws SQLException {
    if (PostgresDriver.getTransactionState(connection) == TransactionState.OPEN) {
      Connections.executeSql(connection, MARK_SQL);
    }
  }
}
