package dev.pulsecache.postgres;

import dev.pulsecache.postgres.sql.SqlLexer;
import dev.pulsecache.postgres.sql.SqlLexer.Kind;
import java.util.List;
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
}
