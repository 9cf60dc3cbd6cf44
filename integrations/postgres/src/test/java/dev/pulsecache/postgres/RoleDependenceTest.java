package dev.pulsecache.postgres;

import static dev.pulsecache.postgres.TestSql.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A query is cached only if its access cannot end without the barrier, or under a declaration. */
final class RoleDependenceTest extends TrackerTestBase {
  private static final String SUM_SQL = "SELECT sum(cents) FROM prices";
  private static final String DECLARATION =
      "ALTER DATABASE postgres SET pulse.trust_role_changes = on";

  private final TestDataSource pool = new TestDataSource(server.getUrl());

  @AutoClose
  private final PostgresTracker readerTracker =
      PostgresTracker.createForTrustedPool(pool, Set.of("role"));

  @BeforeEach
  void createRoles() {
    commitSql(
        """
        ALTER DATABASE postgres RESET pulse.trust_role_changes; ALTER DATABASE postgres OWNER TO postgres;
        DROP SCHEMA IF EXISTS private, reader CASCADE;
        DROP ROLE IF EXISTS reader, staff, migrator, private, pulse;
        CREATE ROLE staff; CREATE ROLE reader IN ROLE staff; CREATE ROLE migrator;
        CREATE SCHEMA private; CREATE VIEW offers AS TABLE prices;
        GRANT USAGE ON SCHEMA public TO reader
        """);
    pool.setupSql = "SET ROLE reader";
  }

