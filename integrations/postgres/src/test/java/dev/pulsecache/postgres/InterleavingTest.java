package dev.pulsecache.postgres;

import static dev.pulsecache.store.StoreCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commits a change between each two statements with which the tracker runs a query. */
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
    var remainingStatementCount = new AtomicInteger();
    Connection interleaved =
        createConnection(
            method -> {
              if (method.getName().endsWith("Statement")
                  && remainingStatementCount.getAndDecrement() == 0) {
                commitSql(change);
                waitUntil(() -> listBlocks().isEmpty());
              }
              return connection;
            });
    int script = addScript(context -> readOffer(tracker.wrapConnection(interleaved, context)));
    int statementIndex = 0;
    for (boolean hasInterleaved = true; hasInterleaved; statementIndex++) {
      remainingStatementCount.set(-1);
      cluster.callUntilCached(READER, SCRIPT, script);
      cluster.getInstance(READER).clearCache(_ -> true).join();
      remainingStatementCount.set(statementIndex);
      cluster.call(READER, SCRIPT, script);
      hasInterleaved = remainingStatementCount.getAndSet(-1) < 0;

      commitSql("UPDATE prices SET cents = cents + 1 WHERE id = (SELECT price_id FROM products)");
      assertThat(cluster.call(READER, SCRIPT, script))
          .as("statement %d", statementIndex)
          .isEqualTo(readOffer(connection));
    }
    assertThat(statementIndex).isGreaterThan(3);
  }

  private static String readOffer(Connection session) throws SQLException {
    return TestSql.queryRows(session, QUERY_SQL, List.of("int:1"));
  }
}
