package dev.pulsecache.postgres.jdbc;

import java.sql.SQLException;

/** A JDBC call without arguments. */
@FunctionalInterface
public interface SqlAction<T> {
  T run() throws SQLException;
}
