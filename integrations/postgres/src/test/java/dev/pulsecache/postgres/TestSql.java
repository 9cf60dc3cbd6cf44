package dev.pulsecache.postgres;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Timestamp;
import java.sql.Types;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.util.Arrays;
import java.util.List;
import java.util.StringJoiner;
import java.util.UUID;

final class TestSql {
  /**
   * Precedes {@code DROP SCHEMA pulse}, which locks the schema's relations in no fixed order. In a
   * deadlock with a tracker's background statement, that statement then fails, and is repeated.
   */
  static final String DEFER_DEADLOCK_CHECK = "SET LOCAL deadlock_timeout = '1min';";

  private TestSql() {}

  /** Runs {@code sql} and returns the first value of its first statement, or "none". */
  @CanIgnoreReturnValue
  static String executeSql(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      ResultSet rows = statement.execute(sql) ? statement.getResultSet() : null;
      return rows != null && rows.next() ? String.valueOf(rows.getString(1)) : "none";
    }
  }

  /**
   * Returns all rows, such as "1,a;2,b", or "none". A parameter is "TYPE:TEXT", where the type
   * selects the JDBC setter.
   */
  static String queryRows(Connection connection, String sql, List<String> parameters)
      throws SQLException {
    if (parameters.isEmpty()) {
      try (Statement statement = connection.createStatement()) {
        return formatRows(statement.executeQuery(sql));
      }
    }
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int index = 0; index < parameters.size(); index++) {
        bindParameter(statement, index + 1, parameters.get(index).split(":", 2));
      }
      return formatRows(statement.executeQuery());
    }
  }

  private static void bindParameter(PreparedStatement statement, int index, String[] parameter)
      throws SQLException {
    String text = parameter[1];
    switch (parameter[0]) {
      case "int" -> statement.setInt(index, Integer.parseInt(text));
      case "long" -> statement.setLong(index, Long.parseLong(text));
      case "double" -> statement.setDouble(index, Double.parseDouble(text));
      case "decimal" -> statement.setBigDecimal(index, new BigDecimal(text));
      case "string" -> statement.setString(index, text);
      case "uuid" -> statement.setObject(index, UUID.fromString(text));
      case "offset" -> statement.setObject(index, OffsetDateTime.parse(text));
      case "local" -> statement.setObject(index, LocalDateTime.parse(text));
      case "timestamp" -> statement.setTimestamp(index, Timestamp.valueOf(text));
      case "null" -> statement.setNull(index, Types.INTEGER);
      case "longs" ->
          statement.setObject(
              index, Arrays.stream(text.split(" ", -1)).mapToLong(Long::parseLong).toArray());
      default -> statement.setObject(index, text, Types.OTHER);
    }
  }

  static String formatRows(ResultSet rows) throws SQLException {
    var text = new StringJoiner(";").setEmptyValue("none");
    while (rows.next()) {
      var row = new StringJoiner(",");
      for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
        row.add(rows.getString(column));
      }
      text.add(row.toString());
    }
    return text.toString();
  }
}
