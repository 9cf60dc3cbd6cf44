package dev.pulsecache.postgres;

import java.util.Set;
import javax.sql.DataSource;

/** Recognizes the data sources that run no code of the application when they lend a connection. */
final class DataSources {
  private static final Set<String> UNIFORM_CLASS_NAMES =
      Set.of(
          "com.zaxxer.hikari.HikariDataSource",
          "org.postgresql.ds.PGPoolingDataSource",
          "org.postgresql.ds.PGSimpleDataSource");

  private DataSources() {}

  /**
   * Returns whether all borrowers get equivalent sessions. Any other data source may select a
   * tenant, which a hit cannot observe.
   */
  static boolean isUniform(DataSource dataSource) {
    Class<?> type = dataSource.getClass();
    while (!UNIFORM_CLASS_NAMES.contains(type.getName()) && type.getDeclaredMethods().length == 0) {
      type = type.getSuperclass();
    }
    return UNIFORM_CLASS_NAMES.contains(type.getName());
  }
}
