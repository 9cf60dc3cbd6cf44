package dev.pulsecache.postgres.jdbc;

import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What only the PostgreSQL JDBC driver knows. Calls are reflective, because an application may load
 * its own version of the driver in its own class loader.
 */
public final class PostgresDriver {
  public enum TransactionState {
    IDLE,
    OPEN,
    FAILED
  }

  /** The class {@code BaseConnection} of one driver. */
  private record ConnectionClass(
      Class<?> type, Method stateGetter, Method readOnlyGetter, Method notificationGetter) {}

  private static final String MESSAGE_CLASS_NAME = "org.postgresql.util.ServerErrorMessage";

  private static volatile @Nullable ConnectionClass lastUsedClass;

  private PostgresDriver() {}

  /** Unlike {@code getAutoCommit}, this also sees a {@code BEGIN} that was sent as text. */
  public static TransactionState getTransactionState(Connection connection) throws SQLException {
    return TransactionState.valueOf(
        String.valueOf(callConnectionGetter(connection, ConnectionClass::stateGetter)));
  }

  /** Unlike {@code isReadOnly}, this is false if {@code readOnlyMode} ignores that flag. */
  public static boolean beginsReadOnly(Connection connection) throws SQLException {
    return Objects.equals(callConnectionGetter(connection, ConnectionClass::readOnlyGetter), true);
  }

  /** Reads from an idle connection for {@code timeoutMs}, and so throws as soon as it is closed. */
  public static void awaitNotifications(Connection connection, int timeoutMs) throws SQLException {
    JdbcProxy.invokeMethod(
        getPhysicalConnection(connection),
        getConnectionClass(connection).notificationGetter,
        new Object[] {timeoutMs});
  }

  /** Returns the object that a pool wraps anew for each borrower. */
  public static Object getPhysicalConnection(Connection connection) throws SQLException {
    return connection.unwrap(getConnectionClass(connection).type);
  }

  private static @Nullable Object callConnectionGetter(
      Connection connection, Function<ConnectionClass, Method> selector) throws SQLException {
    ConnectionClass connectionClass = getConnectionClass(connection);
    return JdbcProxy.invokeMethod(
        connection.unwrap(connectionClass.type), selector.apply(connectionClass), new Object[0]);
  }

  private static ConnectionClass getConnectionClass(Connection connection) throws SQLException {
    ConnectionClass connectionClass = lastUsedClass;
    if (connectionClass == null || !connection.isWrapperFor(connectionClass.type)) {
      // Pools wrap connections and statements, but not this object.
      ClassLoader loader = connection.createSQLXML().getClass().getClassLoader();
      try {
        Class<?> type = Class.forName("org.postgresql.core.BaseConnection", false, loader);
        connectionClass =
            new ConnectionClass(
                type,
                type.getMethod("getTransactionState"),
                type.getMethod("hintReadOnly"),
                type.getMethod("getNotifications", int.class));
      } catch (ReflectiveOperationException e) {
        throw new SQLException("the connection is not from the PostgreSQL JDBC driver", e);
      }
      lastUsedClass = connectionClass;
    }
    return connectionClass;
  }

  /** Returns the {@code DETAIL} of a server's message, or null. */
  public static @Nullable String findDetail(SQLWarning warning) throws SQLException {
    Object message =
        callGetter(warning, "org.postgresql.util.PSQLWarning", "getServerErrorMessage");
    return (String) callGetter(message, MESSAGE_CLASS_NAME, "getDetail");
  }

  /**
   * Returns whether DDL has changed the result columns of a prepared statement. The driver prepares
   * it again at its next execution.
   */
  public static boolean isOutdatedPlan(SQLException error) throws SQLException {
    Object message =
        callGetter(error, "org.postgresql.util.PSQLException", "getServerErrorMessage");
    return "0A000".equals(error.getSQLState())
        && "RevalidateCachedQuery".equals(callGetter(message, MESSAGE_CLASS_NAME, "getRoutine"));
  }

  /** Returns the message and the {@code HINT} of a server's error, without its context. */
  public static String formatMessage(SQLException error) throws SQLException {
    Object message =
        callGetter(error, "org.postgresql.util.PSQLException", "getServerErrorMessage");
    Object text = callGetter(message, MESSAGE_CLASS_NAME, "getMessage");
    Object hint = callGetter(message, MESSAGE_CLASS_NAME, "getHint");
    return (text == null ? error.getMessage() : text) + (hint == null ? "" : "\n" + hint);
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
