package dev.pulsecache.spring;

import dev.pulsecache.api.ServiceException;
import dev.pulsecache.postgres.CommitBarrier;
import dev.pulsecache.postgres.PostgresTracker;
import dev.pulsecache.runtime.handler.HandlerContext;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLTransactionRollbackException;
import java.sql.Statement;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.support.AopUtils;
import org.springframework.util.ReflectionUtils;

/**
 * Obtains grants before each statement of a cacheable method, and passes the write barrier before
 * each commit. It works at the level of JDBC, so it sees the final flush of any transaction
 * manager.
 *
 * @param tracker null if the connection's data source is not the tracked one
 */
record TrackedConnection(
    Connection connection, EmbeddedNode node, @Nullable PostgresTracker tracker) {
  static Connection wrapConnection(
      Connection connection, EmbeddedNode node, @Nullable PostgresTracker tracker) {
    var tracked = new TrackedConnection(connection, node, tracker);
    return tracked.createProxy(Connection.class, tracked::invokeConnection);
  }

  private @Nullable Object invokeConnection(Object proxy, Method method, Object[] arguments)
      throws Throwable {
    if (method.getName().equals("commit") && tracker != null && !connection.isReadOnly()) {
      commitTransaction(tracker);
      return null;
    }
    Object result = AopUtils.invokeJoinpointUsingReflection(connection, method, arguments);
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
          if (method.getName().startsWith("execute")) {
            trackStatement();
          }
          return AopUtils.invokeJoinpointUsingReflection(statement, method, arguments);
        });
  }

  private void trackStatement() throws SQLException {
    TrackingScope scope = InputMonitor.attributeOperation();
    HandlerContext context = scope.findContext();
    if (context == null) {
      return;
    }
    if (tracker == null) {
      node.monitor.markUncacheable(scope, InputMonitor.Reason.UNTRACKED_DATA_SOURCE);
    } else if (scope.isCacheable && PulseCache.DECLARED_DEPENDENCIES.isBound()) {
      tracker.declareDependencies(context, connection, PulseCache.DECLARED_DEPENDENCIES.get());
    } else {
      node.monitor.markUncacheable(scope, InputMonitor.Reason.UNDECLARED_QUERY);
    }
  }

  private void commitTransaction(PostgresTracker postgres) throws SQLException {
    Optional<CommitBarrier> barrier;
    try {
      barrier = postgres.prepareCommit(node.serviceNode, connection);
    } catch (ServiceException e) {
      connection.rollback();
      throw new SQLTransactionRollbackException(
          "rolled back, because the write barrier failed: " + e.getMessage(), e);
    } catch (SQLException e) {
      connection.rollback(); // A failed commit must end the transaction.
      throw e;
    }
    connection.commit();
    if (barrier.isPresent()) {
      barrier.get().release();
      node.monitor.markUncacheable(TrackingScope.getCurrent(), InputMonitor.Reason.WRITE);
    }
  }

  /** The proxy records every failure, since the application may catch it and return a fallback. */
  @SuppressWarnings("ReferenceEquality") // Implements the equals method of the proxy.
  private <T> T createProxy(Class<T> type, InvocationHandler handler) {
    InvocationHandler monitoredHandler =
        (proxy, method, arguments) -> {
          if (ReflectionUtils.isEqualsMethod(method)) {
            return proxy == arguments[0];
          }
          try {
            return handler.invoke(proxy, method, arguments);
          } catch (SQLException e) {
            node.monitor.markUncacheable(
                InputMonitor.attributeOperation(), InputMonitor.Reason.SQL_ERROR);
            throw e;
          }
        };
    return type.cast(
        Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {type}, monitoredHandler));
  }
}
