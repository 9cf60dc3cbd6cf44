package dev.pulsecache.postgres;

import static dev.pulsecache.postgres.TestSql.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pulsecache.protocol.UnsavedReason;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which statements invalidate which results, and which ones the database refuses. */
final class ChangeTrackingTest extends TrackerTestBase {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          5    | UPDATE prices SET cents = 5 WHERE id = 1
          none | UPDATE prices SET id = 9 WHERE id = 1
          none | DELETE FROM prices
          none | TRUNCATE prices
          5    | INSERT INTO prices VALUES (1) ON CONFLICT (id) DO UPDATE SET cents = 5
          5    | INSERT INTO prices SELECT generate_series(3, 5000); UPDATE prices SET cents = 5
          5    | SET CONSTRAINTS ALL IMMEDIATE; UPDATE prices SET cents = 5
          5    | SET TRANSACTION ISOLATION LEVEL SERIALIZABLE; UPDATE prices SET cents = 5
          5    | SAVEPOINT s; DELETE FROM prices; ROLLBACK TO s; UPDATE prices SET cents = 5
          5    | UPDATE prices SET cents = 5; SAVEPOINT s; DELETE FROM prices; ROLLBACK TO s
          none | CREATE PROCEDURE p() SET jit = off LANGUAGE sql AS 'DELETE FROM prices'; CALL p()
          5    | ALTER TABLE prices ALTER cents TYPE int8 USING 5
          """)
  void changeInvalidatesRowAndTable(String expected, String sql) {
    var tableQuery = new Query("SELECT cents FROM public.PRICES WHERE id + 0 = 1");
    cacheQuery(createPriceQuery(1));
    cacheQuery(tableQuery);
    commitSql(sql);
    assertThat(readPrice(1)).isEqualTo(expected);
    assertThat(runQuery(tableQuery)).isEqualTo(expected);
  }

  @Test
  void tracksTableWithoutKeyColumns() {
    commitSql("CREATE TABLE notes (body text); SELECT pulse.track_table('notes')");

    assertFresh(new Query("TABLE notes"), "none", "INSERT INTO notes VALUES ('a'), ('b')", "a;b");
  }

  @Test
  void changeKeepsOtherRowsCached() {
    assertStaysCached(createPriceQuery(2), "UPDATE prices SET cents = cents + 1 WHERE id = 1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE prices SET cents = 5",
        "TRUNCATE prices",
        "DROP TABLE prices",
        "ALTER TABLE prices DISABLE TRIGGER ALL",
        "ALTER TABLE prices RENAME TO old_prices",
        "SET session_replication_role = replica; DELETE FROM prices",
        "BEGIN; SET CONSTRAINTS ALL IMMEDIATE; DELETE FROM prices; COMMIT",
        "BEGIN; SAVEPOINT s; DELETE FROM prices; ROLLBACK TO s; DELETE FROM prices; COMMIT",
        "BEGIN; DELETE FROM prices; RESET ALL; COMMIT",
        "BEGIN; DELETE FROM prices; SELECT pulse.confirm_barrier('guess'); COMMIT",
        "BEGIN; DELETE FROM prices; SET LOCAL pulse.confirmed = 'guess'; COMMIT",
        "BEGIN; SET CONSTRAINTS ALL IMMEDIATE; SAVEPOINT s; DELETE FROM prices; ROLLBACK TO s; DELETE FROM prices; COMMIT",
        "CREATE FUNCTION check_now() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN SET CONSTRAINTS ALL IMMEDIATE; RETURN NULL; END';"
            + " CREATE TABLE events (id int); CREATE TRIGGER early AFTER INSERT ON events EXECUTE FUNCTION check_now();"
            + " DELETE FROM prices; INSERT INTO events VALUES (1)",
        "DO 'BEGIN DELETE FROM prices; COMMIT; END'",
        "DO 'BEGIN DELETE FROM prices;"
            + " BEGIN SET CONSTRAINTS ALL IMMEDIATE; EXCEPTION WHEN OTHERS THEN NULL; END; END'"
      })
  void refusesChangeThatSkipsTheBarrier(String sql) {
    assertThatThrownBy(() -> executeSql(connection, sql))
        .hasMessageContainingAll(REFUSAL, "pulse postgres exec");
    assertThat(readPrice(1)).isEqualTo("100");
  }

  @Test
  void refusesChangeAfterTheBarrier() throws SQLException {
    prepareTransaction("DELETE FROM prices WHERE id = 2");
    executeSql(connection, "SET CONSTRAINTS ALL IMMEDIATE");
    assertThatThrownBy(() -> executeSql(connection, "DELETE FROM prices; COMMIT"))
        .hasMessageContaining(REFUSAL);
  }

  @Test
  void refusesChangeHiddenByResetAll() throws SQLException {
    prepareTransaction("DELETE FROM prices WHERE id = 1; RESET ALL; DELETE FROM prices");
    assertThatThrownBy(connection::commit).hasMessageContaining(REFUSAL);
  }

  @Test
  void refusesChangeByDeferredTrigger() throws SQLException {
    executeSql(
        connection,
        """
        CREATE FUNCTION delete_all() RETURNS trigger LANGUAGE plpgsql
          AS 'BEGIN DELETE FROM prices; RETURN NULL; END';
        CREATE TABLE events (id int);
        CREATE CONSTRAINT TRIGGER late AFTER INSERT ON events INITIALLY DEFERRED
          FOR EACH ROW EXECUTE FUNCTION delete_all()
        """);
    prepareTransaction("DELETE FROM prices WHERE id = 2; INSERT INTO events VALUES (1)");
    assertThatThrownBy(connection::commit).hasMessageContaining(REFUSAL);
  }

  @ParameterizedTest
  @CsvSource({
    "bigint, 7, 007",
    "numeric, 1.50, 1.5",
    "char(5), 'ab ', ab",
    "text COLLATE ignore_case, Apple, APPLE",
    "uuid, a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11, A0EEBC999C0B4EF8BB6D6BB9BD380A11",
    "timestamptz, 2030-01-01 12:00+00, 2030-01-01T14:00+02:00"
  })
  void equalValuesHaveOneKey(String type, String written, String declared) throws SQLException {
    executeSql(
        connection,
        "CREATE COLLATION ignore_case (provider = icu, locale = 'und-u-ks-level2', deterministic = false);"
            + "CREATE TABLE typed (key %s)".formatted(type));
    PostgresSchema.trackTable(connection, "typed", List.of("key"));
    var query = new Query("SELECT count(*) FROM typed WHERE key = '" + declared + "'");
    assertStaysCached(query, "INSERT INTO typed VALUES (NULL)");
    assertThat(cacheQuery(query)).isEqualTo("0");
    commitSql("INSERT INTO typed VALUES ('" + written + "')");
    assertThat(runQuery(query)).isEqualTo("1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM shops",
        "TRUNCATE shops CASCADE",
        "TRUNCATE stock_1",
        "DROP TABLE stock_1",
        "ALTER TABLE stock DETACH PARTITION stock_1",
        "DELETE FROM stock_1",
        "UPDATE stock SET shop = 2"
      })
  void tracksCascadesAndPartitions(String sql) throws SQLException {
    Query query = createPartitionedTable();
    assertThat(cacheQuery(query)).isEqualTo("1");
    assertThatThrownBy(() -> executeSql(connection, sql)).hasMessageContaining(REFUSAL);
    commitSql(sql);
    assertThat(runQuery(query)).isEqualTo("0");
  }

  @Test
  void newPartitionIsTracked() throws SQLException {
    createPartitionedTable();
    executeSql(connection, "CREATE TABLE stock_3 PARTITION OF stock FOR VALUES IN (3)");
    commitSql("INSERT INTO shops VALUES (3); INSERT INTO stock VALUES (3)");
    assertFresh(
        new Query("SELECT count(*) FROM stock WHERE shop = 3"), "1", "TRUNCATE stock_3", "0");
  }

  @Test
  void detachedPartitionIsFree() throws SQLException {
    Query query = createPartitionedTable();
    cacheQuery(query);
    assertThatThrownBy(
            () -> executeSql(connection, "ALTER TABLE stock DETACH PARTITION stock_1 CONCURRENTLY"))
        .hasMessageContaining("cannot pass the write barrier");
    assertThat(executeSql(connection, query.sql())).isEqualTo("1");
    commitSql("ALTER TABLE stock DETACH PARTITION stock_1");
    executeSql(connection, "TRUNCATE stock_1; DROP TABLE stock_1");
  }

  private Query createPartitionedTable() throws SQLException {
    executeSql(
        connection,
        """
        CREATE TABLE shops (id int PRIMARY KEY);
        CREATE TABLE stock (shop int REFERENCES shops ON DELETE CASCADE) PARTITION BY LIST (shop);
        CREATE TABLE stock_1 PARTITION OF stock FOR VALUES IN (1);
        CREATE TABLE stock_2 PARTITION OF stock FOR VALUES IN (2);
        INSERT INTO shops VALUES (1), (2);
        INSERT INTO stock VALUES (1)
        """);
    PostgresSchema.trackTable(connection, "stock", List.of("shop"));
    return new Query("SELECT count(*) FROM stock WHERE shop = 1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN ISOLATION LEVEL REPEATABLE READ",
        "BEGIN ISOLATION LEVEL SERIALIZABLE",
        "BEGIN; DELETE FROM prices WHERE id = 2",
        "CREATE TEMP VIEW prices AS SELECT 1 AS id, 100 AS cents",
        "SET standard_conforming_strings = off"
      })
  void doesNotCacheUnprotectedQuery(String setupSql) {
    assertUncacheable(
        createPriceQuery(1).withSession(server.getUrl(), setupSql),
        "100",
        UnsavedReason.UNTRACKED_SESSION);
  }

  @Test
  void disablingTriggerStopsCaching() {
    cacheQuery(createPriceQuery(1));
    commitSql("ALTER TABLE prices DISABLE TRIGGER pulse_rows");
    assertUncacheable(createPriceQuery(1), "100", UnsavedReason.UNTRACKED_TABLE);
  }

  @Test
  void untrackingRevokesResults() throws SQLException {
    cacheQuery(createPriceQuery(1));
    commitSql("SELECT pulse.untrack_table('prices')");
    executeSql(connection, "DELETE FROM prices; DROP TABLE prices");
    assertThat(isCached(createPriceQuery(1))).isFalse();
  }

  @Test
  void doesNotCacheQueryOnStandby() throws Exception {
    try (PostgresServer standby = server.startStandby()) {
      assertUncacheable(
          createPriceQuery(1).withSession(standby.getUrl(), ""),
          "100",
          UnsavedReason.UNTRACKED_SESSION);
    }
  }

  @Test
  void needsOnlyTablePrivileges() throws SQLException {
    commitSql(
        "CREATE ROLE app; GRANT USAGE ON SCHEMA public TO app; GRANT SELECT, UPDATE ON prices TO app");
    Query query = createPriceQuery(1).withSession(server.getUrl(), "SET ROLE app; BEGIN READ ONLY");
    cacheQuery(query);
    commitSql("SET ROLE app; UPDATE prices SET cents = 5");
    assertThat(runQuery(query)).isEqualTo("5");
  }

  @ParameterizedTest
  @ValueSource(strings = {"begin", "by", "if", "loop", "strict", "old", "a\"\"b %s"})
  void tracksKeyColumnWithAnyName(String name) {
    commitSql(
        "CREATE TABLE named (\"%s\" int PRIMARY KEY); SELECT pulse.track_table('named')"
            .formatted(name));
    var query = new Query("SELECT count(*) FROM named WHERE \"%s\" = 1".formatted(name));

    assertFresh(query, "0", "INSERT INTO named VALUES (1)", "1");
  }

  /**
   * PostgreSQL 18 runs a deferred trigger as the role that queued it, which is the schema's owner.
   */
  @Test
  void commitCheckIgnoresSearchPath() {
    commitSql(
        """
        CREATE FUNCTION public.sha256(bytea) RETURNS bytea LANGUAGE plpgsql AS 'BEGIN RAISE ''called as %'', current_user; END';
        SET LOCAL search_path = public, pg_catalog;
        UPDATE prices SET cents = 5 WHERE id = 1
        """);
    assertThat(readPrice(1)).isEqualTo("5");
  }

  /** PostgreSQL undoes the settings of such a command, and so its list of keys. */
  @ParameterizedTest
  @ValueSource(
      strings = {"REFRESH MATERIALIZED VIEW report", "CREATE INDEX ON log (hide_write(id))"})
  void refusesChangeInsideMaintenanceCommand(String command) throws SQLException {
    executeSql(
        connection,
        """
        CREATE TABLE log AS SELECT 1 AS id;
        CREATE FUNCTION reset_price() RETURNS int LANGUAGE sql AS 'UPDATE public.prices SET cents = 0 WHERE id = 1 RETURNING id';
        CREATE FUNCTION hide_write(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT public.reset_price()';
        CREATE MATERIALIZED VIEW report AS SELECT reset_price() WITH NO DATA
        """);

    assertThatThrownBy(
            () ->
                tracker.runTransaction(
                    cluster.getInstance(WRITER),
                    session -> executeSql(session, "DELETE FROM prices WHERE id = 2;" + command)))
        .hasMessageContaining("separate statement");
    assertThatThrownBy(() -> executeSql(connection, command))
        .hasMessageContaining("security-restricted operation");
    assertThat(readPrice(1)).isEqualTo("100");
  }

  @ParameterizedTest
  @CsvSource({
    "CREATE VIEW other AS SELECT id FROM prices, expected a logged table",
    "CREATE UNLOGGED TABLE other (id int), expected a logged table",
    "CREATE TABLE other () INHERITS (prices), expected a logged table",
    "CREATE TABLE other (id json), hash function",
    "CREATE TABLE other (name text), \"id\""
  })
  void rejectsUntrackableTables(String sql, String expectedMessage) {
    commitSql(sql);
    assertThatThrownBy(() -> PostgresSchema.trackTable(connection, "other", List.of("id")))
        .hasMessageContaining(expectedMessage);
  }
}
