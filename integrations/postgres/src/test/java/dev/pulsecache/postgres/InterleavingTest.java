package dev.pulsecache.postgres;

import static dev.pulsecache.store.StoreCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.postgres.jdbc.Connections;
import dev.pulsecache.postgres.jdbc.JdbcProxy;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Commits a change before and after each statement with which the tracker runs a query. */
final class InterleavingTest extends TrackerTestBase {
  private static final String VIEW_SQL =
      "CREATE OR REPLACE VIEW offers AS SELECT p.id, cents FROM products p JOIN prices c ON c.id = price_id";
  private static final String QUERY_SQL = "SELECT cents FROM offers WHERE id = ?";

  /** Each change makes the query read other keys, and undoes itself when it runs again. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE products SET price_id = 3 - price_id",
        "ALTER TABLE prices RENAME TO swap; ALTER TABLE spare RENAME TO prices; ALTER TABLE swap RENAME TO spare;"
            + VIEW_SQL
      })
  void resultDependsOnTheRowsThatItFinallyRead(String change) throws SQLException {
    commitSql(
        """
        CREATE TABLE spare (LIKE prices INCLUDING ALL);
        CREATE TABLE products (id int PRIMARY KEY, price_id int);
        INSERT INTO spare TABLE prices;
        INSERT INTO products VALUES (1, 1);
        SELECT pulse.track_table('spare'), pulse.track_table('products');
        """
            + VIEW_SQL);
    var remainingStepCount = new AtomicInteger();
    Runnable step =
        () -> {
          if (remainingStepCount.getAndDecrement() == 0) {
            commitSql(change);
            waitUntil(() -> listBlocks().isEmpty());
          }
        };
    Connection interleaved = observeStatements(Connection.class, connection, step);
    int script = addScript(context -> readOffer(tracker.wrapConnection(interleaved, context)));
    int stepIndex = 0;
    for (boolean hasInterleaved = true; hasInterleaved; stepIndex++) {
      remainingStepCount.set(-1);
      cluster.callUntilCached(READER, SCRIPT, script);
      cluster.getInstance(READER).clearCache(_ -> true).join();
      remainingStepCount.set(stepIndex);
      cluster.call(READER, SCRIPT, script);
      hasInterleaved = remainingStepCount.getAndSet(-1) < 0;

      commitSql("UPDATE prices SET cents = cents + 1 WHERE id = (SELECT price_id FROM products)");
      assertThat(cluster.call(READER, SCRIPT, script))
          .as("step %d", stepIndex)
          .isEqualTo(readOffer(connection));
    }
    assertThat(stepIndex).isGreaterThan(3);
  }

  @ParameterizedTest
  @CsvSource({"id = ?, int:1", "'id IN (?, 3)', long:1", "category = ?, string:fruit"})
  void queryByKeyNeedsNoFurtherStatement(String condition, String parameter) {
    var stepCount = new AtomicInteger();
    Connection observed =
        observeStatements(Connection.class, connection, stepCount::incrementAndGet);
    String sql = "SELECT cents FROM prices WHERE " + condition;
    int script =
        addScript(
            context ->
                TestSql.queryRows(
                    tracker.wrapConnection(observed, context), sql, List.of(parameter)));

    // The application's statement and its substitute are each prepared and closed.
    waitUntil(
        () -> {
          commitSql("UPDATE prices SET cents = cents + 1");
          waitUntil(() -> listBlocks().isEmpty());
          stepCount.set(0);
          cluster.call(READER, SCRIPT, script);
          return stepCount.get() == 4 && cluster.isCached(READER, SCRIPT, script);
        });
  }

  /** Only the query for the joined keys casts 'none', because it omits the second condition. */
  @ParameterizedTest
  @CsvSource({"false, 0", "true, 1min"})
  void failedKeyQueryLeavesTransactionIntact(boolean isOpen, String expectedTimeout) {
    commitSql(
        """
        CREATE TABLE links (id int PRIMARY KEY, target text, is_numeric boolean);
        INSERT INTO links VALUES (1, '1', true), (2, 'none', false);
        SELECT pulse.track_table('links')
        """);
    String sql =
        "SELECT count(*) FROM links l JOIN prices p ON p.id = target::int WHERE l.id = ? AND is_numeric";
    int script =
        addScript(
            context -> {
              try (Connection session = tracker.wrapConnection(server.openConnection(), context)) {
                session.setAutoCommit(false);
                TestSql.queryRows(session, sql, List.of("int:1"));
                session.commit();
                if (isOpen) {
                  Connections.executeSql(session, "SET LOCAL lock_timeout = '1min'");
                }
                return TestSql.queryRows(session, sql, List.of("int:2"))
                    + " "
                    + Connections.queryText(session, "SHOW lock_timeout");
              }
            });

    assertThat(cluster.call(READER, SCRIPT, script)).isEqualTo("0 " + expectedTimeout);
    assertThat(cluster.isCached(READER, SCRIPT, script)).isFalse();
  }

  /** Runs {@code step} when a statement has been prepared, and when one has been closed. */
  private static <T> T observeStatements(Class<T> type, T target, Runnable step) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          Object result = JdbcProxy.invokeMethod(target, method, arguments);
          if (result instanceof PreparedStatement || method.getName().equals("close")) {
            step.run();
          }
          return result instanceof PreparedStatement statement
              ? observeStatements(PreparedStatement.class, statement, step)
              : result;
        };
    return type.cast(
        Proxy.newProxyInstance(
            InterleavingTest.class.getClassLoader(), new Class<?>[] {type}, handler));
  }

  private static String readOffer(Connection session) throws SQLException {
    return TestSql.queryRows(session, QUERY_SQL, List.of("int:1"));
  }
}
