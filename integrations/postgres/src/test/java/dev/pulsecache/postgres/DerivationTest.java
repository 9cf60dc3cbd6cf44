package dev.pulsecache.postgres;

import static dev.pulsecache.postgres.TestSql.executeSql;
import static dev.pulsecache.store.StoreCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.postgres.analysis.KeyHash;
import dev.pulsecache.postgres.jdbc.Connections;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.runtime.diagnostics.CallExplanation;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which dependencies a query gets without a declaration, and which queries are not cached. */
final class DerivationTest extends TrackerTestBase {
  private static final String UNRELATED_WRITES =
      """
      UPDATE prices SET cents = cents + 1 WHERE id = 2;
      UPDATE products SET name = name || 'x' WHERE id = 12;
      UPDATE brands SET name = name || 'x' WHERE id = 22
      """;

  /** Product 13 refers to a brand that does not exist yet. */
  @BeforeEach
  void createTables() throws SQLException {
    executeSql(
        connection,
        """
        CREATE TABLE brands (id bigint PRIMARY KEY, name varchar(50));
        CREATE TABLE products (id bigint PRIMARY KEY, brand_id int, price_id int REFERENCES prices, name text);
        INSERT INTO brands VALUES (21, 'acme'), (22, 'other');
        INSERT INTO products VALUES (11, 21, 1, 'apple'), (12, 22, 2, 'milk'), (13, 23, NULL, 'salt');
        CREATE VIEW offers AS SELECT p.id, b.name FROM products p JOIN brands b ON b.id = p.brand_id;
        SELECT pulse.track_table('brands'), pulse.track_table('products')
        """);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          SELECT name FROM products WHERE id = ?                                                    | long:11    | apple    | UPDATE products SET name = 'z' | z
          SELECT name FROM products WHERE ? = id;                                                   | int:11     | apple    | UPDATE products SET name = 'z' | z
          SELECT name FROM products WHERE id = ?::bigint -- comment                                 | string:11  | apple    | UPDATE products SET name = 'z' | z
          SELECT name FROM products WHERE id IN (?, 14)                                             | long:15    | none     | INSERT INTO products VALUES (14) | null
          SELECT name FROM products WHERE id = ANY (?)                                              | longs:11 9 | apple    | UPDATE products SET id = 8 WHERE id = 11 | none
          SELECT name FROM products WHERE id = ? OR (id = 13 AND name = 'z')                        | int:15     | none     | UPDATE products SET name = 'z' WHERE id = 13 | z
          SELECT cents FROM prices WHERE category IN (?, 'a') AND cents > 0                         | string:fruit | 100    | UPDATE prices SET cents = 5 WHERE id = 1 | 5
          SELECT b1_0.name FROM products p1_0 LEFT JOIN brands b1_0 ON b1_0.id=p1_0.brand_id WHERE p1_0.id=? | long:11 | acme | UPDATE brands SET name = 'z' WHERE id = 21 | z
          SELECT b.name FROM products p JOIN brands b ON b.id = p.brand_id WHERE p.id = ?           | long:13    | none     | INSERT INTO brands VALUES (23, 'new') | new
          SELECT b.name FROM products p, brands b WHERE b.id = p.brand_id AND p.id = ?              | long:11    | acme     | UPDATE products SET brand_id = 9 WHERE id = 11 | none
          SELECT count(p.id) FROM prices c LEFT JOIN products p ON c.id = p.price_id WHERE c.id = ? | int:1      | 1        | UPDATE products SET price_id = 1 WHERE id = 13 | 2
          SELECT b.name FROM prices c JOIN products p ON p.price_id = c.id JOIN brands b ON b.id = p.brand_id WHERE category = ? | string:fruit | acme | UPDATE brands SET name = 'z' WHERE id = 21 | z
          SELECT (SELECT name FROM brands WHERE id = brand_id) FROM products WHERE id = ?           | long:11    | acme     | DELETE FROM brands WHERE id = 21 | null
          SELECT name FROM offers WHERE id = ?                                                      | long:11    | acme     | UPDATE brands SET name = 'z' WHERE id = 21 | z
          """)
  void narrowsToRows(String sql, String parameter, String before, String write, String after) {
    var query = new Query(sql, parameter);
    assertStaysCached(query, UNRELATED_WRITES);
    assertFresh(query, before, write, after);
  }

  /** Each has an equality that does not restrict the rows on which its result depends. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          SELECT count(*) FROM prices WHERE id = 1 OR cents > 500                            | 1 | 2
          SELECT count(*) FROM prices WHERE NOT id = 1                                       | 1 | 2
          SELECT count(*) FROM prices WHERE id = ALL ('{}')                                  | 2 | 3
          SELECT count(*) FROM prices WHERE id <> ALL (ARRAY[1])                             | 1 | 2
          SELECT count(*) FROM prices WHERE (id = 1) IS NOT NULL                             | 2 | 3
          SELECT count(*) FROM prices c LEFT JOIN brands ON c.id = 1 AND brands.id = 21      | 2 | 3
          SELECT count(*) FROM prices c FULL JOIN (SELECT 1 AS n) s ON c.id = n AND c.id = 1 | 2 | 3
          SELECT (SELECT count(*) FROM prices) FROM prices WHERE id = 1                      | 2 | 3
          SELECT count(*) FROM prices c WHERE NOT EXISTS (SELECT WHERE c.id = 1)             | 1 | 2
          SELECT n FROM (SELECT id, count(*) OVER () AS n FROM prices) s WHERE id = 1        | 2 | 3
          SELECT count(*) FROM (SELECT id FROM prices ORDER BY id DESC LIMIT 1) s WHERE id = 2 | 1 | 0
          WITH s AS (TABLE prices) SELECT count(*) FROM s, s AS t WHERE s.id = 1             | 2 | 3
          SELECT count(*) FROM prices WHERE id = 3.0                                         | 0 | 1
          """)
  void dependsOnWholeTable(String sql, String before, String after) {
    assertFresh(new Query(sql), before, "INSERT INTO prices VALUES (3, 'new', 999)", after);
  }

