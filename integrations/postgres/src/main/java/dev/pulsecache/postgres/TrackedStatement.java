package dev.pulsecache.postgres;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.pulsecache.api.ReadContext;
import dev.pulsecache.postgres.jdbc.Connections.SqlCloseable;
import dev.pulsecache.postgres.jdbc.JdbcProxy;
import dev.pulsecache.postgres.jdbc.Parameter;
import dev.pulsecache.postgres.jdbc.PostgresDriver;
import dev.pulsecache.postgres.jdbc.SqlAction;
import dev.pulsecache.postgres.jdbc.UncacheableException;
import dev.pulsecache.postgres.session.InternalQueries;
import dev.pulsecache.postgres.session.Session;
import dev.pulsecache.postgres.sql.AutoCommits;
import dev.pulsecache.postgres.sql.QueryText;
import dev.pulsecache.postgres.sql.QueryText.Placeholders;
import dev.pulsecache.postgres.sql.StatementKind;
import dev.pulsecache.protocol.UnsavedReason;
import java.lang.reflect.Method;
import java.sql.CallableStatement;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A statement of a {@link TrackedConnection}. A tracked query runs with a session check added to
 * its text, so a prepared one runs on a substitute statement, to which the parameters are bound
 * again. Not thread-safe, except for {@code cancel}.
 */
final class TrackedStatement extends JdbcProxy {
  private static final Set<String> RESULT_METHODS =
      Set.of(
          "getResultSet",
          "getUpdateCount",
          "getLargeUpdateCount",
          "getMoreResults",
          "getWarnings",
          "clearWarnings",
          "cancel");

  /** Has no effect, and the same update count as {@code COMMIT}. */
  private static final String COMMIT_PLACEHOLDER = "UNLISTEN pulse_unused_channel";

  private final TrackedConnection connection;
  private final Object connectionProxy;
  private final Statement statement;
  private final @Nullable String preparedSql;
  private final boolean isPreparedQuery;
  private final Map<Integer, Parameter> parameters = new HashMap<>();

  /** The kinds of the texts that were added to the batch. */
  private final Set<StatementKind> batchKinds = EnumSet.noneOf(StatementKind.class);

  /** Holds the results of the last execution, if it is not {@link #statement} that does. */
  private volatile @Nullable PreparedStatement substitute;

  private boolean isResultTracked;

  TrackedStatement(
      TrackedConnection connection,
      Object connectionProxy,
      Statement statement,
      @Nullable String preparedSql) {
    this.connection = connection;
    this.connectionProxy = connectionProxy;
    this.statement = statement;
    this.preparedSql = preparedSql;
    this.isPreparedQuery = preparedSql != null && StatementKind.classify(preparedSql).isQuery();
  }

  @Override
  protected @Nullable Object handleCall(Object proxy, Method method, @Nullable Object[] arguments)
      throws SQLException {
    String name = method.getName();
    if (name.equals("getConnection")) {
      return connectionProxy;
    }
    Object result =
        name.startsWith("execute") ? execute(method, arguments) : forwardCall(method, arguments);
    if (result instanceof ResultSet rows) {
      return (isResultTracked || rows.getConcurrency() == ResultSet.CONCUR_UPDATABLE)
          ? createProxy(ResultSet.class, new TrackedResult(connection, proxy, rows))
          : rows;
    }
    return result;
  }

  private @Nullable Object forwardCall(Method method, @Nullable Object[] arguments)
      throws SQLException {
    String name = method.getName();
    Statement resultHolder = substitute;
    if (resultHolder != null && RESULT_METHODS.contains(name)) {
      return invokeMethod(resultHolder, method, arguments);
    }
    Object result = invokeMethod(statement, method, arguments);
    if (isPreparedQuery
        && method.getDeclaringClass() == PreparedStatement.class
        && name.startsWith("set")) {
      parameters.put(
          (Integer) requireNonNull(arguments[0]), Parameter.SetterCall.capture(method, arguments));
    } else if (name.equals("clearParameters")) {
      parameters.clear();
    } else if (name.equals("addBatch")
        && arguments.length > 0
        && arguments[0] instanceof String sql) {
      batchKinds.add(StatementKind.classify(sql));
      connection.recordCommand(sql);
    } else if (name.equals("close")) {
      closeSubstitute();
    }
    return result;
  }

