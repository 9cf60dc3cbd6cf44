package dev.pulsecache.postgres;

import dev.pulsecache.postgres.SqlLexer.Kind;
import dev.pulsecache.postgres.SqlLexer.Token;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Finds the statements of a script that end a transaction. Public only for {@code pulse postgres
 * exec}.
 */
public final class ScriptText {
  private static final Pattern COMMIT = Pattern.compile("(^|; )(COMMIT|END) ");
  private static final Pattern PLAIN_COMMIT =
      Pattern.compile("(COMMIT|END) (WORK |TRANSACTION )?(; )*");
  private static final Pattern ROLLBACK =
      Pattern.compile(
          "(^|; )(ROLLBACK|ABORT) (?!PREPARED |((WORK|TRANSACTION) )?TO )|(^|; )PREPARE TRANSACTION ");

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
    List<Token> tokens = SqlLexer.listTokens(sql);
    int lastStart = sql.length();
    boolean isInFunctionBody = false;
    for (int index = 1; index < tokens.size(); index++) {
      Token previous = tokens.get(index - 1);
      Token token = tokens.get(index);
      isInFunctionBody |= previous.is("BEGIN") && token.is("ATOMIC");
      if (previous.is(";") && !token.is(";")) {
        lastStart = isInFunctionBody ? sql.length() : token.start();
        isInFunctionBody &= !token.is("END");
      }
    }
    return PLAIN_COMMIT.matcher(formatWords(sql.substring(lastStart))).matches()
        ? sql.substring(0, lastStart)
        : sql;
  }

  /** Returns the words and semicolons of {@code sql}, each followed by a space. */
  static String formatWords(String sql) {
    return SqlLexer.listTokens(sql).stream()
        .filter(token -> token.kind() == Kind.WORD || token.is(";"))
        .map(token -> token.text() + " ")
        .collect(Collectors.joining());
  }
}
