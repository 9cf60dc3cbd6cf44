package dev.pulsecache.postgres.jdbc;

import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import javax.sql.DataSource;

/** What is known about particular classes of data sources. The application supplies the classes. */
public final class DataSources {
  private static final Set<String> UNIFORM_CLASS_NAMES =
      Set.of(
          "com.zaxxer.hikari.HikariDataSource",
          "org.postgresql.ds.PGPoolingDataSource",
          "org.postgresql.ds.PGSimpleDataSource");

  private static final List<String> UNPOOLED_CLASS_NAMES =
      List.of("com.zaxxer.hikari.util.DriverDataSource", "org.postgresql.ds.PGSimpleDataSource");

  private DataSources() {}

  /**
   * Returns whether all borrowers get equivalent sessions. Any other data source may select a
   * tenant, which a hit cannot observe.
   */
  public static boolean isUniform(DataSource dataSource) {
    Class<?> type = dataSource.getClass();
    while (!UNIFORM_CLASS_NAMES.contains(type.getName()) && type.getDeclaredMethods().length == 0) {
      type = type.getSuperclass();
    }
    return UNIFORM_CLASS_NAMES.contains(type.getName());
  }

  /**
   * Returns the data source from which {@code pool} gets its connections, if its class is known.
   */
  public static Optional<DataSource> findUnpooled(DataSource pool) throws SQLException {
    for (String className : UNPOOLED_CLASS_NAMES) {
      try {
        Class<?> type = Class.forName(className, false, pool.getClass().getClassLoader());
        if (pool.isWrapperFor(type)
            && pool.unwrap(type) instanceof DataSource source
            && source.getClass() == type) {
          return Optional.of(source);
        }
      } catch (ClassNotFoundException _) {
        // The application does not use that library.
      }
    }
    return Optional.empty();
  }
}