  @Test
  void narrowsListOfHundredKeys() {
    commitSql("INSERT INTO products SELECT id, 21 FROM generate_series(100, 199) AS id");
    var query =
        new Query(
            "SELECT count(b.name) FROM products p JOIN brands b ON b.id = p.brand_id WHERE p.id IN (?"
                + ",?".repeat(99)
                + ")",
            IntStream.range(100, 200).mapToObj(id -> "long:" + id).toArray(String[]::new));
    assertStaysCached(query, UNRELATED_WRITES);
    assertFresh(query, "100", "DELETE FROM products WHERE id = 199", "99");
  }

  @Test
  void joinWithTooManyValuesDependsOnWholeTable() {
    commitSql("INSERT INTO products SELECT id, id, 1 FROM generate_series(100, 2000) AS id");
    var query =
        new Query(
            "SELECT count(*) FROM products p JOIN brands b ON b.id = p.brand_id WHERE price_id = 1");
    assertFresh(query, "1", "INSERT INTO brands VALUES (2000)", "2");
  }

  @Test
  void followsPolicyAndPrivilegesOfTheRole() {
    commitSql(
        """
        CREATE ROLE shopper;
        GRANT USAGE ON SCHEMA public TO shopper;
        GRANT SELECT ON prices, brands, offers TO shopper;
        ALTER TABLE prices ENABLE ROW LEVEL SECURITY;
        CREATE POLICY visible ON prices USING (EXISTS (SELECT FROM brands WHERE name = 'acme'))
        """);
    assertThat(cacheQuery(createPriceQuery(1).withSetup(TRUST_ROLE_CHANGES))).isEqualTo("100");
    assertFresh(
        createPriceQuery(1).withSetup(TRUST_ROLE_CHANGES + "SET ROLE shopper"),
        "100",
        "UPDATE brands SET name = 'z'",
        "none");
    Query throughView =
        new Query("SELECT name FROM offers WHERE id = 11")
            .withSetup(TRUST_ROLE_CHANGES + "SET ROLE shopper");
    assertFresh(throughView, "z", "UPDATE brands SET name = 'y' WHERE id = 21", "y");

    // By default, row security prevents caching, but only for its own table.
    assertFresh(
        throughView.withSetup("SET ROLE shopper"),
        "y",
        "UPDATE brands SET name = 'acme' WHERE id = 21",
        "acme");
    Query withDefaults = createPriceQuery(1).withSetup("SET ROLE shopper");
    assertUncacheable(createPriceQuery(1), "100", UnsavedReason.UNTRACKED_TABLE);
    assertUncacheable(withDefaults, "100", UnsavedReason.UNTRACKED_TABLE);
    commitSql("UPDATE brands SET name = 'z'");
    assertThat(runQuery(withDefaults)).isEqualTo("none");
  }

