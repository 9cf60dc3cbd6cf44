package dev.pulsecache.postgres;

import static dev.pulsecache.postgres.TestSql.executeSql;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.postgres.jdbc.Connections;
import dev.pulsecache.store.StoreCluster;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries that select rows by all columns of a primary or unique key. */
final class CompositeKeyTest extends TrackerTestBase {
  private static final String SELECT_LEVEL = "SELECT level FROM stock WHERE shop = ? AND item = ?";

  /** Each changed row shares a value with the row of shop 1 and item 2, or has them swapped. */
  private static final String UNRELATED_WRITE =
      "UPDATE stock SET level = level + 1 WHERE (shop, item) IN ((1, 1), (2, 2), (2, 1))";

  @BeforeEach
  void createStock() throws SQLException {
    executeSql(
        connection,
        """
        CREATE TABLE stock (shop int, item bigint, day date, level int, PRIMARY KEY (shop, item), UNIQUE (day, shop));
        INSERT INTO stock VALUES (1, 1, NULL, 11), (1, 2, '2020-01-01', 2), (2, 1, NULL, 21), (2, 2, '2020-01-01', 22);
        SELECT pulse.track_table('stock')
        """);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          SELECT level FROM stock WHERE shop = 1 AND item = ?                 | long:2           | 2    | UPDATE stock SET level = 5 | 5
          SELECT level FROM stock WHERE item = ?::int AND shop = 1            | string:02        | 2    | DELETE FROM stock WHERE level = 2 | none
          SELECT level FROM stock WHERE shop = 1 AND item = ?                 | int:2            | 2    | UPDATE stock SET shop = 3 WHERE level = 2 | none
          SELECT level FROM stock WHERE shop = 1 AND item = ?                 | int:3            | none | UPDATE stock SET item = 3 WHERE level = 2 | 2
          SELECT level FROM stock WHERE shop IN (3, 1) AND item = ANY (?)     | longs:4 3        | none | INSERT INTO stock VALUES (1, 4, NULL, 5) | 5
          SELECT level FROM stock WHERE shop = 1 AND day = ?                  | other:2020-01-01 | 2    | UPDATE stock SET day = NULL | none
          SELECT level FROM stock WHERE shop = 1 AND item = ?                 | long:2           | 2    | TRUNCATE stock | none
          SELECT cents FROM stock JOIN prices ON id = level WHERE shop = 1 AND item = ? | long:2 | 200  | UPDATE prices SET cents = 5 | 5
          SELECT cents FROM stock JOIN prices ON id = level WHERE shop = 1 AND item = ? | long:2 | 200  | UPDATE stock SET level = 1 WHERE level = 2 | 100
          """)
  void dependsOnlyOnTheSelectedRows(
      String sql, String parameter, String before, String write, String after) {
    var query = new Query(sql, parameter);
    assertStaysCached(query, UNRELATED_WRITE);
    assertFresh(query, before, write, after);
  }

  /** Between its two key queries, the shop grows beyond the limit of values, by ungranted rows. */
  @Test
  void joinOfTwoLevelsKeepsItsDependencyWhileOtherRowsAreInserted() throws SQLException {
    commitSql(
        """
        CREATE TABLE products (id int PRIMARY KEY, price_id int); SELECT pulse.track_table('products');
        INSERT INTO products VALUES (1, 1), (2, 2);
        INSERT INTO stock SELECT 3, item, NULL, 1 + item / 1090 FROM generate_series(101, 1090) AS item;
        ALTER TABLE stock DROP day
        """);
    String sql =
        "SELECT cents FROM stock JOIN products ON products.id = level JOIN prices ON prices.id = price_id WHERE shop = ? AND item = 1090";
    String indexOrderSql = "SET enable_seqscan = off; SET enable_bitmapscan = off";
    cacheQuery(new Query(sql, "int:1").withSetup(indexOrderSql));
    Query query = new Query(sql, "int:3").withSetup(indexOrderSql);

    executeSql(connection, "BEGIN; LOCK products");
    var miss = cluster.invoke(READER, QUERY, query, StoreCluster.TIMEOUT);
    StoreCluster.waitUntil(
        () ->
            Connections.queryBoolean(
                connection,
                "EXISTS (SELECT FROM pg_locks WHERE NOT granted AND relation = 'products'::regclass)"));
    commitSql("INSERT INTO stock SELECT 3, item, 1 FROM generate_series(1, 20) AS item");
    executeSql(connection, "ROLLBACK");
    miss.join();

    assertFresh(query, "200", "UPDATE prices SET cents = 5 WHERE id = 2", "5");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 1200})
  void joinDependsOnEveryRowThatThePartsSelect(int itemCount) {
    commitSql("INSERT INTO stock VALUES (3, %d, NULL, 1)".formatted(itemCount));
    var query =
        new Query(
            "SELECT cents FROM stock JOIN prices ON id = level WHERE shop = 3 AND item = ANY (?)",
            formatRange(itemCount));
    assertFresh(query, "100", "UPDATE prices SET cents = 5 WHERE id = 1", "5");
  }

  /** None restricts both columns of one occurrence. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT count(*) FROM stock WHERE shop = 1                                       | 2 | 3
          SELECT count(*) FROM stock WHERE shop = 1 OR item = 2                           | 3 | 4
          SELECT count(*) FROM stock WHERE shop = 1 AND (item = 2 OR level = 0)           | 1 | 2
          SELECT count(*) FROM stock a, stock b WHERE a.shop = 1 AND b.item = 2           | 4 | 6
          SELECT count(*) FROM stock LEFT JOIN prices ON item = 2 AND id = 1 WHERE shop = 1 | 2 | 3
          """)
  void dependsOnMoreRows(String sql, String before, String after) {
    assertFresh(new Query(sql), before, "INSERT INTO stock VALUES (1, 9, NULL, 0)", after);
  }

