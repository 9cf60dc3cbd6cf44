package dev.pulsecache.postgres;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pulsecache.api.ReadContext;
import dev.pulsecache.postgres.jdbc.Connections;
import dev.pulsecache.postgres.jdbc.Connections.SqlCloseable;
import dev.pulsecache.postgres.jdbc.JdbcProxy;
import dev.pulsecache.postgres.jdbc.PoolSetup;
import dev.pulsecache.postgres.jdbc.PostgresDriver;
import dev.pulsecache.postgres.jdbc.PostgresDriver.TransactionState;
import dev.pulsecache.postgres.jdbc.SqlAction;
import dev.pulsecache.postgres.jdbc.UncacheableException;
import dev.pulsecache.postgres.session.InternalQueries;
import dev.pulsecache.postgres.session.Session;
import dev.pulsecache.postgres.sql.QueryText;
import dev.pulsecache.postgres.sql.RoleChanges;
import dev.pulsecache.postgres.sql.StatementKind;
import dev.pulsecache.protocol.UnsavedReason;
import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.SQLException;
import java.sql.SQLTransactionRollbackException;
import java.sql.Statement;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Obtains grants before each query of a cacheable run, and passes the write barrier before each
 * commit. It works at the level of JDBC, so it sees every statement of an ORM. Not thread-safe.
 */
final class TrackedConnection extends JdbcProxy {
  private record Verification(ReadContext context, Session session) {}

  /** The methods that neither end the transaction nor change the session. */
  private static final Set<String> SESSION_PRESERVING_METHODS =
      Set.of(
          "clearWarnings",
          "createArrayOf",
          "createStatement",
          "getAutoCommit",
          "getMetaData",
          "getWarnings",
          "hashCode",
          "isClosed",
          "isReadOnly",
          "prepareStatement");

  /** The driver's errors for a text that ran to its end, but has too few or too many results. */
  private static final Set<String> UNEXPECTED_RESULT_STATES = Set.of("02000", "0100E");

  private final PostgresTracker tracker;
  private final Connection connection;
  private final SqlScope scope;
  private final Commits commits;

  /**
   * The last run that this connection made unshareable. Its further statements need no tracking.
   */
  private @Nullable ReadContext uncacheableContext;

  /** Set while the last statement was a query that passed its session check. */
  private @Nullable Verification verification;

  private boolean hasChangedSettings;
  private boolean isInspected;

  /** Whether the open transaction may have begun before this wrapper, with the pool's setup. */
  private boolean mayHavePoolSetup = true;

  private boolean isDiscarded;

  /**
   * Whether a statement may have made a transaction writable that the driver began as read-only.
   */
  private boolean hasRunCommand;

  private boolean mayHaveChangedRoles;

  /** Whether a script or batch has ended a transaction by itself, or is about to. */
  private boolean hasScriptedTransactionEnd;

  TrackedConnection(
      PostgresTracker tracker, Connection connection, SqlScope scope, Commits commits) {
    this.tracker = tracker;
    this.connection = connection;
    this.scope = scope;
    this.commits = commits;
  }

  Connection getDelegate() {
    return connection;
  }

  @Override
  protected @Nullable Object handleCall(Object proxy, Method method, @Nullable Object[] arguments)
      throws SQLException {
    if (!SESSION_PRESERVING_METHODS.contains(method.getName())) {
      clearVerification();
    }
    switch (method.getName()) {
      case "commit" -> {
        commitTransaction();
        return null;
      }
      case "setAutoCommit" -> {
        if (Objects.equals(arguments[0], true) && !connection.getAutoCommit()) {
          commitTransaction();
        }
      }
      case "rollback" -> {
        mayHaveChangedRoles &= arguments.length > 0;
        if (isDiscarded && arguments.length == 0) {
          return null; // Its failure would hide that of the commit.
        }
      }
      case "close" -> {
        if (isDiscarded) {
          closeDiscarded();
          return null;
        }
      }
      case "setSavepoint" -> mayHavePoolSetup = mayHavePoolSetup && !isIdle();
      case "setSchema" -> recordSettingChange();
      default -> {}
    }
    return switch (invokeMethod(connection, method, arguments)) {
      case Statement statement -> {
        String sql = arguments.length > 0 && arguments[0] instanceof String text ? text : null;
        yield createProxy(
            method.getReturnType(), new TrackedStatement(this, proxy, statement, sql));
      }
      case DatabaseMetaData metaData ->
          createProxy(DatabaseMetaData.class, new TrackedResult(this, proxy, metaData));
      case Object result -> result;
      case null -> null;
    };
  }

