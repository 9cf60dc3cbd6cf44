package dev.pulsecache.postgres;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pulsecache.api.ReadContext;
import dev.pulsecache.api.ServiceException;
import dev.pulsecache.api.WriteContext;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.runtime.ServiceNode;
import dev.pulsecache.runtime.call.CallScope;
import dev.pulsecache.runtime.handler.HandlerContext;
import dev.pulsecache.runtime.store.StoreClient;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import javax.sql.DataSource;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tracks the queries and transactions of one PostgreSQL database. A read obtains grants for the
 * rows that it declares before its query takes a snapshot, and a transaction passes the write
 * barrier for the rows that it changed before it commits. Thread-safe; create one per process and
 * database.
 *
 * <p>Handlers use {@link #runQuery} and {@link #runTransaction}. The other methods are their steps,
 * for frameworks that manage connections and transactions themselves. Every method blocks, and
 * throws {@link ServiceException} if the store cannot be reached.
 */
public final class PostgresTracker implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(PostgresTracker.class);

  private final DataSource dataSource;
  private final BlockResolver resolver;
  private final Set<String> loggedReasons = ConcurrentHashMap.newKeySet();

  /** Opens no connection. {@code dataSource} should be a pool of connections to the primary. */
  public PostgresTracker(DataSource dataSource) {
    this.dataSource = dataSource;
    this.resolver = new BlockResolver(dataSource);
  }

  /** Runs {@code query}, whose result must depend only on the rows in {@code dependencies}. */
  public <T> T runQuery(ReadContext context, List<Dependency> dependencies, SqlFunction<T> query)
      throws SQLException {
    try (Connection connection = dataSource.getConnection()) {
      connection.setAutoCommit(true);
      declareDependencies(context, connection, dependencies);
      return query.apply(connection);
    }
  }

  /**
   * Makes the handler's result depend on rows that <em>later</em> statements on {@code connection}
   * read. The result is not cached if {@code dependencies} is empty, the server is a standby, a
   * trigger is disabled, or the connection is in a transaction that has written or that uses one
   * snapshot throughout.
   *
   * @throws SQLException also if a table or column is not tracked
   */
  public void declareDependencies(
      ReadContext context, Connection connection, List<Dependency> dependencies)
      throws SQLException {
    CallScope scope = ((HandlerContext) context).getScope();
    if (!scope.usesCache()) {
      scope.markUnsaved(UnsavedReason.DISABLED);
      return;
    }
    ReadKeys readKeys =
        dependencies.isEmpty()
            ? new ReadKeys(0, List.of(), "the query declares no dependency")
            : ReadKeys.queryKeys(connection, dependencies);
    String reason = readKeys.uncacheableReason();
    if (reason == null) {
      resolver.watchSource(readKeys.sourceId(), StoreClient.fromContext(context));
      var _ = context.getStore().getAll(readKeys.keys());
    } else {
      scope.markUnsaved(UnsavedReason.UNTRACKED_INPUT);
      if (loggedReasons.add(reason)) {
        logger.warn("A result that reads PostgreSQL is not cached: {}", reason);
      }
    }
  }

  /**
   * Runs {@code transaction}, passes the barrier and commits. Any failure before that rolls back.
   */
  @CanIgnoreReturnValue
  public <T> T runTransaction(WriteContext context, SqlFunction<T> transaction)
      throws SQLException {
    return commitTransaction(transaction, connection -> prepareCommit(context, connection));
  }

  /** Like {@link #runTransaction(WriteContext, SqlFunction)}, for code outside a handler. */
  @CanIgnoreReturnValue
  public <T> T runTransaction(ServiceNode node, SqlFunction<T> transaction) throws SQLException {
    return commitTransaction(transaction, connection -> prepareCommit(node, connection));
  }

  private <T> T commitTransaction(
      SqlFunction<T> transaction, SqlFunction<Optional<CommitBarrier>> preparation)
      throws SQLException {
    try (Connection connection = dataSource.getConnection()) {
      connection.setAutoCommit(false);
      try {
        T result = transaction.apply(connection);
        Optional<CommitBarrier> barrier = preparation.apply(connection);
        connection.commit();
        barrier.ifPresent(CommitBarrier::release);
        return result;
      } catch (Throwable e) {
        try {
          connection.rollback();
        } catch (SQLException rollbackFailure) {
          e.addSuppressed(rollbackFailure);
        }
        throw e;
      }
    }
  }

  /**
   * Passes the barrier for the connection's open transaction. Call it after the last change and
   * before the commit; if it throws, roll back.
   *
   * @return empty if the transaction changed no tracked table
   */
  public Optional<CommitBarrier> prepareCommit(WriteContext context, Connection connection)
      throws SQLException {
    Optional<CommitBarrier> barrier =
        confirmChanges(connection, changes -> passBarrier(context, changes));
    context.markUncacheable(); // From here on, a failure of the handler may have had an effect.
    return barrier;
  }

  /** Like {@link #prepareCommit(WriteContext, Connection)}, for code outside a handler. */
  public Optional<CommitBarrier> prepareCommit(ServiceNode node, Connection connection)
      throws SQLException {
    return confirmChanges(connection, changes -> passBarrier(node, changes));
  }

  private static Optional<CommitBarrier> confirmChanges(
      Connection connection, Function<String, CommitBarrier> barrierFactory) throws SQLException {
    String changes;
    try (PreparedStatement query = connection.prepareStatement("SELECT pulse.get_changes()");
        ResultSet row = query.executeQuery()) {
      changes = row.next() ? row.getString(1) : null;
    }
    if (changes == null) {
      return Optional.empty();
    }
    CommitBarrier barrier = barrierFactory.apply(changes);
    try (PreparedStatement confirmation =
        connection.prepareStatement("SELECT pulse.confirm_barrier(?)")) {
      confirmation.setString(1, barrier.getReceipt());
      confirmation.execute();
    }
    return Optional.of(barrier);
  }

  /**
   * Passes the barrier for a transaction of another process, which then runs {@code SELECT
   * pulse.confirm_barrier(receipt)} and commits.
   *
   * @param changes the result of {@code SELECT pulse.get_changes()} in that transaction
   * @throws IllegalArgumentException if {@code changes} is malformed
   */
  public CommitBarrier passBarrier(WriteContext context, String changes) {
    return CommitBarrier.blockChanges(
        resolver, StoreClient.fromContext(context), context.getStore(), changes);
  }

  /** Like {@link #passBarrier(WriteContext, String)}, for code outside a handler. */
  public CommitBarrier passBarrier(ServiceNode node, String changes) {
    StoreClient client = node.getStoreClient();
    long timeoutNs = node.getConfig().requestTimeout().toNanos();
    return CommitBarrier.blockChanges(
        resolver, client, client.createDetachedStore(timeoutNs), changes);
  }

  /** Stops the background thread. Leaves the data source open. */
  @Override
  public void close() {
    resolver.close();
  }
}
