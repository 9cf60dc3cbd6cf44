package dev.pulsecache.postgres;

import dev.pulsecache.postgres.SqlLexer.Kind;
import java.time.temporal.Temporal;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Rows of a tracked table that a query of another process may read, including rows that do not
 * exist yet.
 *
 * @param table a name as SQL spells it, resolved by the connection's {@code search_path}
 * @param column the exact name of a column, or null for the whole table
 * @param values literals of the column's type, which the database parses
 */
public record Dependency(String table, @Nullable String column, List<String> values) {
  public Dependency {
    if (!SqlLexer.listTokens(table).stream()
        .allMatch(
            token ->
                token.is(".") || token.kind() == Kind.WORD || token.kind() == Kind.QUOTED_NAME)) {
      throw new IllegalArgumentException("table must be the name of a table, not " + table);
    }
    values = List.copyOf(values);
  }

  /** Returns a dependency that every change to {@code table} invalidates. */
  public static Dependency onTable(String table) {
    return new Dependency(table, null, List.of());
  }

  /** Returns a dependency on the rows {@code WHERE column = value}. */
  public static Dependency onRows(String table, String column, Object value) {
    return onRows(table, column, value instanceof Collection<?> values ? values : List.of(value));
  }

  /** Returns a dependency on the rows {@code WHERE column IN (values)}. */
  public static Dependency onRows(String table, String column, Collection<?> values) {
    return new Dependency(table, column, values.stream().map(Dependency::formatLiteral).toList());
  }

  /** Returns a query that has exactly this dependency, with one placeholder for the values. */
  String formatQuery() {
    return column == null
        ? "SELECT FROM " + table
        : "SELECT FROM %s WHERE \"%s\" = ANY (?)".formatted(table, column.replace("\"", "\"\""));
  }

  /** Returns the values as the text of an array. */
  String formatValues() {
    return values.stream()
        .map(value -> '"' + value.replace("\\", "\\\\").replace("\"", "\\\"") + '"')
        .collect(Collectors.joining(",", "{", "}"));
  }

  private static String formatLiteral(Object value) {
    return switch (value) {
      case byte[] bytes -> "\\x" + HexFormat.of().formatHex(bytes);
      case Enum<?> constant -> constant.name();
      case CharSequence _, Number _, Boolean _, UUID _, Temporal _ -> value.toString();
      // The text of another object would name rows that the query does not read.
      default ->
          throw new IllegalArgumentException(
              "a dependency value cannot be a " + value.getClass().getName() + "; pass its text");
    };
  }
}