  private void commitTransaction() throws SQLException {
    // The driver refuses the commit in auto-commit mode. A read-only transaction needs no barrier.
    if (connection.getAutoCommit()
        || (!hasRunCommand && PostgresDriver.beginsReadOnly(connection))) {
      connection.commit();
      return;
    }
    rollBackOnFailure(
        () -> {
          markRoleChanges();
          commits.commitTransaction(connection);
          return true;
        });
  }

  /**
   * Runs a {@code COMMIT} that is sent as text, once any open transaction has passed the barrier.
   */
  <T> T runCommit(SqlAction<T> commit) throws SQLException {
    Optional<CommitBarrier> barrier =
        rollBackOnFailure(
            () -> {
              markRoleChanges();
              return commits.prepareCommit(connection);
            });
    T result = commit.run();
    barrier.ifPresent(CommitBarrier::release);
    return result;
  }

  /** Runs a script without its final {@code COMMIT}, and then sends that separately. */
  <T> T runAndCommit(SqlAction<T> script) throws SQLException {
    T result;
    try {
      result = script.run();
    } catch (SQLException e) {
      if (UNEXPECTED_RESULT_STATES.contains(String.valueOf(e.getSQLState()))) {
        commitIfOpen();
      }
      throw e;
    }
    commitIfOpen();
    return result;
  }

  private void commitIfOpen() throws SQLException {
    if (PostgresDriver.getTransactionState(connection) == TransactionState.OPEN) {
      try (Statement statement = connection.createStatement()) {
        var _ = runCommit(() -> statement.execute("COMMIT"));
      }
    }
  }

  /** Observes a text that runs now or in the next batch, and is no query. */
  void recordCommand(String sql) throws SQLException {
    boolean changesRoles = mayHaveChangedRoles || RoleChanges.containsCommand(sql);
    if (changesRoles && ScriptText.containsCommit(sql)) {
      RoleChanges.checkBarrierIsOptional(connection);
    }
    mayHaveChangedRoles = changesRoles;
    hasScriptedTransactionEnd |=
        StatementKind.classify(sql).controlsTransaction() && ScriptText.containsTransactionEnd(sql);
  }

  private void markRoleChanges() throws SQLException {
    if (mayHaveChangedRoles) {
      mayHaveChangedRoles = false;
      RoleChanges.markTransaction(connection);
    }
  }

  /** A failed commit must end the transaction. */
  @CanIgnoreReturnValue
  private <T> T rollBackOnFailure(SqlAction<T> step) throws SQLException {
    try {
      return step.run();
    } catch (SQLException | RuntimeException e) {
      try (SqlCloseable _ = this::abortTransaction) {
        throw e instanceof SQLException failure
            ? failure
            : new SQLTransactionRollbackException(
                "rolled back, because the write barrier failed: " + e.getMessage(), "40000", e);
      }
    }
  }

  private void abortTransaction() throws SQLException {
    if (mayHavePoolSetup && !isIdle()) {
      isDiscarded = true;
      PoolSetup.discardConnection(connection);
    } else {
      Connections.executeSql(connection, "ROLLBACK");
    }
  }

  private void closeDiscarded() {
    try {
      connection.close();
    } catch (SQLException _) {
      // The pool has failed to reset the connection, and so replaces it.
    }
  }

  /** Runs a statement of an auto-commit connection in a transaction that passes the barrier. */
  <T> T runInTransaction(SqlAction<T> statement) throws SQLException {
    connection.setAutoCommit(false);
    try (SqlCloseable _ = () -> Connections.resetConnection(connection, /* isAutoCommit= */ true)) {
      T result = statement.run();
      commitTransaction();
      return result;
    }
  }

