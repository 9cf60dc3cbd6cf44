package dev.pulsecache.spring;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.support.AopUtils;
import org.springframework.util.ReflectionUtils;

/**
 * Tells the {@link ThreadState} about a connection of a data source bean: that it is open, that its
 * I/O is accounted for, and whether its statements reach the tracked data source. I/O through any
 * other JDBC object counts as untracked.
 */
final class ObservedConnection {
  private final Connection connection;
  private final boolean isTracked;
  private final @Nullable ThreadState owner = ThreadState.find();
  private final AtomicBoolean isClosed = new AtomicBoolean();

  private ObservedConnection(Connection connection, boolean isTracked) {
    this.connection = connection;
    this.isTracked = isTracked;
    if (owner != null) {
      owner.openConnectionCount.incrementAndGet();
    }
  }

  static Connection wrapConnection(Connection connection, boolean isTracked) {
    var observed = new ObservedConnection(connection, isTracked);
    return createProxy(Connection.class, observed::invokeConnection);
  }

  private @Nullable Object invokeConnection(Object proxy, Method method, Object[] arguments)
      throws Throwable {
    if (method.getName().equals("close") && owner != null && !isClosed.getAndSet(true)) {
      owner.openConnectionCount.decrementAndGet();
    }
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
    return callDriver(() -> AopUtils.invokeJoinpointUsingReflection(target, method, arguments));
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
