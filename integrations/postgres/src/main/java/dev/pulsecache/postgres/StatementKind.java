package dev.pulsecache.postgres;

import dev.pulsecache.postgres.SqlLexer.Token;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** What the leading keywords of some SQL say about it. */
enum StatementKind {
  /** Possibly a trackable query. The analysis decides. */
  QUERY,
  /** Changes rows. */
  WRITE,
  COMMIT,
  /** Other transaction control, or a setting that no result depends on. */
  CONTROL,
  /** A setting that may change what later queries return. */
  SETTING,
  /** Several statements, some of which begin or end a transaction. */
  SCRIPT,
  OTHER;

  private static final Pattern HARMLESS_SETTING =
      Pattern.compile(
          "TRANSACTION|CHARACTERISTICS|CONSTRAINTS|APPLICATION_NAME|\\w+_(TIMEOUT|MEM)");

  static StatementKind classify(String sql) {
    var lexer = new SqlLexer(sql);
    StatementKind kind = readKind(lexer);
    if (sql.indexOf(';') < 0) {
      return kind;
    }
    Set<StatementKind> kinds = EnumSet.of(kind);
    int statementCount = 1;
    List<Token> tokens = SqlLexer.listTokens(sql);
    for (int index = 1; index < tokens.size(); index++) {
      if (tokens.get(index - 1).is(";") && !tokens.get(index).is(";")) {
        Token last = tokens.get(Math.min(index + 2, tokens.size() - 1));
        kinds.add(readKind(new SqlLexer(sql.substring(tokens.get(index).start(), last.end()))));
        statementCount++;
      }
    }
    if (statementCount == 1) {
      return kind;
    }
    return kinds.contains(COMMIT) || kinds.contains(CONTROL) || kinds.contains(SETTING)
        ? SCRIPT
        : OTHER;
  }

  private static StatementKind readKind(SqlLexer lexer) {
    return switch (readText(lexer)) {
      case "SELECT", "WITH", "VALUES", "TABLE", "(" -> QUERY;
      case "INSERT", "UPDATE", "DELETE", "MERGE", "TRUNCATE" -> WRITE;
      case "COMMIT", "END" -> COMMIT;
      case "", "BEGIN", "START", "ROLLBACK", "ABORT", "SAVEPOINT", "RELEASE" -> CONTROL;
      case "SET", "RESET" -> {
        String name = readText(lexer);
        if (name.equals("LOCAL") || name.equals("SESSION")) {
          name = readText(lexer);
        }
        yield HARMLESS_SETTING.matcher(name).matches() ? CONTROL : SETTING;
      }
      default -> OTHER;
    };
  }

  private static String readText(SqlLexer lexer) {
    Token token = lexer.readToken();
    return token == null ? "" : token.text();
  }
}