  /**
   * Runs a statement that may commit by itself. The database cannot refuse its changes of roles, so
   * they invalidate every result afterwards, even if a later part of it fails.
   */
  <T> T runScript(SqlAction<T> script) throws SQLException {
    if (!hasScriptedTransactionEnd && !isIdleInAutoCommit()) {
      return script.run();
    }
    Session previous = isIdle() ? fetchSession().orElse(null) : null;
    try (SqlCloseable _ = () -> invalidateIfCatalogChanged(previous)) {
      return script.run();
    }
  }

  /** Without a {@code previous} session, the store's record shows whether the catalog changed. */
  private void invalidateIfCatalogChanged(@Nullable Session previous) throws SQLException {
    Session current = hasScriptedTransactionEnd || isIdle() ? fetchSession().orElse(null) : null;
    if (current == null
        || current.isStandby()
        || current.database().clusterId() == 0
        || (previous != null && previous.database().equals(current.database()))) {
      return;
    }
    try {
      commits.registerServer(current.database());
    } catch (RuntimeException e) {
      throw new SQLException(
          "the statement may have committed a change of roles, but the write barrier failed: "
              + e.getMessage(),
          e);
    }
  }

  boolean isIdleInAutoCommit() throws SQLException {
    return connection.getAutoCommit() && isIdle();
  }

  private boolean isIdle() throws SQLException {
    return !connection.isClosed()
        && PostgresDriver.getTransactionState(connection) == TransactionState.IDLE;
  }

  /**
   * Needs a second connection while this one has a transaction. Returns empty without the schema.
   */
  private Optional<Session> fetchSession() throws SQLException {
    SqlFunction<Optional<Session>> fetch =
        idle -> {
          try {
            return Optional.of(Session.fetch(new InternalQueries(idle, 0)));
          } catch (UncacheableException _) {
            return Optional.empty();
          }
        };
    return isIdle()
        ? Connections.useInMode(connection, /* isAutoCommit= */ true, fetch)
        : tracker.useSecondConnection(fetch);
  }

  /** Precedes each statement. */
  void beginStatement(StatementKind kind) throws SQLException {
    hasRunCommand |= !kind.isQuery();
    mayHavePoolSetup = mayHavePoolSetup && !isIdle();
    if (!isInspected) {
      isInspected = true;
      tracker.inspectConnection(connection);
    }
  }

  /**
   * The setting may come from anywhere, such as a thread's tenant, and so may not be in the key.
   */
  void recordSettingChange() {
    hasChangedSettings = true;
  }

  /** Returns the run whose result may still be saved, or null. */
  @Nullable ReadContext findTrackedContext() {
    ReadContext context = scope.findContext();
    return context == null
            || context.equals(uncacheableContext)
            || !PostgresTracker.needsTracking(context)
        ? null
        : context;
  }

  QueryTracker createQueryTracker(ReadContext context, QueryText query, int timeoutSeconds)
      throws SQLException, UncacheableException {
    if (hasChangedSettings) {
      throw new UncacheableException(
          UnsavedReason.UNTRACKED_SESSION,
          "the application changed a setting or the schema of the connection");
    }
    TransactionState state = PostgresDriver.getTransactionState(connection);
    if (state == TransactionState.FAILED) {
      throw new UncacheableException(UnsavedReason.ERROR, "the transaction has failed");
    }
    QueryTracker queryTracker =
        tracker.createQueryTracker(context, new InternalQueries(connection, timeoutSeconds), query);
    if (state == TransactionState.OPEN
        && verification != null
        && verification.context.equals(context)) {
      queryTracker.setVerifiedSession(verification.session);
    }
    clearVerification();
    return queryTracker;
  }

  void recordVerification(ReadContext context, Session session) {
    verification = new Verification(context, session);
  }

  /** Precedes a statement that may change the session. */
  void clearVerification() {
    verification = null;
  }

  @Override
  protected void markUncacheable(UnsavedReason reason, String detail) {
    ReadContext context = scope.findContext();
    if (context != null && !context.equals(uncacheableContext)) {
      uncacheableContext = reason.isShareable() ? null : context;
      tracker.markUncacheable(context, reason, detail);
      scope.reportUncacheable(reason, detail);
    }
  }
}
