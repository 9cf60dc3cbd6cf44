package dev.pulsecache.postgres.sql;

import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.pulsecache.postgres.ScriptText;
import dev.pulsecache.postgres.sql.SqlLexer.Kind;
import dev.pulsecache.postgres.sql.SqlLexer.Token;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** What the tokens of some SQL say about it. */
public enum StatementKind {
  /** Possibly a trackable query, whose text shows no way to change rows. The analysis decides. */
  QUERY,
  /** Like {@link #QUERY}, but it has a keyword of a write or calls an unknown function. */
  COMPLEX_QUERY,
  /** {@code CALL}, its JDBC escape or {@code DO}, which may commit by itself. */
  PROCEDURE,
  COMMIT,
  /** Sets, releases or rolls back to a savepoint, and so leaves the transaction open. */
  SAVEPOINT,
  /** Other transaction control. */
  CONTROL,
  /** A setting that no result depends on. */
  HARMLESS_SETTING,
  /** A setting that may change what later queries return. */
  SETTING,
  /** Several statements, some of which begin or end a transaction, or {@code COMMIT PREPARED}. */
  SCRIPT,
  /** Writes, DDL, and several statements that form one transaction. */
  OTHER;

  private static final Pattern HARMLESS_SETTING_NAME =
      Pattern.compile(
          "TRANSACTION|CHARACTERISTICS|CONSTRAINTS|APPLICATION_NAME|\\w+_(TIMEOUT|MEM)");
  private static final Set<String> WRITE_KEYWORDS = Set.of("INTO", "UPDATE", "DELETE");

  /** Keywords and common built-in functions. Omitting one only costs round trips. */
  private static final Set<String> READ_ONLY_WORDS =
      Set.of(
          """
          ABS ALL AND ANY ARRAY ARRAY_AGG AS AVG BETWEEN BY CASE CAST COALESCE CONCAT COUNT \
          DATE_TRUNC DISTINCT ELSE EXCEPT EXISTS EXTRACT FILTER FROM GREATEST HAVING IN INTERSECT \
          JOIN LATERAL LEAST LENGTH LIKE LIMIT LOWER MAX MIN NOT NOW NULLIF NUMERIC OFFSET ON OR \
          OVER RANK REPLACE ROUND ROW ROW_NUMBER SELECT STRING_AGG SUBSTRING SUM THEN TO_CHAR TRIM \
          UNION UNNEST UPPER USING VALUES VARCHAR WHEN WHERE"""
              .split(" "));

  private static final LoadingCache<String, StatementKind> kindsByText =
      SqlLexer.createTextCache(StatementKind::classifyText);

  public boolean isQuery() {
    return this == QUERY || this == COMPLEX_QUERY;
  }

  public boolean controlsTransaction() {
    return this == COMMIT || this == CONTROL || this == SCRIPT;
  }

  public static StatementKind classify(String sql) {
    return kindsByText.get(sql);
  }

  private static StatementKind classifyText(String sql) {
    List<StatementKind> kinds =
        ScriptText.listStatements(sql).stream().map(StatementKind::classifyStatement).toList();
    return kinds.isEmpty() ? CONTROL : kinds.size() == 1 ? kinds.getFirst() : combineKinds(kinds);
  }

  /** Returns the kind of several statements that are sent together. */
  public static StatementKind combineKinds(Collection<StatementKind> kinds) {
    return kinds.stream().anyMatch(StatementKind::controlsTransaction) ? SCRIPT : OTHER;
  }

  private static StatementKind classifyStatement(List<Token> tokens) {
    return switch (tokens.getFirst().text()) {
      case "SELECT", "WITH", "VALUES", "TABLE", "(" -> mayWrite(tokens) ? COMPLEX_QUERY : QUERY;
      case "CALL", "DO", "{" -> PROCEDURE;
      case "COMMIT", "END" -> tokens.size() > 1 && tokens.get(1).is("PREPARED") ? SCRIPT : COMMIT;
      case "BEGIN", "START", "ABORT" -> CONTROL;
      case "ROLLBACK" -> tokens.stream().anyMatch(token -> token.is("TO")) ? SAVEPOINT : CONTROL;
      case "SAVEPOINT", "RELEASE" -> SAVEPOINT;
      case "SET", "RESET" -> {
        String name =
            tokens.stream()
                .skip(1)
                .map(Token::text)
                .dropWhile(Set.of("LOCAL", "SESSION")::contains)
                .findFirst()
                .orElse("");
        yield HARMLESS_SETTING_NAME.matcher(name).matches() ? HARMLESS_SETTING : SETTING;
      }
      default -> OTHER;
    };
  }

  private static boolean mayWrite(List<Token> tokens) {
    Token previous = tokens.getFirst();
    for (Token token : tokens) {
      boolean isUnknownName =
          previous.kind() == Kind.QUOTED_NAME
              || (previous.kind() == Kind.WORD && !READ_ONLY_WORDS.contains(previous.text()));
      if (WRITE_KEYWORDS.contains(token.text()) || (token.is("(") && isUnknownName)) {
        return true;
      }
      previous = token;
    }
    return false;
  }
}
