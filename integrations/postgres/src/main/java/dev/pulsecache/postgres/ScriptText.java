package dev.pulsecache.postgres;

import dev.pulsecache.postgres.sql.SqlLexer;
import dev.pulsecache.postgres.sql.SqlLexer.Kind;
import dev.pulsecache.postgres.sql.SqlLexer.Token;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Splits a script into statements, and finds those that end a transaction. Public only for {@code
 * pulse postgres exec}.
 */
public final class ScriptText {
  private static final Pattern COMMIT = Pattern.compile("(^|; )(COMMIT|END) ");
  private static final Pattern PLAIN_COMMIT =
      Pattern.compile("(COMMIT|END) (WORK |TRANSACTION )?(AND NO CHAIN )?");
  private static final Pattern ROLLBACK =
      Pattern.compile(
          "(^|; )(ROLLBACK|ABORT) (?!PREPARED |((WORK|TRANSACTION) )?TO )|(^|; )PREPARE TRANSACTION ");

  private static final Pattern ROUTINE =
      Pattern.compile("CREATE (OR REPLACE )?(FUNCTION|PROCEDURE) ");

  private ScriptText() {}

  /** Returns whether a statement ends the script's transaction without a commit. */
  public static boolean containsRollback(String sql) {
    return ROLLBACK.matcher(formatWords(sql)).find();
  }

  static boolean containsCommit(String sql) {
    return COMMIT.matcher(formatWords(sql)).find();
  }

  /** The statements after a {@code ROLLBACK} commit by themselves too. */
  static boolean containsTransactionEnd(String sql) {
    return containsCommit(sql) || containsRollback(sql);
  }

  /** Returns {@code sql} without the last of several statements, if that is a commit. */
  public static String removeFinalCommit(String sql) {
    List<List<Token>> statements = listStatements(sql);
    return statements.size() > 1
            && statements.getLast().stream().allMatch(token -> token.kind() == Kind.WORD)
            && PLAIN_COMMIT.matcher(formatWords(statements.getLast())).matches()
        ? sql.substring(0, statements.getLast().getFirst().start())
        : sql;
  }

  /**
   * Returns the tokens of each statement that has any. A {@code BEGIN ATOMIC} body is not split.
   */
  public static List<List<Token>> listStatements(String sql) {
    List<List<Token>> statements = new ArrayList<>();
    List<Token> statement = new ArrayList<>();
    String previous = "";
    int parenthesisDepth = 0;
    int bodyStartIndex = -1;
    for (Token token : SqlLexer.listTokens(sql)) {
      if (token.is("(") || token.is(")")) {
        parenthesisDepth += token.is("(") ? 1 : -1;
      } else if (bodyStartIndex >= 0) {
        if (token.is("END") && (previous.equals(";") || statement.size() == bodyStartIndex)) {
          bodyStartIndex = -1;
        }
      } else if (token.is("ATOMIC")
          && previous.equals("BEGIN")
          && parenthesisDepth == 0
          && ROUTINE.matcher(formatWords(statement)).lookingAt()) {
        bodyStartIndex = statement.size() + 1;
      }
      if (!token.is(";")) {
        statement.add(token);
      } else if (bodyStartIndex < 0) {
        statements.add(statement);
        statement = new ArrayList<>();
      }
      previous = token.text();
    }
    statements.add(statement);
    statements.removeIf(List::isEmpty);
    return statements;
  }

  /** Returns the words of {@code sql}, with "; " between its statements. */
  public static String formatWords(String sql) {
    return listStatements(sql).stream()
        .map(ScriptText::formatWords)
        .collect(Collectors.joining("; "));
  }

  /** Returns the words of {@code statement}, each followed by a space. */
  public static String formatWords(List<Token> statement) {
    return statement.stream()
        .filter(token -> token.kind() == Kind.WORD)
        .map(token -> token.text() + " ")
        .collect(Collectors.joining());
  }
}
