package dev.pulsecache.bench.service;

import dev.pulsecache.api.CallFuture;
import dev.pulsecache.api.ReadContext;
import dev.pulsecache.api.WriteContext;
import dev.pulsecache.postgres.PostgresTracker;
import dev.pulsecache.postgres.SqlFunction;
import dev.pulsecache.workload.TableSpec;
import dev.pulsecache.workload.expression.ListValue;
import dev.pulsecache.workload.expression.Value;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import javax.sql.DataSource;

/**
 * The rows of a workload in PostgreSQL. A get is one query, and a put is one transaction. JDBC
 * blocks, so each runs when its future is joined, after the calls of a parallel step are sent.
 */
record PostgresRowStore(List<PostgresTable> tables, SqlRunner runner) implements RowStore {
  /** Lends connections. */
  interface SqlRunner {
    <T> T runQuery(ReadContext context, SqlFunction<T> query) throws SQLException;

    <T> T runTransaction(WriteContext context, SqlFunction<T> transaction) throws SQLException;
  }

  /** Uses the integration. The text of a record would show the tracker, and prevent caching. */
  static final class TrackedRunner implements SqlRunner {
    private final PostgresTracker tracker;

    TrackedRunner(PostgresTracker tracker) {
      this.tracker = tracker;
    }

    @Override
    public <T> T runQuery(ReadContext context, SqlFunction<T> query) throws SQLException {
      return tracker.runQuery(context, query);
    }

    @Override
    public <T> T runTransaction(WriteContext context, SqlFunction<T> transaction)
        throws SQLException {
      return tracker.runTransaction(context, transaction);
    }
  }

  /** The baseline, which sends only the application's statements. */
  record PlainRunner(DataSource pool) implements SqlRunner {
    @Override
    public <T> T runQuery(ReadContext context, SqlFunction<T> query) throws SQLException {
      try (Connection connection = pool.getConnection()) {
        return query.apply(connection);
      }
    }

    /** The pool rolls back a transaction that is open when its connection returns. */
    @Override
    public <T> T runTransaction(WriteContext context, SqlFunction<T> transaction)
        throws SQLException {
      context.markUncacheable();
      try (Connection connection = pool.getConnection()) {
        connection.setAutoCommit(false);
        T result = transaction.apply(connection);
        connection.commit();
        return result;
      }
    }
  }

  @Override
  public CallFuture<Value> startGet(ReadContext context, TableSpec spec, ListValue key) {
    PostgresTable table = tables.get(spec.index());
    return () -> {
      try {
        return runner.runQuery(context, connection -> table.selectValue(connection, key));
      } catch (SQLException e) {
        throw new IllegalStateException("the get of " + spec.name() + key + " failed", e);
      }
    };
  }

  @Override
  public CallFuture<PutFunction.Change> startPut(
      WriteContext context,
      PutFunction<?, ?, ?> put,
      ListValue key,
      PutFunction.Argument argument) {
    TableSpec spec = put.getTableSpec();
    PostgresTable table = tables.get(spec.index());
    return () -> {
      try {
        return runner.runTransaction(
            context,
            connection -> table.updateRow(connection, key, old -> put.computeValue(argument, old)));
      } catch (SQLException e) {
        throw new IllegalStateException("the put of " + spec.name() + key + " failed", e);
      }
    };
  }
}
