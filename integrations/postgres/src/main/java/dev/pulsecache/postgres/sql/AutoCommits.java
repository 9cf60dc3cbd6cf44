package dev.pulsecache.postgres.sql;

import dev.pulsecache.postgres.ScriptText;
import dev.pulsecache.postgres.jdbc.Connections;
import dev.pulsecache.postgres.jdbc.PostgresDriver;
import dev.pulsecache.postgres.jdbc.PostgresDriver.TransactionState;
import dev.pulsecache.postgres.sql.SqlLexer.Kind;
import dev.pulsecache.postgres.sql.SqlLexer.Token;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Decides which statements of an auto-commit connection get an explicit transaction, in which they
 * can pass the barrier. It decides before the statement runs, because a rollback does not undo
 * every effect: sequences advance, and streams are consumed.
 */
public final class AutoCommits {
  private static final Pattern TRANSACTION_END =
      Pattern.compile("(?i)\\b(commit|rollback)\\s*(;|and\\s+(no\\s+)?chain)");
  private static final Pattern PROCEDURE_CALL =
      Pattern.compile("(?iU)\\bcall\\s+(?:[^\\s.(]+\\.)?(?:\"([^\"]+)\"|([\\w$]+))\\s*[(}]");
  private static final Pattern SETTING = Pattern.compile("(SET|RESET|SHOW) ");

  /** The commands that the server may reject in a transaction, some only for certain objects. */
  private static final Pattern STANDALONE_COMMAND =
      Pattern.compile(
          "(VACUUM|CLUSTER|REINDEX|DISCARD|(CREATE|ALTER|DROP) (DATABASE|TABLESPACE|SYSTEM|SUBSCRIPTION)"
              + "|(CREATE|DROP) (UNIQUE )?INDEX CONCURRENTLY|ALTER TABLE .* CONCURRENTLY) ");

  private static final String BODY_SQL =
      "SELECT prosrc FROM pg_catalog.pg_proc WHERE proname = ?::name AND prokind = 'p'";

  private AutoCommits() {}

  public static boolean needsTransaction(Connection connection, StatementKind kind, String sql)
      throws SQLException {
    return kind != StatementKind.QUERY
        && kind != StatementKind.SCRIPT
        && connection.getAutoCommit()
        && PostgresDriver.getTransactionState(connection) == TransactionState.IDLE
        && !(kind == StatementKind.PROCEDURE && mayEndTransaction(connection, sql));
  }

  /** Returns whether a statement that gets no explicit transaction may commit by itself. */
  public static boolean mayCommit(Connection connection, StatementKind kind) throws SQLException {
    return kind == StatementKind.SCRIPT
        || (kind == StatementKind.PROCEDURE && connection.getAutoCommit());
  }

  /** Searches {@code sql}, and the procedures that it calls at any depth. */
  private static boolean mayEndTransaction(Connection connection, String sql) throws SQLException {
    List<String> bodies = new ArrayList<>(List.of(sql));
    List<Token> tokens = SqlLexer.listTokens(sql);
    if (tokens.getFirst().is("DO")) {
      tokens.stream()
          .filter(AutoCommits::isString)
          .map(AutoCommits::removeQuotes)
          .forEach(bodies::add);
    }
    Set<String> visitedNames = new HashSet<>();
    while (!bodies.isEmpty()) {
      String body = removeStringsAndComments(bodies.removeLast());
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

  private static String removeStringsAndComments(String sql) {
    return SqlLexer.listTokens(sql).stream()
        .filter(token -> !isString(token))
        .map(token -> sql.substring(token.start(), token.end()))
        .collect(Collectors.joining(" "))
        .replace(" . ", ".");
  }

  private static boolean isString(Token token) {
    return token.kind() == Kind.STRING || token.kind() == Kind.OTHER_STRING;
  }

  private static String removeQuotes(Token string) {
    String text = string.text();
    if (text.startsWith("$")) {
      int tagLength = text.indexOf('$', 1) + 1;
      return text.substring(tagLength, text.length() - tagLength);
    }
    return text.substring(text.indexOf('\'') + 1, text.length() - 1).replace("''", "'");
  }

  /**
   * Returns whether a command such as {@code VACUUM} refused to start in a transaction, and {@code
   * sql} can run again without one, because no other statement with an effect preceded it.
   */
  public static boolean isRejectedInTransaction(String sql, SQLException exception) {
    if (!"25001".equals(exception.getSQLState())) {
      return false;
    }
    boolean hasCommand = false;
    boolean hasOtherStatement = false;
    for (List<Token> statement : ScriptText.listStatements(sql)) {
      String words = ScriptText.formatWords(statement);
      if (!STANDALONE_COMMAND.matcher(words).lookingAt()) {
        hasOtherStatement |= !SETTING.matcher(words).lookingAt();
      } else if (hasOtherStatement) {
        return false;
      } else {
        hasCommand = true;
      }
    }
    return hasCommand;
  }
}