  /** Each change runs on a plain connection, and the database accepts it without a barrier. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          GRANT SELECT ON prices TO staff          | TABLE prices | REVOKE staff FROM reader
          GRANT SELECT ON prices TO staff          | TABLE prices | ALTER GROUP staff DROP USER reader
          GRANT SELECT (id) ON prices TO staff     | SELECT id FROM prices | REVOKE staff FROM reader
          GRANT pg_read_all_data TO reader         | TABLE prices | REVOKE pg_read_all_data FROM reader
          ALTER ROLE reader SUPERUSER              | TABLE prices | ALTER ROLE reader NOSUPERUSER
          ALTER TABLE prices OWNER TO reader       | TABLE prices | REASSIGN OWNED BY reader TO migrator
          ALTER TABLE prices OWNER TO migrator; GRANT SELECT ON prices TO reader | TABLE prices | REASSIGN OWNED BY migrator TO reader; REASSIGN OWNED BY reader TO migrator
          GRANT SELECT ON prices TO pg_database_owner; ALTER DATABASE postgres OWNER TO reader | TABLE prices | ALTER DATABASE postgres OWNER TO postgres
          GRANT SELECT ON offers TO staff          | TABLE offers | REVOKE staff FROM reader
          ALTER VIEW offers OWNER TO staff; GRANT SELECT ON prices TO staff, reader; GRANT SELECT ON offers TO PUBLIC | TABLE offers | REASSIGN OWNED BY staff TO migrator
          ALTER VIEW offers SET SCHEMA private; GRANT SELECT ON private.offers TO PUBLIC; GRANT USAGE ON SCHEMA private TO staff | TABLE private.offers | REVOKE staff FROM reader
          CREATE TYPE private.mood AS ENUM ('sad'); GRANT USAGE ON SCHEMA private TO staff | SELECT 'sad'::private.mood | REVOKE staff FROM reader
          CREATE COLLATION private.plain (locale = 'C'); GRANT USAGE ON SCHEMA private TO staff | SELECT 'a' < 'b' COLLATE private.plain | REVOKE staff FROM reader
          CREATE EXTENSION fuzzystrmatch; REVOKE ALL ON FUNCTION soundex FROM PUBLIC; GRANT ALL ON FUNCTION soundex TO staff | SELECT soundex('a') | REVOKE staff FROM reader
          """)
  void readFailsAfterRoleChangeOnPlainConnection(String grantSql, String sql, String changeSql)
      throws SQLException {
    commitSql(grantSql);
    int script = addQueryScript(readerTracker, sql);
    assertMissMessage(script, "roles and owners decide", DECLARATION);
    cluster.call(READER, SCRIPT, script);

    executeSql(connection, changeSql);

    assertThatThrownBy(() -> cluster.call(READER, SCRIPT, script));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "GRANT SELECT ON prices TO reader",
        "ALTER TABLE prices OWNER TO migrator; GRANT SELECT ON prices TO PUBLIC"
      })
  void cachesUnderGrantThatOnlyTheBarrierCanEnd(String grantSql) throws SQLException {
    commitSql(grantSql);
    int script = addQueryScript(readerTracker, SUM_SQL);
    cluster.callUntilCached(READER, SCRIPT, script);

    executeSql(
        connection,
        "REVOKE staff FROM reader; REASSIGN OWNED BY migrator TO reader; REASSIGN OWNED BY reader TO migrator");
    assertThatThrownBy(() -> executeSql(connection, "REASSIGN OWNED BY postgres TO reader"))
        .hasMessageContaining("required by the database system");
    assertThatThrownBy(() -> executeSql(connection, "DROP OWNED BY reader"))
        .hasMessageContaining(REFUSAL);
    String revokeSql = "REVOKE SELECT ON prices FROM reader, PUBLIC";
    assertThatThrownBy(() -> executeSql(connection, revokeSql)).hasMessageContaining(REFUSAL);
    executeSql(connection, "SET ROLE reader");
    assertThat(executeSql(connection, SUM_SQL)).isEqualTo("300");
    assertThat(cluster.callUntilCached(READER, SCRIPT, script)).isEqualTo("300");

    commitSql(revokeSql);
    assertThatThrownBy(() -> cluster.call(READER, SCRIPT, script));
  }

  @ParameterizedTest
  @ValueSource(strings = {DECLARATION, "GRANT SELECT ON prices TO reader"})
  void remedyAppliesToOpenSession(String remedySql) throws SQLException {
    commitSql("GRANT SELECT ON prices TO staff");
    try (var session = pool.getConnection()) {
      int script =
          addScript(context -> executeSql(readerTracker.wrapConnection(session, context), SUM_SQL));
      assertMissMessage(script, "SELECT privilege on prices", DECLARATION);

      executeSql(connection, remedySql);

      cluster.callUntilCached(READER, SCRIPT, script);
      commitSql("REVOKE staff FROM reader; REVOKE ALL ON prices FROM reader");
      assertThatThrownBy(() -> cluster.call(READER, SCRIPT, script));
    }
  }

  /** {@code ALTER ROLE ... RENAME} changes the {@code search_path} of open sessions. */
  @ParameterizedTest
  @CsvSource({"reader, items", "private, prices"})
  void doesNotCacheRelationThatTheNameOfTheRoleSelects(String schema, String relation) {
    commitSql(
        """
        CREATE SCHEMA IF NOT EXISTS %1$s; CREATE VIEW %1$s.%2$s AS SELECT 1;
        GRANT USAGE ON SCHEMA %1$s TO PUBLIC; GRANT SELECT ON %1$s.%2$s, prices TO PUBLIC
        """
            .formatted(schema, relation));

    assertMissMessage(
        addQueryScript(readerTracker, "TABLE " + relation), "$user", "schema " + schema);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          private | SELECT 2 ^ 3       | CREATE OPERATOR private.^ (leftarg = int, rightarg = int, function = int4pl)
          private | SELECT sqrt(4)     | CREATE FUNCTION private.sqrt(int) RETURNS int RETURN 7
          private | SELECT 'a'::mood < 'b' | CREATE TYPE mood AS ENUM ('a', 'b'); CREATE TYPE private.mood AS ENUM ('b', 'a')
          private | SELECT 'a' < 'B' COLLATE plain | CREATE COLLATION plain (locale = 'C'); CREATE COLLATION private.plain FROM "en-x-icu"
          private | SELECT to_tsvector('words', 'cats') | CREATE TEXT SEARCH CONFIGURATION words (copy = simple); CREATE TEXT SEARCH CONFIGURATION private.words (copy = english)
          pulse   | SELECT count(*) FROM installation | CREATE VIEW installation AS TABLE prices; GRANT SELECT ON installation TO PUBLIC
          """)
  void readSeesObjectThatTheNewNameOfTheRoleSelects(String schema, String sql, String setupSql)
      throws SQLException {
    commitSql("GRANT USAGE ON SCHEMA private TO PUBLIC;" + setupSql);
    int script = addQueryScript(readerTracker, sql);
    String before = cluster.call(READER, SCRIPT, script);
    assertMissMessage(script, "$user", "schema " + schema, DECLARATION);

    executeSql(connection, "ALTER ROLE reader RENAME TO " + schema);
    pool.setupSql = "SET ROLE " + schema;

    assertThat(cluster.call(READER, SCRIPT, script)).isNotEqualTo(before);
  }

  @Test
  void cachesViewOfBuiltInRoleWithoutAccessToItsTable() {
    commitSql("GRANT SELECT ON offers TO reader");

    assertFresh(
        new Query("SELECT cents FROM offers WHERE id = 1").withSetup("SET ROLE reader"),
        "100",
        "UPDATE prices SET cents = 5",
        "5");
  }
}
