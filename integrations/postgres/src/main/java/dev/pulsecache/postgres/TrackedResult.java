package dev.pulsecache.postgres;

import dev.pulsecache.postgres.jdbc.JdbcProxy;
import dev.pulsecache.postgres.sql.AutoCommits;
import dev.pulsecache.postgres.sql.StatementKind;
import dev.pulsecache.protocol.UnsavedReason;
import java.lang.reflect.Method;
import java.sql.Blob;
import java.sql.Clob;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A tracked or updatable result set, or database metadata: each can still use the database. */
final class TrackedResult extends JdbcProxy {
  private static final Set<String> ROW_CHANGE_METHODS =
      Set.of("insertRow", "updateRow", "deleteRow");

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
  protected @Nullable Object handleCall(Object proxy, Method method, @Nullable Object[] arguments)
      throws SQLException {
    if (ROW_CHANGE_METHODS.contains(method.getName())
        && AutoCommits.needsTransaction(connection.getDelegate(), StatementKind.OTHER, "")) {
      var _ =
          connection.runInTransaction(
              () -> Optional.ofNullable(invokeMethod(delegate, method, arguments)));
      return null;
    }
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
  protected void markUncacheable(UnsavedReason reason, String detail) {
    connection.markUncacheable(reason, detail);
  }
}
