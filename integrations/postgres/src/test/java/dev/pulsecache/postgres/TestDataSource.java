package dev.pulsecache.postgres;

import static dev.pulsecache.postgres.TestSql.executeSql;

import java.sql.Connection;
import java.sql.SQLException;
import org.postgresql.ds.PGSimpleDataSource;

/** Opens a new connection for each borrower, and runs {@link #setupSql} on it. */
final class TestDataSource extends PGSimpleDataSource {
  volatile String setupSql = "";

  TestDataSource(String url) {
    setUrl(url);
  }

  @Override
  public Connection getConnection() throws SQLException {
    Connection connection = super.getConnection();
    executeSql(connection, setupSql);
    return connection;
  }
}