  @ParameterizedTest
  @ValueSource(ints = {40, 1200})
  void dependsOnOneColumnIfTheValuesHaveTooManyCombinations(int itemCount) {
    var query =
        new Query(
            "SELECT count(*) FROM stock WHERE shop = ANY (?) AND item = ANY (?)",
            formatRange(40),
            formatRange(itemCount));
    assertFresh(query, "4", "INSERT INTO stock VALUES (40, " + itemCount + ")", "5");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE stock DROP CONSTRAINT stock_pkey",
        "ALTER TABLE stock DROP CONSTRAINT stock_pkey, ADD PRIMARY KEY (shop, item, level)",
        "ALTER TABLE stock ALTER item TYPE numeric",
        "ALTER TABLE stock RENAME shop TO swap; ALTER TABLE stock RENAME item TO shop; ALTER TABLE stock RENAME swap TO item",
        "ALTER TABLE stock DROP day"
      })
  void followsMigration(String migration) {
    var query = new Query(SELECT_LEVEL, "int:2", "int:2");
    cacheQuery(query);
    commitSql(migration);
    assertFresh(query, "22", "UPDATE stock SET level = 5 WHERE level = 22", "5");
  }

  /** The result is cached between the two migrations. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ALTER TABLE stock DROP CONSTRAINT stock_pkey   | ALTER TABLE stock ADD PRIMARY KEY (item, shop)
          ALTER TABLE stock ADD UNIQUE (item, shop)      | ALTER TABLE stock DROP CONSTRAINT stock_pkey
          ALTER TABLE stock RENAME day TO "a;1,2"        | ALTER TABLE stock DROP "a;1,2"
          ALTER TABLE stock ADD UNIQUE (shop, item)      | ALTER INDEX stock_pkey RENAME TO stock_key
          """)
  void followsChangeOfConstraints(String firstMigration, String secondMigration) {
    var query = new Query(SELECT_LEVEL, "int:2", "int:2");
    commitSql(firstMigration);
    assertFresh(query, "22", "UPDATE stock SET level = 4 WHERE level = 22", "4");
    cacheQuery(query);
    commitSql(secondMigration + "; UPDATE stock SET level = 5 WHERE level = 4");
    assertStaysCached(query, UNRELATED_WRITE.replace("(2, 2)", "(1, 2)"));
    assertFresh(query, "5", "UPDATE stock SET level = 6 WHERE level = 5", "6");
  }

  @ParameterizedTest
  @ValueSource(strings = {"sales", "first_sales"})
  void followsRowBetweenPartitions(String table) throws SQLException {
    executeSql(
        connection,
        """
        CREATE TABLE sales (shop int, item int, total int, PRIMARY KEY (shop, item)) PARTITION BY LIST (shop);
        CREATE TABLE first_sales (total int, item int NOT NULL, shop int NOT NULL);
        ALTER TABLE sales ATTACH PARTITION first_sales FOR VALUES IN (1);
        CREATE TABLE other_sales PARTITION OF sales DEFAULT;
        INSERT INTO sales VALUES (1, 1, 11), (2, 2, 22);
        SELECT pulse.track_table('sales')
        """);
    var query = new Query("SELECT total FROM " + table + " WHERE shop = 1 AND item = 2");
    assertStaysCached(query, "UPDATE sales SET total = total");
    assertFresh(query, "none", "UPDATE sales SET shop = 1 WHERE item = 2", "22");
    assertFresh(query, "22", "UPDATE sales SET shop = 2 WHERE item = 2", "none");
    assertFresh(query, "none", "UPDATE first_sales SET item = 2", "11");
    assertFresh(query, "11", "TRUNCATE first_sales", "none");
  }

  @Test
  void answersLikeTheDatabaseAfterRandomWrites() throws SQLException {
    var random = new Random(1);
    List<Query> queries =
        IntStream.range(0, 9)
            .mapToObj(index -> new Query(SELECT_LEVEL, "int:" + index / 3, "long:" + index % 3))
            .toList();
    for (int step = 0; step < 20; step++) {
      queries.forEach(TrackerTestBase::cacheQuery);
      String source = "(%d, %d)".formatted(random.nextInt(3), random.nextInt(3));
      String target = "(%d, %d)".formatted(random.nextInt(3), random.nextInt(3));
      commitSql(
          """
          DELETE FROM stock WHERE (shop, item) = %2$s;
          UPDATE stock SET (shop, item) = %2$s, day = NULL WHERE (shop, item) = %1$s;
          INSERT INTO stock (shop, item, level) SELECT *, %3$d FROM (VALUES %2$s) AS target ON CONFLICT DO NOTHING
          """
              .formatted(source, target, 100 + step));
      for (Query query : queries) {
        assertThat(runQuery(query))
            .as("step %d, %s", step, query)
            .isEqualTo(TestSql.queryRows(connection, query.sql(), query.parameters()));
      }
    }
  }

  private static String formatRange(int count) {
    return IntStream.rangeClosed(1, count)
        .mapToObj(String::valueOf)
        .collect(Collectors.joining(" ", "longs:", ""));
  }
}
