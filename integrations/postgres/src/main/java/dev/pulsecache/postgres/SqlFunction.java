package dev.pulsecache.postgres;

import java.sql.Connection;
import java.sql.SQLException;

/** JDBC code that runs on a connection which it does not own. */
@FunctionalInterface
public interface SqlFunction<T> {
  T apply(Connection connection) throws SQLException;
}
