package dev.pulsecache.postgres.jdbc;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pulsecache.protocol.UnsavedReason;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** A JDBC object that forwards calls, and reports each failure, which the application may catch. */
public abstract class JdbcProxy implements InvocationHandler {
  private static final Object[] NO_ARGUMENTS = {};

  public static <T> T createProxy(Class<T> type, JdbcProxy handler) {
    return type.cast(
        Proxy.newProxyInstance(JdbcProxy.class.getClassLoader(), new Class<?>[] {type}, handler));
  }

  @CanIgnoreReturnValue
  public static @Nullable Object invokeMethod(
      Object target, Method method, @Nullable Object[] arguments) throws SQLException {
    try {
      return method.invoke(target, arguments);
    } catch (IllegalAccessException e) {
      throw new LinkageError("JDBC methods are public, but not " + method, e);
    } catch (InvocationTargetException e) {
      switch (e.getCause()) {
        case SQLException cause -> throw cause;
        case RuntimeException cause -> throw cause;
        case Error cause -> throw cause;
        case null, default -> throw new SQLException(e.getCause());
      }
    }
  }

  protected abstract @Nullable Object handleCall(
      Object proxy, Method method, @Nullable Object[] arguments) throws SQLException;

  protected abstract void markUncacheable(UnsavedReason reason, String detail);

  @Override
  @SuppressWarnings("ReferenceEquality") // Implements the equals method of the proxy.
  public final @Nullable Object invoke(
      Object proxy, Method method, Object @Nullable [] nullableArguments) throws SQLException {
    Object[] arguments = nullableArguments == null ? NO_ARGUMENTS : nullableArguments;
    if (method.getName().equals("equals")) {
      return proxy == arguments[0];
    }
    if (method.getName().equals("unwrap")) {
      if (((Class<?>) arguments[0]).isInstance(proxy)) {
        return proxy;
      }
      markUncacheable(UnsavedReason.UNTRACKED_STATEMENT, "the application unwrapped a JDBC object");
    }
    try {
      return handleCall(proxy, method, arguments);
    } catch (SQLException e) {
      markUncacheable(UnsavedReason.ERROR, "a JDBC call failed with SQLSTATE " + e.getSQLState());
      throw e;
    }
  }
}
