package dev.pulsecache.postgres.jdbc;

import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/** What is known about particular classes of data sources. The application supplies the classes. */
public final class DataSources {
  private static final String HIKARI_CLASS_NAME = "com.zaxxer.hikari.HikariDataSource";
  private static final Set<String> UNIFORM_CLASS_NAMES =
      Set.of(
          HIKARI_CLASS_NAME,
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
   * Opens a connection as {@code pool} would, but outside it. Returns null if its class is unknown.
   */
  public static @Nullable Connection tryOpenUnpooled(DataSource pool) throws SQLException {
    for (String className : UNPOOLED_CLASS_NAMES) {
      if (tryUnwrap(pool, className) instanceof DataSource source
          && source.getClass().getName().equals(className)) {
        // HikariCP passes its current credentials with each call, so that they can be rotated.
        Object credentials = findCredentials(pool);
        Object user = credentials == null ? null : callGetter(credentials, "getUsername");
        return credentials == null || user == null
            ? source.getConnection()
            : source.getConnection((String) user, (String) callGetter(credentials, "getPassword"));
      }
    }
    return null;
  }

  /** Returns the object whose getters have the current credentials of a HikariCP pool, or null. */
  private static @Nullable Object findCredentials(DataSource pool) throws SQLException {
    Object hikari = tryUnwrap(pool, HIKARI_CLASS_NAME);
    if (hikari == null) {
      return null;
    }
    try {
      Method providerGetter = hikari.getClass().getMethod("getCredentialsProvider");
      Object provider = JdbcProxy.invokeMethod(hikari, providerGetter, new Object[0]);
      return provider == null
          ? hikari
          : JdbcProxy.invokeMethod(
              provider, providerGetter.getReturnType().getMethod("getCredentials"), new Object[0]);
    } catch (NoSuchMethodException _) {
      return hikari; // Versions before 7 have no provider.
    }
  }

  private static @Nullable Object callGetter(Object target, String name) throws SQLException {
    try {
      // The overriding method of a subclass is inaccessible if that class is not public.
      Class<?> type = target.getClass();
      while (!Modifier.isPublic(type.getModifiers())) {
        type = type.getSuperclass();
      }
      return JdbcProxy.invokeMethod(target, type.getMethod(name), new Object[0]);
    } catch (NoSuchMethodException e) {
      throw new SQLException("this version of HikariCP lacks " + name, e);
    }
  }

  private static @Nullable Object tryUnwrap(DataSource pool, String className) throws SQLException {
    try {
      Class<?> type = Class.forName(className, false, pool.getClass().getClassLoader());
      return pool.isWrapperFor(type) ? pool.unwrap(type) : null;
    } catch (ClassNotFoundException _) {
      return null; // The application does not use that library.
    }
  }
}
