package dev.pulsecache.postgres;

import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What only the PostgreSQL JDBC driver knows. Calls are reflective, because an application may load
 * its own version of the driver in its own class loader.
 */
final class PostgresDriver {
  enum TransactionState {
    IDLE,
    OPEN,
    FAILED
  }

  /** {@code BaseConnection.getTransactionState} of the driver that was used last. */
  private static volatile @Nullable Method stateGetter;

  private PostgresDriver() {}

  /** Unlike {@code getAutoCommit}, this also sees a {@code BEGIN} that was sent as text. */
  static TransactionState getTransactionState(Connection connection) throws SQLException {
    Method getter = stateGetter;
    if (getter == null || !connection.isWrapperFor(getter.getDeclaringClass())) {
      // Pools wrap connections and statements, but not this object.
      ClassLoader loader = connection.createSQLXML().getClass().getClassLoader();
      try {
        getter =
            Class.forName("org.postgresql.core.BaseConnection", false, loader)
                .getMethod("getTransactionState");
      } catch (ReflectiveOperationException e) {
        throw new SQLException("the connection is not from the PostgreSQL JDBC driver", e);
      }
      stateGetter = getter;
    }
    Object state =
        JdbcProxy.invokeMethod(
            connection.unwrap(getter.getDeclaringClass()), getter, new Object[0]);
    return TransactionState.valueOf(String.valueOf(state));
  }

  /** Returns the {@code DETAIL} of a server's message, or null. */
  static @Nullable String findDetail(SQLWarning warning) throws SQLException {
    Object message =
        callGetter(warning, "org.postgresql.util.PSQLWarning", "getServerErrorMessage");
    return (String) callGetter(message, "org.postgresql.util.ServerErrorMessage", "getDetail");
  }

  /**
   * Returns what, besides its class, decides the type with which the driver binds {@code value}.
   */
  static String describeVariant(Object value) throws SQLException {
    boolean hasCalendar =
        callGetter(value, "org.postgresql.util.PGTimestamp", "getCalendar") != null
            || callGetter(value, "org.postgresql.util.PGTime", "getCalendar") != null;
    return hasCalendar
        ? "with time zone"
        : Objects.toString(callGetter(value, "org.postgresql.util.PGobject", "getType"), "");
  }

  /** Returns null unless {@code target} is an instance of the named class. */
  private static @Nullable Object callGetter(
      @Nullable Object target, String className, String getterName) throws SQLException {
    if (target == null) {
      return null;
    }
    for (Class<?> type = target.getClass(); type != null; type = type.getSuperclass()) {
      if (type.getName().equals(className)) {
        try {
          return JdbcProxy.invokeMethod(target, type.getMethod(getterName), new Object[0]);
        } catch (NoSuchMethodException e) {
          throw new SQLException(
              "this version of the driver lacks " + className + "." + getterName, e);
        }
      }
    }
    return null;
  }
}