  private @Nullable Object execute(Method method, @Nullable Object[] arguments)
      throws SQLException {
    closeSubstitute();
    isResultTracked = false;
    boolean isBatch = method.getName().endsWith("Batch");
    String sql =
        arguments.length > 0 && arguments[0] instanceof String text
            ? text
            : requireNonNullElse(preparedSql, "");
    StatementKind kind = isBatch ? classifyBatch() : StatementKind.classify(sql);
    SqlAction<Object> execution =
        () -> {
          connection.clearVerification();
          return requireNonNull(invokeMethod(statement, method, arguments));
        };
    connection.beginStatement(kind);
    switch (kind) {
      case QUERY, COMPLEX_QUERY -> {
        ReadContext context = connection.findTrackedContext();
        Object result =
            context == null ? null : executeTracked(context, method, sql, arguments.length);
        if (result != null) {
          return result;
        }
      }
      case COMMIT -> {
        return connection.runCommit(execution);
      }
      case SAVEPOINT, CONTROL, HARMLESS_SETTING -> {
        return execution.run();
      }
      case SETTING -> {
        connection.recordSettingChange();
        return execution.run();
      }
      case SCRIPT, PROCEDURE, OTHER -> {
        connection.recordCommand(sql);
        markUncacheable(UnsavedReason.UNTRACKED_STATEMENT, "a statement is not a single query");
      }
    }
    if (kind == StatementKind.SCRIPT && preparedSql == null && connection.isIdleInAutoCommit()) {
      String body = ScriptText.removeFinalCommit(sql);
      if (!body.equals(sql)) {
        arguments[0] = body + COMMIT_PLACEHOLDER;
        return connection.runScript(() -> connection.runAndCommit(execution));
      }
    }
    if (!AutoCommits.needsTransaction(connection.getDelegate(), kind, sql)) {
      return AutoCommits.mayCommit(connection.getDelegate(), kind)
          ? connection.runScript(execution)
          : execution.run();
    }
    // The commit would close a cursor.
    int fetchSize = statement.getFetchSize();
    statement.setFetchSize(0);
    try (SqlCloseable _ = () -> statement.setFetchSize(fetchSize)) {
      return isBatch ? connection.runInTransaction(execution) : runWithCurrentPlan(execution);
    } catch (SQLException e) {
      if (isBatch || !AutoCommits.isRejectedInTransaction(sql, e)) {
        throw e;
      }
      return connection.runScript(execution);
    }
  }

  /** The driver repeats a statement with an outdated plan only if no transaction is open. */
  private Object runWithCurrentPlan(SqlAction<Object> execution) throws SQLException {
    try {
      return connection.runInTransaction(execution);
    } catch (SQLException e) {
      if (!PostgresDriver.isOutdatedPlan(e)) {
        throw e;
      }
      return connection.runInTransaction(execution);
    }
  }

  private StatementKind classifyBatch() {
    if (preparedSql != null) {
      batchKinds.add(StatementKind.classify(preparedSql));
    }
    StatementKind kind = StatementKind.combineKinds(batchKinds);
    batchKinds.clear();
    return kind;
  }

  /** Returns null, without running the query, if it cannot be tracked. */
  private @Nullable Object executeTracked(
      ReadContext context, Method method, String sql, int argumentCount) throws SQLException {
    isResultTracked = true; // Also for a miss, whose result must behave the same.
    try (var _ = PostgresTracker.startRead(context)) {
      if (statement instanceof CallableStatement
          || statement.getResultSetConcurrency() != ResultSet.CONCUR_READ_ONLY
          || argumentCount != (preparedSql == null ? 1 : 0)) {
        throw new UncacheableException(
            UnsavedReason.UNTRACKED_STATEMENT,
            "the statement is callable, updatable or returns keys");
      }
      Placeholders placeholders =
          preparedSql == null ? Placeholders.NONE : Placeholders.QUESTION_MARKS;
      QueryText query = QueryText.parse(sql, placeholders, parameters);
      QueryTracker tracker =
          connection.createQueryTracker(context, query, statement.getQueryTimeout());
      return executeChecked(context, method, tracker, query.body());
    } catch (UncacheableException e) {
      markUncacheable(e.reason, e.detail);
      return null;
    }
  }

  /** Throws {@link UncacheableException} only before the query runs. */
  private Object executeChecked(
      ReadContext context, Method method, QueryTracker tracker, String body)
      throws SQLException, UncacheableException {
    Session session = tracker.obtainGrants(/* isExternal= */ false);
    String sql = tracker.addCheck(body, session);
    Statement target = preparedSql == null ? statement : prepareSubstitute(sql);
    Object result = null;
    try {
      result =
          invokeMethod(target, method, preparedSql == null ? new Object[] {sql} : new Object[0]);
      InternalQueries.checkSession(target);
      tracker.confirmSession(session);
      connection.recordVerification(context, session);
    } catch (UncacheableException e) {
      tracker.invalidateSession();
      markUncacheable(e.reason, e.detail);
    } catch (SQLException e) {
      tracker.invalidateSession();
      throw e;
    }
    return requireNonNull(result);
  }

  private PreparedStatement prepareSubstitute(String sql) throws SQLException {
    PreparedStatement target =
        connection
            .getDelegate()
            .prepareStatement(
                sql,
                statement.getResultSetType(),
                ResultSet.CONCUR_READ_ONLY,
                statement.getResultSetHoldability());
    substitute = target;
    target.setFetchSize(statement.getFetchSize());
    target.setFetchDirection(statement.getFetchDirection());
    target.setMaxRows(statement.getMaxRows());
    target.setMaxFieldSize(statement.getMaxFieldSize());
    target.setQueryTimeout(statement.getQueryTimeout());
    for (Map.Entry<Integer, Parameter> entry : parameters.entrySet()) {
      entry.getValue().bind(target, entry.getKey());
    }
    return target;
  }

  private void closeSubstitute() throws SQLException {
    Statement previous = substitute;
    if (previous != null) {
      substitute = null;
      previous.close();
    }
  }

  @Override
  protected void markUncacheable(UnsavedReason reason, String detail) {
    connection.markUncacheable(reason, detail);
  }
}