  @Test
  void noticesChangeOfRoleMembership() throws SQLException {
    commitSql(
        """
        CREATE ROLE staff; CREATE ROLE clerk IN ROLE staff;
        GRANT USAGE ON SCHEMA public TO clerk; GRANT SELECT ON prices TO clerk;
        ALTER TABLE prices ENABLE ROW LEVEL SECURITY;
        CREATE POLICY visible ON prices TO staff USING (true)
        """);
    Query query = createPriceQuery(1).withSetup(TRUST_POLICY_ROLE_CHANGES + "SET ROLE clerk");
    assertThat(cacheQuery(query)).isEqualTo("100");
    Query withDefaults = query.withSetup("SET ROLE clerk");
    assertUncacheable(withDefaults, "100", UnsavedReason.UNTRACKED_TABLE);
    executeSql(connection, "REVOKE staff FROM clerk");
    assertThat(runQuery(withDefaults)).isEqualTo("none");
    waitUntil(() -> runQuery(query).equals("none"));
  }

  @Test
  void followsSearchPath() {
    commitSql(
        "CREATE SCHEMA IF NOT EXISTS tenant; CREATE TABLE tenant.prices AS SELECT 1 AS id, 7 AS cents");
    Query query = createPriceQuery(1).withSetup("SET search_path = tenant");
    cacheQuery(createPriceQuery(1).withSetup("SET search_path = public"));
    assertUncacheable(query, "7", UnsavedReason.UNTRACKED_TABLE);
    commitSql("SELECT pulse.track_table('tenant.prices', '{id}')");
    assertFresh(
        query,
        "7",
        "DROP TABLE tenant.prices; CREATE VIEW tenant.prices AS TABLE public.prices",
        "100");
    commitSql("DROP SCHEMA tenant CASCADE");
  }

