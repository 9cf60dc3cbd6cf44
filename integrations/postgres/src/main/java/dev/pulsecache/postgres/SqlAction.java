package dev.pulsecache.postgres;

import java.sql.SQLException;

/** A JDBC call without arguments. */
@FunctionalInterface
interface SqlAction<T> {
  T run() throws SQLException;
}
