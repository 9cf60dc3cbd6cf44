package dev.pulsecache.postgres;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;

final class TestSql {
  private TestSql() {}

  /** Runs {@code sql} and returns the first value of its first statement, or "none". */
  @CanIgnoreReturnValue
  static String executeSql(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      ResultSet rows = statement.execute(sql) ? statement.getResultSet() : null;
      return rows != null && rows.next() ? String.valueOf(rows.getString(1)) : "none";
    }
  }
}
