package dev.pulsecache.postgres;

import dev.pulsecache.protocol.UnsavedReason;
import java.lang.reflect.Method;
import java.sql.Blob;
import java.sql.Clob;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import org.jspecify.annotations.Nullable;

/** A result set of a tracked query, or database metadata: both can still read the database. */
final class TrackedResult extends JdbcProxy {
  private final TrackedConnection connection;
  private final Object ownerProxy;
  private final Object delegate;

  /** {@code ownerProxy} is the statement or connection that returned {@code delegate}. */
  TrackedResult(TrackedConnection connection, Object ownerProxy, Object delegate) {
    this.connection = connection;
    this.ownerProxy = ownerProxy;
    this.delegate = delegate;
  }

  @Override
  @Nullable Object handleCall(Object proxy, Method method, @Nullable Object[] arguments)
      throws SQLException {
    Object result = invokeMethod(delegate, method, arguments);
    if (result instanceof Statement || result instanceof Connection) {
      return ownerProxy;
    }
    if (result instanceof Blob || result instanceof Clob || result instanceof ResultSet) {
      markUncacheable(
          UnsavedReason.UNTRACKED_TABLE,
          "the application read a large object or database metadata");
    }
    return result;
  }

  @Override
  void markUncacheable(UnsavedReason reason, String detail) {
    connection.markUncacheable(reason, detail);
  }
}
