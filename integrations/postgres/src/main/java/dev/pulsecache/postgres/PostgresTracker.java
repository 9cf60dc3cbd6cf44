package dev.pulsecache.postgres;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pulsecache.api.ReadContext;
import dev.pulsecache.api.WriteContext;
import dev.pulsecache.postgres.analysis.QueryAnalyzer;
import dev.pulsecache.postgres.jdbc.Connections;
import dev.pulsecache.postgres.jdbc.DataSources;
import dev.pulsecache.postgres.jdbc.JdbcProxy;
import dev.pulsecache.postgres.jdbc.PostgresDriver;
import dev.pulsecache.postgres.jdbc.PostgresDriver.TransactionState;
import dev.pulsecache.postgres.jdbc.UncacheableException;
import dev.pulsecache.postgres.monitor.DatabaseMonitor;
import dev.pulsecache.postgres.session.InternalQueries;
import dev.pulsecache.postgres.sql.QueryText;
import dev.pulsecache.postgres.sql.StatementKind;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.runtime.ServiceNode;
import dev.pulsecache.runtime.integration.ExternalOperation;
import dev.pulsecache.runtime.integration.IntegrationContext;
import dev.pulsecache.store.client.StoreClient;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tracks the queries and transactions of one PostgreSQL database. A query obtains grants for the
 * rows that it depends on before it takes a snapshot, and a transaction passes the write barrier
 * for the rows that it changed before it commits. Thread-safe; create one per process and database.
 *
 * <p>Handlers use {@link #runQuery} and {@link #runTransaction}. Frameworks that manage connections
 * themselves use {@link #wrapConnection}. Every method blocks. A query that cannot be tracked runs
 * uncached; a transaction that cannot pass the barrier fails.
 */
public final class PostgresTracker implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(PostgresTracker.class);
  private static final int MAX_LOGGED_DETAIL_COUNT = 1000;

  private final DataSource dataSource;
  private final Set<String> poolSettings;
  private final boolean isPoolTrusted;
  private final QueryAnalyzer analyzer = new QueryAnalyzer();
  private final Map<StoreClient, DatabaseMonitor> monitors = new ConcurrentHashMap<>();
  private final Set<String> loggedDetails = ConcurrentHashMap.newKeySet();
  private volatile boolean isClosed;

  /**
   * Opens no connection. {@code dataSource} should be a pool of connections to the primary. Queries
   * are cached only if it is HikariCP or a data source of the driver; see {@link
   * #createForTrustedPool} for others.
   */
  public PostgresTracker(DataSource dataSource) {
    this(dataSource, Set.of());
  }

  /**
   * Like {@link #PostgresTracker(DataSource)}, for a pool that changes settings of its sessions.
   *
   * @param poolSettings names such as {@code role}, {@code search_path} or {@code timezone}. Each
   *     must be constant, or be determined by the request, under which the result is cached.
   */
  public PostgresTracker(DataSource dataSource, Set<String> poolSettings) {
    this(dataSource, poolSettings, DataSources.isUniform(dataSource));
  }

  /**
   * Like {@link #PostgresTracker(DataSource, Set)}, for a data source of any class. The caller
   * declares that equal requests get sessions with the same database, role and settings.
   */
  public static PostgresTracker createForTrustedPool(
      DataSource dataSource, Set<String> poolSettings) {
    return new PostgresTracker(dataSource, poolSettings, /* isPoolTrusted= */ true);
  }

  private PostgresTracker(DataSource dataSource, Set<String> poolSettings, boolean isPoolTrusted) {
    this.dataSource = dataSource;
    this.isPoolTrusted = isPoolTrusted;
    this.poolSettings =
        poolSettings.stream()
            .map(name -> name.toLowerCase(Locale.ROOT))
            .collect(Collectors.toUnmodifiableSet());
  }

  /** Runs {@code query} in auto-commit mode. The handler's result depends on what it reads. */
  public <T> T runQuery(ReadContext context, SqlFunction<T> query) throws SQLException {
    var hasConnection = new AtomicBoolean();
    try (var _ = startRead(context)) {
      return Connections.useConnection(
          dataSource,
          /* isAutoCommit= */ true,
          connection -> {
            hasConnection.set(true);
            return query.apply(wrapConnection(connection, context));
          });
    } catch (SQLException | RuntimeException e) {
      if (e instanceof SQLException || !hasConnection.get()) {
        markUncacheable(context, UnsavedReason.ERROR, "a query failed, or got no connection");
      }
      throw e;
    }
  }

  /** Returns a view of {@code connection} whose queries and commits belong to one handler run. */
  public Connection wrapConnection(Connection connection, ReadContext context) {
    if (IntegrationContext.of(context).allowsWrites()) {
      context.markUncacheable(); // A failure of the handler may have had an effect.
    }
    return JdbcProxy.createProxy(
        Connection.class,
        new TrackedConnection(this, connection, () -> context, createCommits(context, () -> {})));
  }

  /**
   * Returns a view of {@code connection} whose queries belong to the run that {@code scope} names,
   * and whose commits pass the barrier. A commit that cannot throws {@link
   * java.sql.SQLTransactionRollbackException}.
   */
  public Connection wrapConnection(Connection connection, ServiceNode node, SqlScope scope) {
    return JdbcProxy.createProxy(
        Connection.class, new TrackedConnection(this, connection, scope, createCommits(node)));
  }

  /**
   * Makes the result depend on a query that another process runs <em>afterwards</em>: on the
   * primary, in a new snapshot, and with the role and {@code search_path} of the data source.
   *
   * @param sql with placeholders as {@code ?} or as {@code $1}
   */
  @CanIgnoreReturnValue
  public ExternalDeclaration declareExternalStatement(
      ReadContext context, String sql, List<@Nullable String> parameters) {
    if (!needsTracking(context)) {
      return new ExternalDeclaration.Untracked("the request does not use the cache");
    }
    try (var _ = startRead(context)) {
      if (!StatementKind.classify(sql).isQuery()) {
        throw new UncacheableException(
            UnsavedReason.UNTRACKED_STATEMENT, "a statement is not a single query");
      }
      QueryText query = QueryText.parseExternal(sql, parameters);
      return Connections.useConnection(
          dataSource,
          /* isAutoCommit= */ true,
          connection -> trackExternalQuery(context, connection, query));
    } catch (UncacheableException e) {
      return reportFailure(context, e);
    } catch (SQLException e) {
      return reportFailure(context, new UncacheableException(UnsavedReason.ERROR, e.toString()));
    }
  }

  private ExternalDeclaration trackExternalQuery(
      ReadContext context, Connection connection, QueryText query) throws SQLException {
    try {
      long fingerprint =
          createQueryTracker(context, new InternalQueries(connection, 0), query)
              .obtainGrants(/* isExternal= */ true)
              .fingerprint();
      return new ExternalDeclaration.Tracked(Long.toString(fingerprint));
    } catch (UncacheableException e) {
      return reportFailure(context, e);
    }
  }

  private ExternalDeclaration reportFailure(ReadContext context, UncacheableException failure) {
    markUncacheable(context, failure.reason, failure.detail);
    return new ExternalDeclaration.Untracked(failure.detail);
  }

  /** Like {@link #declareExternalStatement}, but trusts that the query reads only these rows. */
  @CanIgnoreReturnValue
  public ExternalDeclaration declareExternalDependencies(
      ReadContext context, List<Dependency> dependencies) {
    if (dependencies.isEmpty()) {
      return reportFailure(
          context,
          new UncacheableException(
              UnsavedReason.UNTRACKED_STATEMENT, "the query declares no dependency"));
    }
    return declareExternalStatement(
        context,
        dependencies.stream()
            .map(Dependency::formatQuery)
            .collect(Collectors.joining(" UNION ALL ")),
        dependencies.stream()
            .filter(rows -> rows.column() != null)
            .<@Nullable String>map(Dependency::formatValues)
            .toList());
  }

  /** Prevents the save of the handler's result, and logs each {@code detail} once. */
  public void markUncacheable(ReadContext context, UnsavedReason reason, String detail) {
    IntegrationContext run = IntegrationContext.of(context);
    markUnsaved(run, reason, detail);
    // Later lines of a server's message may quote the application's values.
    String summary = detail.lines().findFirst().orElse("").replaceFirst("(SQLSTATE \\w+).*", "$1");
    if (!run.allowsWrites()
        && loggedDetails.size() < MAX_LOGGED_DETAIL_COUNT
        && loggedDetails.add(summary)) {
      logger.warn("A result that reads PostgreSQL is not cached: {}", summary);
    }
  }

  /** Returns why reads are uncached and commits may fail, if the cause is the cluster's state. */
  public Optional<String> findProblem() {
    return monitors.values().stream()
        .filter(monitor -> !monitor.isClosed())
        .flatMap(monitor -> Stream.ofNullable(monitor.findProblem()))
        .findFirst();
  }

  static boolean needsTracking(ReadContext context) {
    IntegrationContext run = IntegrationContext.of(context);
    if (!run.usesCache()) {
      markUnsaved(run, UnsavedReason.DISABLED, "");
    }
    return run.usesCache() && !run.allowsWrites();
  }

  /** Registers a query with its run. Returns null if the run has ended. */
  static @Nullable ExternalOperation startRead(ReadContext context) {
    try {
      return IntegrationContext.of(context).startExternalRead();
    } catch (IllegalStateException _) {
      return null;
    }
  }

  private static void markUnsaved(IntegrationContext run, UnsavedReason reason, String detail) {
    try {
      run.markUnsaved(reason, detail);
    } catch (IllegalStateException _) {
      // The run has ended, so this work cannot affect its result.
    }
  }

  QueryTracker createQueryTracker(ReadContext context, InternalQueries queries, QueryText query)
      throws UncacheableException {
    if (!isPoolTrusted) {
      throw new UncacheableException(
          UnsavedReason.UNTRACKED_SESSION,
          "data source "
              + dataSource.getClass().getName()
              + " may select a tenant; if equal requests get equal sessions, use PostgresTracker.createForTrustedPool");
    }
    try {
      return new QueryTracker(
          getMonitor(StoreClient.fromContext(context)),
          analyzer,
          IntegrationContext.of(context),
          queries,
          query);
    } catch (IllegalStateException e) {
      throw new UncacheableException(
          UnsavedReason.STORE_UNAVAILABLE, String.valueOf(e.getMessage()));
    }
  }

  <T> T useSecondConnection(SqlFunction<T> function) throws SQLException {
    return Connections.useSecondConnection(dataSource, function);
  }

  void inspectConnection(Connection connection) throws SQLException {
    for (DatabaseMonitor monitor : monitors.values()) {
      if (!monitor.isClosed()) {
        monitor.inspectConnection(connection);
      }
    }
  }

  private DatabaseMonitor getMonitor(StoreClient client) {
    DatabaseMonitor monitor = monitors.get(client);
    return monitor != null ? monitor : createMonitor(client);
  }

  private synchronized DatabaseMonitor createMonitor(StoreClient client) {
    if (isClosed) {
      throw new IllegalStateException("the PostgresTracker is closed");
    }
    monitors.values().removeIf(DatabaseMonitor::isClosed);
    return monitors.computeIfAbsent(
        client, _ -> new DatabaseMonitor(dataSource, poolSettings, client));
  }

  /**
   * Runs {@code transaction}, passes the barrier and commits. Any failure before that rolls back.
   *
   * @throws dev.pulsecache.api.ServiceException if the barrier fails
   */
  @CanIgnoreReturnValue
  public <T> T runTransaction(WriteContext context, SqlFunction<T> transaction)
      throws SQLException {
    try (var _ = IntegrationContext.of(context).startExternalWrite()) {
      return commitTransaction(transaction, createCommits(context, context::markUncacheable));
    }
  }

  /** Like {@link #runTransaction(WriteContext, SqlFunction)}, for code outside a handler. */
  @CanIgnoreReturnValue
  public <T> T runTransaction(ServiceNode node, SqlFunction<T> transaction) throws SQLException {
    return commitTransaction(transaction, createCommits(node));
  }

  private <T> T commitTransaction(SqlFunction<T> transaction, Commits commits) throws SQLException {
    return Connections.useConnection(
        dataSource,
        /* isAutoCommit= */ false,
        connection -> {
          inspectConnection(connection);
          T result = transaction.apply(connection);
          if (PostgresDriver.getTransactionState(connection) == TransactionState.FAILED) {
            throw new SQLException(
                "the transaction was rolled back, because one of its statements failed", "25P02");
          }
          commits.commitTransaction(connection);
          return result;
        });
  }

  /**
   * Passes the barrier for the connection's open transaction. Call it after the last change and
   * before the commit; if it throws, roll back.
   *
   * @return empty if the transaction needs no barrier
   */
  public Optional<CommitBarrier> prepareCommit(WriteContext context, Connection connection)
      throws SQLException {
    return createCommits(context, context::markUncacheable).prepareCommit(connection);
  }

  /** Like {@link #prepareCommit(WriteContext, Connection)}, for code outside a handler. */
  public Optional<CommitBarrier> prepareCommit(ServiceNode node, Connection connection)
      throws SQLException {
    return createCommits(node).prepareCommit(connection);
  }

  /**
   * Passes the barrier for a transaction of another process, which then runs {@code SELECT
   * pulse.confirm_barrier(receipt)} and commits.
   *
   * @param changes the result of {@code SELECT pulse.get_changes()} in that transaction
   * @throws IllegalArgumentException if {@code changes} is malformed
   * @throws dev.pulsecache.api.ServiceException if the store is unavailable, or the database is
   *     attached to another cluster
   */
  public CommitBarrier passBarrier(WriteContext context, String changes) {
    return createCommits(context, context::markUncacheable).passBarrier(changes);
  }

  /** Like {@link #passBarrier(WriteContext, String)}, for code outside a handler. */
  public CommitBarrier passBarrier(ServiceNode node, String changes) {
    return createCommits(node).passBarrier(changes);
  }

  private Commits createCommits(ServiceNode node) {
    StoreClient client = StoreClient.fromNode(node);
    return new Commits(
        () -> getMonitor(client),
        () ->
            client.getExternalReads().getMonotonicNs()
                + node.getConfig().requestTimeout().toNanos(),
        () -> {});
  }

  private Commits createCommits(ReadContext context, Runnable commitListener) {
    return new Commits(
        () -> getMonitor(StoreClient.fromContext(context)),
        () -> IntegrationContext.of(context).getDeadlineNs(),
        commitListener);
  }

  /**
   * Drops the results derived from the database, and stops the threads. Leaves the data source
   * open.
   */
  @Override
  public synchronized void close() {
    isClosed = true;
    monitors.values().forEach(DatabaseMonitor::close);
    monitors.clear();
  }
}
