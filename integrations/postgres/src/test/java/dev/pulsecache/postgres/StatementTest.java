package dev.pulsecache.postgres;

import static dev.pulsecache.postgres.TestSql.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.pulsecache.postgres.jdbc.PostgresDriver;
import dev.pulsecache.protocol.UnsavedReason;
import java.io.StringReader;
import java.sql.Array;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Timestamp;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** A statement on a tracked connection does what it does on the driver's own. */
final class StatementTest extends TrackerTestBase {
  private static final String INSERT = "INSERT INTO orders DEFAULT VALUES";
  private Connection writer;

  @BeforeEach
  void createOrders() throws SQLException {
    executeSql(
        connection,
        """
        CREATE TABLE orders (id serial PRIMARY KEY);
        CREATE TABLE log (id serial);
        CREATE FUNCTION add_order() RETURNS int LANGUAGE sql AS 'INSERT INTO orders DEFAULT VALUES RETURNING id';
        CREATE PROCEDURE place_order() LANGUAGE sql AS 'SELECT add_order()';
        CREATE PROCEDURE commit_order() LANGUAGE plpgsql AS 'BEGIN PERFORM add_order(); COMMIT; END';
        CREATE PROCEDURE commit_log() LANGUAGE plpgsql AS 'BEGIN INSERT INTO log DEFAULT VALUES; COMMIT; END';
        CREATE PROCEDURE call_commit_log() LANGUAGE plpgsql AS 'BEGIN CALL commit_log(); END';
        SELECT pulse.track_table('orders')
        """);
    writer = tracker.wrapConnection(connection, cluster.getInstance(WRITER), () -> null);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT sign(id), cents FROM prices WHERE id = ?",
        "UPDATE prices SET category = category || 'x' WHERE id = ? RETURNING length(category) - 11, cents"
      })
  void repeatsAutoCommitStatementWhosePlanIsOutdated(String sql) throws SQLException {
    Connection session =
        tracker.wrapConnection(connection, cluster.getInstance(WRITER), () -> null);
    for (int count = 0;
        count < 6;
        count++) { // The driver prepares the fifth execution on the server.
      var _ = TestSql.queryRows(session, sql, List.of("int:1"));
    }

    commitSql("ALTER TABLE prices ALTER cents TYPE text");

    assertThat(TestSql.queryRows(session, sql, List.of("int:1"))).isEqualTo("1,100");
  }

  @Test
  void runsAutoCommitWriteOnce() throws SQLException {
    var query = new Query("SELECT max(id) FROM orders");
    int expectedId = 0;
    for (String sql :
        List.of(
            "WITH added AS (" + INSERT + " RETURNING id) TABLE added",
            "WITH unused AS (SELECT 1) " + INSERT,
            "SELECT add_order()",
            "SELECT * FROM public.\"add_order\" ()",
            "CALL place_order()",
            "DO 'BEGIN " + INSERT + "; END'",
            "SELECT 1; " + INSERT,
            "SET LOCAL lock_timeout = '1min'; " + INSERT,
            "SET LOCAL app.actor = 'a'; " + INSERT,
            "EXPLAIN ANALYZE " + INSERT)) {
      cacheQuery(query);
      executeSql(writer, sql);
      assertThat(runQuery(query)).as(sql).isEqualTo(String.valueOf(++expectedId));
    }
  }

  @Test
  void runsCommandsThatControlTransactionsOnce() throws SQLException {
    for (String sql :
        List.of(
            "VACUUM orders",
            "CREATE INDEX CONCURRENTLY ON orders (id)",
            "CALL public.Commit_Log()",
            "CALL call_commit_log()",
            "DO 'BEGIN INSERT INTO log DEFAULT VALUES; COMMIT; END'")) {
      executeSql(writer, sql);
    }

    assertThat(TestSql.queryRows(connection, "TABLE log", List.of())).isEqualTo("1;2;3");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        INSERT + "; VACUUM orders",
        "SET work_mem = '8MB'; " + INSERT + "; VACUUM orders",
        "REINDEX TABLE log; CALL place_order(); VACUUM orders",
        "CREATE TABLE added AS SELECT add_order(); VACUUM orders",
        "DO 'BEGIN " + INSERT + "; VACUUM orders; END'"
      })
  void runsWriteBeforeRejectedCommandOnce(String sql) throws SQLException {
    assertThatThrownBy(() -> executeSql(writer, sql)).hasMessageContaining("VACUUM cannot");

    assertThat(executeSql(connection, "SELECT nextval('orders_id_seq')")).isEqualTo("2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "VACUUM orders; VACUUM log; INSERT INTO log DEFAULT VALUES",
        "VACUUM orders; INSERT INTO log DEFAULT VALUES; VACUUM log",
        "VACUUM orders; ANALYZE log; VACUUM log",
        "ANALYZE; VACUUM log",
        "SELECT 1; VACUUM log",
        "SET lock_timeout = '1min'; CREATE UNIQUE INDEX CONCURRENTLY ON log (id)",
        "CREATE UNIQUE INDEX CONCURRENTLY ON log (id); ANALYZE log",
        "DROP INDEX CONCURRENTLY IF EXISTS absent",
        "CLUSTER",
        "REINDEX (CONCURRENTLY) TABLE orders",
        "CREATE DATABASE added; DROP DATABASE added",
        "ALTER SYSTEM RESET work_mem",
        "DISCARD ALL"
      })
  void acceptsCommandOutsideTransactionIfDriverDoes(String sql) {
    Throwable expected = catchThrowable(() -> executeSql(connection, sql));

    Throwable failure = catchThrowable(() -> executeSql(writer, sql));

    assertThat(failure == null)
        .as("%s, expected %s", failure, expected)
        .isEqualTo(expected == null);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SAVEPOINT first; DELETE FROM orders; ROLLBACK TO first; RELEASE first",
        "CREATE FUNCTION get_one() RETURNS int BEGIN ATOMIC SELECT CASE WHEN true THEN 1 END; END",
        "CREATE PROCEDURE skip_order() BEGIN ATOMIC SELECT 1; SELECT 2; END",
        "CREATE OR REPLACE PROCEDURE skip_order() BEGIN ATOMIC END;"
      })
  void commitsWriteBesideSavepointOrFunctionBody(String ending) throws SQLException {
    cacheQuery(new Query("TABLE orders"));

    executeSql(writer, INSERT + "; " + ending);

    assertThat(runQuery(new Query("TABLE orders"))).isEqualTo("1");
  }

  @Test
  void commitsTransactionInOneText() throws SQLException {
    cacheQuery(new Query("TABLE orders"));

    try (var statement = writer.createStatement()) {
      statement.execute("BEGIN; " + INSERT + "; COMMIT; -- End.");

      for (int expectedCount : List.of(0, 1, 0, -1)) {
        assertThat(statement.getUpdateCount()).isEqualTo(expectedCount);
        assertThat(statement.getMoreResults()).isFalse();
      }
    }
    assertThat(runQuery(new Query("TABLE orders"))).isEqualTo("1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN; %s; COMMIT",
        "START TRANSACTION ISOLATION LEVEL SERIALIZABLE; %s RETURNING id; END WORK",
        "BEGIN; SELECT 1; %s; SELECT 2; COMMIT",
        "BEGIN; %s; SELECT 1 / 0; COMMIT",
        "BEGIN; %s; DO 'BEGIN RAISE SQLSTATE ''02000''; END'; COMMIT",
        "BEGIN; %s; ROLLBACK; COMMIT",
        "BEGIN; %s; ROLLBACK; BEGIN; %1$s; COMMIT",
        "BEGIN; %s; COMMIT 1",
        "BEGIN READ ONLY; %s; COMMIT"
      })
  void transactionInOneTextEndsAsOnPlainConnection(String template) throws SQLException {
    cacheQuery(createPriceQuery(1)); // A concurrent first attachment fails a serializable commit.

    for (boolean isQuery : List.of(false, true)) {
      assertThat(describeOutcome(writer, template, "orders", isQuery))
          .isEqualTo(describeOutcome(connection, template, "log", isQuery));
    }
  }

  /** Returns the result or SQLSTATE, the state of the transaction, and the committed rows. */
  private static String describeOutcome(
      Connection session, String template, String table, boolean isQuery) throws SQLException {
    String sql = template.formatted("INSERT INTO " + table + " DEFAULT VALUES");
    String outcome;
    try (var statement = session.createStatement()) {
      outcome =
          isQuery
              ? TestSql.formatRows(statement.executeQuery(sql))
              : "count " + statement.executeUpdate(sql);
    } catch (SQLException e) {
      outcome = "error " + e.getSQLState();
    }
    outcome += " " + PostgresDriver.getTransactionState(session);
    executeSql(session, "ROLLBACK");
    return outcome + " " + TestSql.queryRows(session, "TABLE " + table, List.of());
  }

  @Test
  void refusalNamesTheAlternative() throws Exception {
    executeSql(connection, "CREATE VIEW new_order AS SELECT add_order()");
    var copier = writer.unwrap(PGConnection.class).getCopyAPI();

    assertThatThrownBy(() -> executeSql(writer, "CALL commit_order()"))
        .hasMessageContaining("remove its COMMIT");
    assertThatThrownBy(() -> executeSql(writer, "TABLE new_order"))
        .hasMessageContaining("setAutoCommit(false)");
    assertThatThrownBy(() -> copier.copyIn("COPY orders FROM STDIN", new StringReader("7")))
        .hasMessageContaining("setAutoCommit(false)");

    assertThat(cacheQuery(new Query("TABLE orders"))).isEqualTo("none");
    writer.setAutoCommit(false);
    copier.copyIn("COPY orders FROM STDIN", new StringReader("7"));
    writer.commit();
    assertThat(runQuery(new Query("TABLE orders"))).isEqualTo("7");
  }

  @Test
  void bindsValueThatParameterHadWhenItWasSet() {
    SqlFunction<String> query =
        session -> {
          try (var statement =
              session.prepareStatement("SELECT ?::timestamptz < ?, ?::int[] < ?")) {
            var time = new Timestamp(0);
            int[][] ids = {{1}};
            statement.setTimestamp(1, time);
            statement.setObject(3, ids);
            time.setTime(1000);
            ids[0][0]++;
            statement.setTimestamp(2, time);
            statement.setObject(4, ids);
            return TestSql.formatRows(statement.executeQuery());
          }
        };

    assertThat(
            cluster.callUntilCached(
                READER, SCRIPT, addScript(context -> tracker.runQuery(context, query))))
        .isEqualTo("t,t");
  }

  @Test
  void doesNotCacheQueryWhoseDriverObjectChanged() {
    SqlFunction<String> query =
        session -> {
          try (var statement =
              session.prepareStatement("SELECT cents FROM prices WHERE id = ANY (?)")) {
            Array ids = session.createArrayOf("int4", new Integer[] {1});
            statement.setArray(1, ids);
            ids.free();
            return TestSql.formatRows(statement.executeQuery());
          }
        };
    int script = addScript(context -> tracker.runQuery(context, query));

    assertUncacheable(SCRIPT, script, UnsavedReason.UNTRACKED_STATEMENT);
    assertThat(cluster.call(READER, SCRIPT, script)).isEqualTo("100");
  }

  @Test
  void answersQueryWithLargeParameters() {
    int parameterCount = 60_000;
    String sql =
        "SELECT count(*) FROM prices WHERE category NOT IN (?"
            + ",?".repeat(parameterCount - 1)
            + ")";
    List<String> parameters = Collections.nCopies(parameterCount, "string:" + "x".repeat(200));
    cacheQuery(createPriceQuery(1));

    int script =
        addScript(
            context ->
                tracker.runQuery(context, session -> TestSql.queryRows(session, sql, parameters)));

    assertThat(cluster.call(READER, SCRIPT, script)).isEqualTo("2");
  }

  @Test
  void ignoresCommitInStringsAndComments() throws SQLException {
    executeSql(
        connection,
        "CREATE PROCEDURE note_order(note text) LANGUAGE plpgsql AS $$ BEGIN PERFORM add_order(), 'commit;'; /* COMMIT; */ END $$");

    executeSql(writer, "CALL note_order('do not commit; ask')");
    executeSql(writer, "DO $$ BEGIN CALL note_order('rollback;'); END $$");

    assertThat(runQuery(new Query("TABLE orders"))).isEqualTo("1;2");
  }

  @Test
  void updatableResultSetPassesTheBarrier() throws SQLException {
    cacheQuery(createPriceQuery(1));
    try (var statement =
        writer.createStatement(ResultSet.TYPE_FORWARD_ONLY, ResultSet.CONCUR_UPDATABLE)) {
      ResultSet rows = statement.executeQuery("SELECT * FROM prices WHERE id = 1");
      rows.next();
      rows.updateInt("cents", 5);
      rows.updateRow();
      assertThat(cacheQuery(createPriceQuery(1))).isEqualTo("5");
      rows.deleteRow();
      assertThat(readPrice(1)).isEqualTo("none");
    }
  }
}
