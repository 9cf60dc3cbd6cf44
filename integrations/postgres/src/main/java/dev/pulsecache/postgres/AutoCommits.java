package dev.pulsecache.postgres;

import dev.pulsecache.postgres.PostgresDriver.TransactionState;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Decides which statements of an auto-commit connection get an explicit transaction, in which they
 * can pass the barrier. It decides before the statement runs, because a rollback does not undo
 * every effect: sequences advance, and streams are consumed.
 */
final class AutoCommits {
  private static final Pattern TRANSACTION_END =
      Pattern.compile("(?i)\\b(commit|rollback)\\s*(;|and\\s+(no\\s+)?chain)");
  private static final Pattern PROCEDURE_CALL =
      Pattern.compile("(?iU)\\bcall\\s+(?:[^\\s.(]+\\.)?(?:\"([^\"]+)\"|([\\w$]+))\\s*[(}]");
  private static final String BODY_SQL =
      "SELECT prosrc FROM pg_catalog.pg_proc WHERE proname = ?::name AND prokind = 'p'";

  private AutoCommits() {}

  static boolean needsTransaction(Connection connection, StatementKind kind, String sql)
      throws SQLException {
    return kind != StatementKind.QUERY
        && kind != StatementKind.SCRIPT
        && connection.getAutoCommit()
        && PostgresDriver.getTransactionState(connection) == TransactionState.IDLE
        && !(kind == StatementKind.PROCEDURE && mayEndTransaction(connection, sql));
  }

  /** Searches {@code sql}, and the procedures that it calls at any depth. */
  private static boolean mayEndTransaction(Connection connection, String sql) throws SQLException {
    List<String> bodies = new ArrayList<>(List.of(sql));
    Set<String> visitedNames = new HashSet<>();
    while (!bodies.isEmpty()) {
      String body = bodies.removeLast();
      if (TRANSACTION_END.matcher(body).find()) {
        return true;
      }
      for (Matcher call = PROCEDURE_CALL.matcher(body); call.find(); ) {
        String name =
            call.group(1) != null ? call.group(1) : call.group(2).toLowerCase(Locale.ROOT);
        if (visitedNames.add(name)) {
          bodies.addAll(Connections.queryColumn(connection, BODY_SQL, name));
        }
      }
    }
    return false;
  }

  /** Returns whether a command such as {@code VACUUM} refused to start in a transaction. */
  static boolean isRejectedInTransaction(SQLException exception) {
    return "25001".equals(exception.getSQLState());
  }
}
