package dev.pulsecache.spring.jdbc;

import dev.pulsecache.spring.tracking.MissCause;
import dev.pulsecache.spring.tracking.ThreadState;
import dev.pulsecache.spring.tracking.TrackingScope;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.Statement;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.support.AopUtils;
import org.springframework.util.ReflectionUtils;

/**
 * Tells the {@link ThreadState} that the I/O of a data source bean's connection is accounted for,
 * and whether its statements reach the tracked data source. I/O through any other JDBC object,
 * including a connection that was opened before the run, counts as untracked.
 */
record ObservedConnection(Connection connection, boolean isTracked) {
  static Connection wrapConnection(Connection connection, boolean isTracked) {
    ThreadState thread = ThreadState.find();
    if (thread == null) {
      return connection;
    }
    thread.addConnection(connection);
    return thread.task == null && thread.scope.findContext() == null
        ? connection
        : createProxy(
            Connection.class, new ObservedConnection(connection, isTracked)::invokeConnection);
  }

  private @Nullable Object invokeConnection(Object proxy, Method method, Object[] arguments)
      throws Throwable {
    Object result = invokeMethod(connection, method, arguments);
    return result instanceof Statement statement
        ? wrapStatement(statement, method.getReturnType(), proxy)
        : result;
  }

  private Object wrapStatement(Statement statement, Class<?> type, Object connectionProxy) {
    return createProxy(
        type,
        (_, method, arguments) -> {
          if (method.getName().equals("getConnection")) {
            return connectionProxy;
          }
          Object result =
              method.getName().startsWith("execute")
                  ? executeStatement(statement, method, arguments)
                  : invokeMethod(statement, method, arguments);
          // Only a cursor does I/O, and a proxy slows down every getter.
          return result instanceof ResultSet rows && statement.getFetchSize() > 0
              ? createProxy(
                  ResultSet.class, (_, getter, values) -> invokeMethod(rows, getter, values))
              : result;
        });
  }

  private @Nullable Object executeStatement(Statement statement, Method method, Object[] arguments)
      throws Throwable {
    TrackingScope scope = TrackingScope.attributeOperation();
    ThreadState thread = ThreadState.find();
    if (thread == null) {
      return invokeMethod(statement, method, arguments);
    }
    int initialCount = thread.trackedStatementCount;
    if (isTracked) {
      thread.trackedStatementCount++;
    }
    try {
      return invokeMethod(statement, method, arguments);
    } finally {
      if (thread.trackedStatementCount == initialCount) {
        scope.markUncacheable(MissCause.UNTRACKED_DATA_SOURCE);
      }
    }
  }

  private static @Nullable Object invokeMethod(
      Object target, Method method, @Nullable Object[] arguments) throws Throwable {
    return callDriver(
        () ->
            target instanceof Proxy
                ? Proxy.getInvocationHandler(target).invoke(target, method, arguments)
                : AopUtils.invokeJoinpointUsingReflection(target, method, arguments));
  }

  /** Records every failure, since the application may catch it and return a fallback. */
  static <T extends @Nullable Object> T callDriver(ScopedValue.CallableOp<T, Throwable> operation)
      throws Throwable {
    try {
      return ThreadState.callTracked(operation);
    } catch (Throwable e) {
      TrackingScope.attributeOperation().markUncacheable(MissCause.SQL_ERROR);
      throw e;
    }
  }

  @SuppressWarnings("ReferenceEquality") // Implements the equals method of the proxy.
  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(
        Proxy.newProxyInstance(
            ObservedConnection.class.getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) ->
                ReflectionUtils.isEqualsMethod(method)
                    ? (Object) (proxy == arguments[0])
                    : handler.invoke(proxy, method, arguments)));
  }
}