  @ParameterizedTest
  @CsvSource({
    "timestamp, offset:2030-01-01T12:00+02:00, 2030-01-01 19:00",
    "timestamp, local:2030-01-01T12:00, 2030-01-01 12:00",
    "timestamp, timestamp:2030-01-01 12:00:00.000001, 2030-01-01 12:00:00.000001",
    "timestamptz, local:2030-01-01T12:00, 2030-01-01 03:00+00",
    "timestamptz, other:2030-01-01 12:00, 2030-01-01 03:00+00",
    "date, other:02/01/2030, 2030-01-02",
    "numeric, double:0.1, 0.10000000000000000001",
    "real, double:0.5, 0.5",
    "smallint, long:-7, -7",
    "char(5), 'string:ab  ', ab"
  })
  void resolvesValueAsTheQueryDoes(String type, String parameter, String written) {
    commitSql(
        "CREATE TABLE typed (key %s PRIMARY KEY); SELECT pulse.track_table('typed')"
            .formatted(type));
    Query query =
        new Query("SELECT count(*) FROM typed WHERE key = ?", parameter)
            .withSetup("SET TimeZone = 'Asia/Tokyo'; SET DateStyle = 'ISO, DMY'");
    assertFresh(query, "0", "INSERT INTO typed VALUES ('" + written + "')", "1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          UNTRACKED_TABLE     | SELECT count(*) FROM prices, plain
          UNTRACKED_TABLE     | SELECT count(*) FROM snapshot
          UNTRACKED_TABLE     | SELECT 0 FROM pg_class LIMIT 1
          UNTRACKED_FUNCTION  | SELECT count_rows()
          UNTRACKED_FUNCTION  | SELECT count(*) FROM prices WHERE id ### 1
          UNTRACKED_FUNCTION  | SELECT count(*) FROM recent
          UNTRACKED_FUNCTION  | SELECT 0 FROM prices LIMIT 1 + random() * 0
          UNTRACKED_FUNCTION  | SELECT 0 WHERE current_date IS NOT NULL
          UNTRACKED_FUNCTION  | SELECT 0 WHERE current_setting('app.tenant', true) IS NULL
          UNTRACKED_FUNCTION  | SELECT 0 WHERE timestamp 'now' IS NOT NULL
          UNTRACKED_FUNCTION  | SELECT 0 WHERE date '2000-01-01' < 'Today'
          UNTRACKED_FUNCTION  | SELECT count(category::date) FROM prices WHERE id = 9
          UNTRACKED_STATEMENT | SELECT 0 FROM prices WHERE id = 1 FOR UPDATE
          UNTRACKED_STATEMENT | SELECT count(*) FROM prices TABLESAMPLE SYSTEM (0)
          UNTRACKED_STATEMENT | SELECT count(*) FROM prices WHERE ctid = '(9,9)'
          UNTRACKED_STATEMENT | WITH gone AS (DELETE FROM plain RETURNING 1) SELECT count(*) FROM gone
          """)
  void doesNotCacheUntrackedInput(UnsavedReason reason, String sql) {
    commitSql(
        """
        CREATE TABLE plain (id int);
        CREATE MATERIALIZED VIEW snapshot AS TABLE plain;
        CREATE FUNCTION count_rows() RETURNS bigint IMMUTABLE LANGUAGE sql AS 'SELECT count(*) FROM plain';
        CREATE FUNCTION is_listed(int, int) RETURNS boolean IMMUTABLE LANGUAGE sql AS 'SELECT count_rows() > 0';
        CREATE OPERATOR ### (LEFTARG = int, RIGHTARG = int, FUNCTION = is_listed);
        CREATE VIEW recent AS SELECT FROM prices WHERE now() IS NULL
        """);
    assertUncacheable(new Query(sql), "0", reason);
    assertUncacheable(new Query(sql).withSetup("BEGIN"), "0", reason);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT CASE id WHEN 1 THEN 'now' ELSE coalesce(nullif(category, ''), 'a') END FROM prices ORDER BY 1",
        "SELECT json_agg(p ORDER BY id), to_char(max(cents), '999'), greatest(1, min(id)) FROM prices p",
        "SELECT rank() OVER (ORDER BY id RANGE 1 PRECEDING), (id, cents) < (2, 2), ROW(id) FROM prices",
        "SELECT grouping(id), (ARRAY[id])[1], 'a' COLLATE \"C\" AS \"{:a b\" FROM prices GROUP BY ROLLUP (id) ORDER BY id",
        "WITH RECURSIVE s(n) AS (VALUES (1), (2) UNION SELECT id FROM prices, s WHERE id > n) TABLE s ORDER BY 1",
        "SELECT n, '{\"a\":1}'::jsonb ? 'a', $x$;'$x$, E'\\';' /* ; /* ' */ */ FROM generate_series(1, 2) AS n",
        "SELECT id, id, id IS DISTINCT FROM 1 FROM prices ORDER BY cents DESC OFFSET 0 ROWS FETCH FIRST 2 ROWS ONLY",
        "SELECT id = 1, count(*) FROM prices GROUP BY id = 1 ORDER BY 1"
      })
  void cachesOrdinarySql(String sql) throws SQLException {
    assertThat(cacheQuery(new Query(sql))).isEqualTo(TestSql.queryRows(connection, sql, List.of()));
  }

  @ParameterizedTest
  @CsvSource({
    "name, string:APPLE, ?",
    "char(9), other:APPLE, ?",
    "text, other:APPLE, ?::name COLLATE ignore_case"
  })
  void doesNotNarrowTypeWhoseHashIgnoresTheCollation(
      String type, String parameter, String operand) {
    commitSql(
        """
        CREATE COLLATION ignore_case (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
        CREATE TABLE typed (key %s COLLATE ignore_case PRIMARY KEY);
        SELECT pulse.track_table('typed')
        """
            .formatted(type));

    assertFresh(
        new Query("SELECT count(*) FROM typed WHERE key = " + operand, parameter),
        "0",
        "INSERT INTO typed VALUES ('apple')",
        "1");
  }

  @Test
  void findsRelativeTimeThatTheDriverInlines() {
    String url = server.getUrl() + "&preferQueryMode=simple";
    String sql = "SELECT cents FROM prices WHERE id = 1 AND date '2000-01-01' < ?";

    assertThat(cacheQuery(new Query(sql, "other:2001-01-01").withSession(url, "")))
        .isEqualTo("100");
    assertUncacheable(
        new Query(sql, "other:now").withSession(url, ""), "100", UnsavedReason.UNTRACKED_FUNCTION);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          UNTRACKED_FUNCTION  | mood      | to_json(value)
          UNTRACKED_FUNCTION  | mood[]    | to_jsonb(typed)
          UNTRACKED_TABLE     | plain     | value
          UNTRACKED_TABLE     | wrapper[] | typed
          UNTRACKED_TABLE     | int       | to_json(ROW(value)::plain)
          UNTRACKED_STATEMENT | regclass  | typed::text
          """)
  void doesNotCacheTypeWithUntrackedPart(UnsavedReason reason, String type, String expression) {
    commitSql(
        """
        CREATE TABLE plain (id int);
        CREATE DOMAIN wrapper AS plain;
        CREATE TYPE mood AS ENUM ('sad');
        CREATE FUNCTION translate_mood(mood) RETURNS json LANGUAGE sql AS 'SELECT json_agg(id) FROM plain';
        CREATE CAST (mood AS json) WITH FUNCTION translate_mood;
        CREATE TABLE typed (id int, value %s, feeling mood);
        SELECT pulse.track_table('typed')
        """
            .formatted(type));

    assertThat(cacheQuery(new Query("SELECT id, feeling FROM typed"))).isEqualTo("none");
    assertUncacheable(new Query("SELECT " + expression + " FROM typed"), "none", reason);
  }

  @Test
  void hashesKeysAsTheServerDoes() throws SQLException {
    var random = new Random(0);
    for (int length = 0; length < 64; length++) {
      long seed = length == 1 ? 0 : random.nextLong();
      long number = random.nextLong() >> length;
      var uuid = new UUID(random.nextLong(), random.nextLong());
      String text =
          new String(random.ints(length, 1, length % 2 == 0 ? 0x80 : 0x900).toArray(), 0, length);
      Map<Object, Long> hashesByValue =
          Map.of(
              number,
              KeyHash.hashInteger(number, seed),
              uuid,
              KeyHash.hashUuid(uuid, seed),
              text,
              KeyHash.hashText(text, seed));
      for (Map.Entry<Object, Long> entry : hashesByValue.entrySet()) {
        assertThat(
                Connections.queryText(
                    connection, "SELECT hash_array_extended(ARRAY[?], ?)", entry.getKey(), seed))
            .as("%s", entry.getKey())
            .isEqualTo(entry.getValue().toString());
      }
    }
  }

  @Test
  void analysisCompilesNoQuery() throws SQLException {
    executeSql(connection, "BEGIN; SET jit = on; SELECT pulse.begin_analysis()");

    assertThat(executeSql(connection, "SHOW jit")).isEqualTo("off");
  }

  @Test
  void derivesDependenciesOfAnotherProcess() {
    int script =
        addScript(
            context -> {
              tracker.declareExternalStatement(
                  context, "SELECT name FROM offers WHERE id = $1", List.of("11"));
              tracker.declareExternalDependencies(
                  context, List.of(new Dependency("prices", "category", List.of("\"a\\"))));
              return "";
            });
    for (String write :
        List.of(
            "UPDATE brands SET name = 'z' WHERE id = 21",
            "INSERT INTO prices VALUES (3, '\"a\\')")) {
      waitUntil(
          () -> {
            cluster.callUntilCached(READER, SCRIPT, script);
            commitSql(UNRELATED_WRITES);
            return cluster.isCached(READER, SCRIPT, script);
          });
      commitSql(write);
      assertThat(cluster.isCached(READER, SCRIPT, script)).isFalse();
    }
  }

  @Test
  void explainsDependenciesAndReasons() {
    var query = new Query("SELECT name FROM offers WHERE id = 11");
    cacheQuery(new Query(query.sql() + " LIMIT 1")); // The second query finds its grants cached.
    cacheQuery(query);
    assertThat(explainCall(QUERY, query).dependencies())
        .extracting(CallExplanation.Dependency::label)
        .contains("table products, id = 11", "table brands, id = 21", "PostgreSQL schema");
    assertThat(explainCall(QUERY, new Query("SELECT random()")).state())
        .contains("not cached", "function random()");
  }
}
