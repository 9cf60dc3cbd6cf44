package dev.pulsecache.postgres;

import static dev.pulsecache.postgres.TestSql.executeSql;
import static dev.pulsecache.store.StoreCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pulsecache.postgres.barrier.Changes;
import dev.pulsecache.postgres.generation.Generation;
import dev.pulsecache.postgres.generation.GenerationSequence;
import dev.pulsecache.postgres.generation.ServiceKey;
import dev.pulsecache.postgres.jdbc.Connections;
import dev.pulsecache.postgres.session.Session;
import dev.pulsecache.postgres.store.WriteIntent;
import dev.pulsecache.protocol.UnsavedReason;
import java.io.IOException;
import java.io.InputStream;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Installing the schema, and upgrading each released version of it. */
final class InstallationTest extends TrackerTestBase {
  @Test
  void upgradesSchemaVersion1() throws Exception {
    installVersion(1);
    executeSql(
        connection,
        """
        CREATE TABLE stock (shop int, units int) PARTITION BY LIST (shop);
        SELECT pulse.track_table('prices', '{category}'), pulse.track_table('stock', '{shop}');
        CREATE TABLE stock_1 PARTITION OF stock FOR VALUES IN (1)
        """);
    String sourceId = executeSql(connection, "SELECT source_id FROM pulse.installation");
    assertUncacheable(createPriceQuery(1), "100", UnsavedReason.DATABASE_DETACHED);
    commitSql("UPDATE prices SET cents = 201 WHERE id = 2");
    CommitBarrier barrier = prepareTransaction("UPDATE prices SET cents = cents + 1 WHERE id = 2");
    connection.setAutoCommit(true);
    barrier.releaseIfEnded();
    waitUntil(() -> listBlocks().isEmpty());
    assertThat(readPrice(2)).isEqualTo("202");

    PostgresSchema.installSchema(connection);
    PostgresSchema.installSchema(connection);
    assertThat(executeSql(connection, "SELECT source_id FROM pulse.installation"))
        .isEqualTo(sourceId);
    assertThatThrownBy(() -> executeSql(connection, "DELETE FROM prices"))
        .hasMessageContaining(REFUSAL);
    var query = new Query("SELECT cents FROM prices WHERE category = 'fruit'");
    assertStaysCached(query, "UPDATE prices SET cents = 1 WHERE id = 2");
    assertFresh(query, "100", "UPDATE prices SET cents = 5 WHERE id = 1", "5");
    commitSql("INSERT INTO stock VALUES (1, 7)");
    assertFresh(
        new Query("SELECT units FROM stock WHERE shop = 1"), "7", "TRUNCATE stock_1", "none");
  }

  @Test
  void upgradesSchemaVersion2AndRepairsItsTriggers() throws Exception {
    installVersion(2);
    executeSql(
        connection,
        "CREATE TABLE shifts (begin int PRIMARY KEY); SELECT pulse.track_table('shifts'), pulse.track_table('prices', '{category}')");
    commitSql(PARTITION_PRICES + "; SELECT pulse.track_table('prices')");
    String identitySql = "SELECT (source_id, binding) FROM pulse.installation, pulse.binding";
    String identity = executeSql(connection, identitySql);
    String serverId = executeSql(connection, "SELECT pulse.get_server_id()");
    var query = new Query("SELECT cents FROM old_prices WHERE category = 'fruit'");
    assertUncacheable(query, "100", UnsavedReason.DATABASE_DETACHED);

    PostgresSchema.installSchema(connection);
    PostgresSchema.installSchema(connection);

    assertThat(executeSql(connection, identitySql)).isEqualTo(identity);
    assertThat(executeSql(connection, "SELECT pulse.get_server_id()")).isNotEqualTo(serverId);
    assertThatThrownBy(() -> executeSql(connection, "DELETE FROM prices"))
        .hasMessageContaining(REFUSAL);
    assertStaysCached(query, "UPDATE prices SET cents = 1 WHERE id = 2");
    assertFresh(query, "100", "UPDATE prices SET cents = 5 WHERE id = 1", "5");
    assertFresh(new Query("TABLE shifts"), "none", "INSERT INTO shifts VALUES (1)", "1");
  }

  @Test
  void upgradesSchemaVersion3AndRepairsDataOnlyRestore() throws Exception {
    installVersion(3);
    executeSql(connection, "SELECT pulse.track_table('prices', '{category}')");
    commitSql("UPDATE prices SET cents = 7 WHERE id = 1");
    var query = new Query("SELECT cents FROM prices WHERE category = 'fruit'");
    assertUncacheable(query, "7", UnsavedReason.DATABASE_DETACHED);
    String identitySql =
        "SELECT array_agg((source_id, binding)) FROM pulse.installation, pulse.binding";
    String identity = executeSql(connection, identitySql);
    String restoreSql =
        "INSERT INTO pulse.installation VALUES (1); INSERT INTO pulse.binding VALUES (NULL, false)";
    executeSql(connection, restoreSql);

    PostgresSchema.installSchema(connection);
    PostgresSchema.installSchema(connection);

    assertThat(executeSql(connection, identitySql)).isEqualTo(identity);
    assertThatThrownBy(() -> executeSql(connection, restoreSql))
        .hasMessageContaining("duplicate key");
    assertThatThrownBy(() -> executeSql(connection, "DELETE FROM prices"))
        .hasMessageContaining(REFUSAL);
    assertStaysCached(query, "UPDATE prices SET cents = 1 WHERE id = 2");
    assertFresh(query, "7", "UPDATE prices SET cents = 5 WHERE id = 1", "5");
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5})
  void commitsOnSchemaWithoutLeaseAndUpgradesIt(int version) throws Exception {
    installVersion(version);
    PostgresSchema.trackTable(connection, "prices", List.of());
    assertThat(PostgresSchema.describeTracking(connection).getFirst()).contains("upgrade");
    commitSql("UPDATE prices SET cents = 7");
    assertUncacheable(createPriceQuery(1), "7", UnsavedReason.DATABASE_DETACHED);
    new GenerationSequence(
            Connections.queryLong(connection, "SELECT source_id FROM pulse.installation"), 0)
        .advanceGeneration(
            connection, ServiceKey.NONE, 0, Generation.INITIAL, new Generation(2, 2));
    connection.setAutoCommit(true);
    assertThat(Generation.fetch(connection)).isEqualTo(Generation.INITIAL);
    String identitySql = "SELECT (source_id, binding) FROM pulse.installation, pulse.binding";
    String identity = executeSql(connection, identitySql);
    long generation = Generation.fetch(connection).encode();

    PostgresSchema.installSchema(connection);
    PostgresSchema.installSchema(connection);

    assertThat(PostgresSchema.describeTracking(connection).getFirst()).doesNotContain("upgrade");
    assertThat(executeSql(connection, identitySql)).isEqualTo(identity);
    assertThat(Connections.queryLong(connection, "SELECT pulse.advance_generation(0, 0)"))
        .isGreaterThanOrEqualTo(generation);
    assertThatThrownBy(() -> executeSql(connection, "DELETE FROM prices"))
        .hasMessageContaining(REFUSAL);
    assertFresh(createPriceQuery(1), "7", "UPDATE prices SET cents = 5", "5");
  }

  @Test
  void commitsOnSchemaVersion6AndUpgradesIt() throws Exception {
    installVersion(6);
    PostgresSchema.trackTable(connection, "prices", List.of());
    assertThat(PostgresSchema.describeTracking(connection).getFirst()).contains("upgrade");
    commitSql("UPDATE prices SET cents = 7");
    assertUncacheable(createPriceQuery(1), "7", UnsavedReason.DATABASE_DETACHED);
    String identitySql = "SELECT (source_id, binding) FROM pulse.installation, pulse.binding";
    String identity = executeSql(connection, identitySql);
    // This session has compiled the earlier functions.
    Connection writer = tracker.wrapConnection(connection, cluster.getInstance(WRITER), () -> null);
    executeSql(writer, "UPDATE prices SET cents = 8");

    try (Connection installer = server.openConnection()) {
      PostgresSchema.installSchema(installer);
    }

    assertThat(executeSql(connection, identitySql)).isEqualTo(identity);
    assertThatThrownBy(() -> executeSql(connection, "DELETE FROM prices"))
        .hasMessageContaining(REFUSAL);
    assertThat(cacheQuery(createPriceQuery(1))).isEqualTo("8");
    executeSql(writer, "UPDATE prices SET cents = 9");
    assertThat(readPrice(1)).isEqualTo("9");
    assertStaysCached(createPriceQuery(1), "UPDATE prices SET cents = 1 WHERE id = 2");
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 6})
  void addsCompositeKeysToEarlierTriggers(int version) throws Exception {
    installVersion(version);
    executeSql(
        connection,
        """
        CREATE TABLE stock (shop int, item int, level int, PRIMARY KEY (shop, item));
        INSERT INTO stock VALUES (1, 1, 0), (1, 2, 0), (2, 2, 0);
        SELECT pulse.track_table('stock')
        """);
    var query = new Query("SELECT level FROM stock WHERE shop = 1 AND item = 2");
    // This session compiles the earlier trigger.
    Connection writer = tracker.wrapConnection(connection, cluster.getInstance(WRITER), () -> null);
    executeSql(writer, "UPDATE stock SET level = 1");
    assertThat(runQuery(query)).isEqualTo("1");

    try (Connection installer = server.openConnection()) {
      PostgresSchema.installSchema(installer);
    }

    assertStaysCached(query, "UPDATE stock SET level = 9 WHERE shop = item");
    executeSql(writer, "UPDATE stock SET level = 2");
    assertThat(runQuery(query)).isEqualTo("2");
  }

  /** The statements with which a service that was released with version 6 accepts a session. */
  @Test
  void acceptsSessionOfEarlierService() throws SQLException {
    cacheQuery(createPriceQuery(1));
    assertThat(
            TestSql.queryRows(
                connection,
                "SELECT problem, changed_settings, pulse.find_unpinned_setting(), lease_remaining_ms > 0,"
                    + " pulse.check_session(session_hash, true, (SELECT installation FROM pulse.installation))"
                    + " FROM pulse.get_lease(), pulse.get_defaults(), pulse.get_session(true)",
                List.of()))
        .isEqualTo("null,{},null,t,0");
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 7})
  void writesTableWithManyKeyColumns(int version) throws Exception {
    if (version < Session.SCHEMA_VERSION) {
      installVersion(version);
    }
    executeSql(
        connection,
        IntStream.range(0, 120)
            .mapToObj(index -> "key_" + index + " int UNIQUE")
            .collect(
                Collectors.joining(
                    ", ", "CREATE TABLE wide (", "); SELECT pulse.track_table('wide')")));

    PostgresSchema.installSchema(connection);

    var query = new Query("SELECT count(*) FROM wide WHERE key_119 = 1");
    assertStaysCached(query, "DELETE FROM wide; INSERT INTO wide (key_119) VALUES (2)");
    assertFresh(query, "0", "INSERT INTO wide (key_119) VALUES (1)", "1");
  }

  @ParameterizedTest
  @CsvSource({"6, install", "7, install", "7, track"})
  void repairsRestoreWithoutRows(int version, String command) throws Exception {
    if (version < Session.SCHEMA_VERSION) {
      installVersion(version);
    }
    executeSql(
        connection,
        """
        CREATE TABLE stock (shop int, units int) PARTITION BY LIST (shop);
        CREATE TABLE stock_1 PARTITION OF stock DEFAULT;
        SELECT pulse.track_table('prices', '{category}'), pulse.track_table('stock')
        """);
    executeSql(connection, "TRUNCATE pulse.installation, pulse.binding, pulse.tracked_tables");
    assertThatThrownBy(() -> Attachment.detachDatabase(connection, _ -> {}))
        .hasMessage(Session.INSTALLATION_HINT);

    if (command.equals("install")) {
      PostgresSchema.installSchema(connection);
    } else {
      PostgresSchema.trackTable(connection, "prices", List.of());
    }

    var query = new Query("SELECT cents FROM prices WHERE category = 'fruit'");
    assertStaysCached(query, "UPDATE prices SET cents = 1 WHERE id = 2");
    assertFresh(query, "100", "UPDATE prices SET cents = 5", "5");
    assertFresh(
        new Query("SELECT units FROM stock"), "none", "INSERT INTO stock VALUES (1, 7)", "7");
    assertFresh(new Query("SELECT units FROM stock"), "7", "TRUNCATE stock_1", "none");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "pulse.installation | install",
        "pulse.binding | install",
        "pulse.commit_guard | install",
        "pulse.tracked_tables | track",
        "pulse.installation, pulse.binding, pulse.tracked_tables, pulse.earlier_transactions | track"
      })
  void repairsDroppedTables(String tables, String command) throws SQLException {
    cacheQuery(createPriceQuery(1));
    executeSql(
        connection,
        TestSql.DEFER_DEADLOCK_CHECK
            + """
            BEGIN; SET LOCAL pulse.is_installing = on; LOCK pulse.installation;
            ALTER EVENT TRIGGER pulse_ddl_drop DISABLE;
            DROP TABLE %s CASCADE;
            ALTER EVENT TRIGGER pulse_ddl_drop ENABLE ALWAYS; COMMIT
            """
                .formatted(tables));

    if (command.equals("install")) {
      PostgresSchema.installSchema(connection);
    } else {
      PostgresSchema.trackSchema(connection, "public");
    }

    assertThatThrownBy(() -> executeSql(connection, "DELETE FROM prices"))
        .hasMessageContaining(REFUSAL);
    commitSql("UPDATE prices SET cents = 7 WHERE id = 2");
    assertFresh(createPriceQuery(2), "7", "UPDATE prices SET cents = 5", "5");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "table_key = 7 | install",
        "table_key = 7 | track",
        "column_names = array_append(column_names, 'cents') | install"
      })
  void cachesNothingUntilRestoredRowOfTableIsRepaired(String assignment, String command)
      throws SQLException {
    commitSql(
        "UPDATE pulse.tracked_tables SET " + assignment + "; SELECT pulse.mark_schema_changed()");
    var query = new Query("SELECT id FROM prices WHERE cents = 100");
    assertUncacheable(query, "1", UnsavedReason.UNTRACKED_TABLE);

    if (command.equals("install")) {
      PostgresSchema.installSchema(connection);
    } else {
      PostgresSchema.trackTable(connection, "prices", List.of());
    }

    assertFresh(query, "1", "UPDATE prices SET cents = 5 WHERE id = 1", "none");
    assertFresh(createPriceQuery(1), "5", "TRUNCATE prices", "none");
  }

  @Test
  void copyOfTableWithItsTriggerGetsAnotherKey() throws SQLException {
    // pg_dump creates such a copy.
    String trigger =
        executeSql(
            connection,
            "SELECT pg_get_triggerdef(oid) FROM pg_trigger WHERE tgname = 'pulse_rows' AND tgrelid = 'prices'::regclass");
    commitSql("CREATE TABLE offers (LIKE prices); " + trigger.replace("prices", "offers"));
    cacheQuery(createPriceQuery(1));

    executeSql(connection, "SELECT pulse.track_table('offers')");

    assertThat(executeSql(connection, "SELECT count(DISTINCT table_key) FROM pulse.tracked_tables"))
        .isEqualTo("2");
    commitSql("UPDATE prices SET cents = 5 WHERE id = 1");
    assertThat(readPrice(1)).isEqualTo("5");
  }

  @Test
  void trackingAfterLossOfRowKeepsInvalidatingEarlierResults() throws SQLException {
    cacheQuery(createPriceQuery(1));
    String keySql = "SELECT table_key FROM pulse.tracked_tables";
    String key = executeSql(connection, keySql);

    executeSql(
        connection,
        "BEGIN; DELETE FROM pulse.tracked_tables; SELECT pulse.track_table('prices'); COMMIT");

    assertThat(executeSql(connection, keySql)).isEqualTo(key);
    commitSql("UPDATE prices SET cents = 5 WHERE id = 1");
    assertThat(readPrice(1)).isEqualTo("5");
  }

  /** "pg_restore --clean" of a dump without the schema gives the table another oid. */
  @Test
  void repairsTableThatWasCreatedAgainWithItsTriggers() throws SQLException {
    executeSql(connection, "UPDATE pulse.tracked_tables SET relation = 1");

    PostgresSchema.installSchema(connection);

    assertFresh(createPriceQuery(1), "100", "UPDATE prices SET cents = 5", "5");
  }

  /** Unlike a restore, TRUNCATE keeps the generation that the cluster has advanced. */
  @Test
  void repairsTruncationOfSchemaInUse() throws SQLException {
    cacheQuery(createPriceQuery(1));
    executeSql(connection, "TRUNCATE pulse.installation, pulse.binding, pulse.tracked_tables");
    waitUntil(() -> !isCached(createPriceQuery(1))); // Only the poll notices the truncation.

    PostgresSchema.installSchema(connection);

    commitSql("UPDATE prices SET cents = 7");
    assertFresh(createPriceQuery(1), "7", "UPDATE prices SET cents = 5", "5");
  }

  /** Earlier releases read these settings, and send only the digest. */
  @Test
  void acceptsReceiptOfEarlierService() throws SQLException {
    cacheQuery(createPriceQuery(1));
    executeSql(connection, "BEGIN; DELETE FROM prices WHERE id = 1");
    String changes =
        executeSql(
            connection, "SELECT pg_current_xact_id() || rtrim(current_setting('pulse.keys'))");
    long clusterId =
        Connections.queryLong(connection, "SELECT current_setting('pulse.cluster_id')");

    Connections.queryText(
        connection,
        "SELECT pulse.confirm_barrier(?)",
        clusterId + ":" + Changes.Transaction.parse(changes, 0).digest());
    executeSql(connection, "COMMIT");

    assertThat(executeSql(connection, "SELECT id FROM prices")).isEqualTo("2");
  }

  /** Version 0.3 parses everything after the sixth field as numbers, and hashes that text. */
  @Test
  void acceptsReceiptOfEarlierSidecar() throws SQLException {
    cacheQuery(createPriceQuery(1));
    executeSql(connection, "BEGIN; DELETE FROM prices");
    String[] fields = executeSql(connection, "SELECT pulse.get_changes()").split(" ", 7);
    var transaction = Changes.Transaction.parse(fields[6], 0);

    executeSql(
        connection,
        "SELECT pulse.confirm_barrier('%s:%s'); COMMIT".formatted(fields[1], transaction.digest()));

    assertThat(transaction.keys()).doesNotContain(WriteIntent.SCHEMA_KEY);
    assertThat(executeSql(connection, "TABLE prices")).isEqualTo("none");
  }

  @Test
  void cachesNothingUntilWeakenedCommitCheckIsRepaired() throws SQLException {
    commitSql("ALTER TABLE pulse.commit_guard ENABLE TRIGGER ALL");
    assertUncacheable(createPriceQuery(1), "100", UnsavedReason.UNTRACKED_SESSION);

    PostgresSchema.installSchema(connection);

    cacheQuery(createPriceQuery(1));
    assertThatThrownBy(
            () ->
                executeSql(
                    connection, "SET session_replication_role = replica; DELETE FROM prices"))
        .hasMessageContaining(REFUSAL);
  }

  @Test
  void trackingCommitsSynchronously() throws SQLException {
    executeSql(connection, "CREATE TABLE stock (id int); SET synchronous_commit = off");

    executeSql(connection, "BEGIN; SELECT pulse.track_table('stock')");

    assertThat(executeSql(connection, "SHOW synchronous_commit")).isEqualTo("on");
  }

  @Test
  void refusesRoleThatCannotCreateEventTriggers() throws SQLException {
    executeSql(
        connection,
        TestSql.DEFER_DEADLOCK_CHECK
            + "DROP SCHEMA pulse CASCADE; CREATE ROLE owner; GRANT CREATE ON DATABASE postgres TO owner; SET ROLE owner");

    assertThatThrownBy(() -> PostgresSchema.installSchema(connection))
        .hasMessageContainingAll("permission denied", "as a superuser")
        .hasMessageNotContaining("\n");

    assertThat(executeSql(connection, "SELECT to_regnamespace('pulse')")).isEqualTo("null");
  }

  @Test
  void refusesPublicationOfAllTablesUnlessAllowed() throws Exception {
    executeSql(
        connection,
        TestSql.DEFER_DEADLOCK_CHECK
            + "DROP SCHEMA pulse CASCADE; CREATE PUBLICATION everything FOR ALL TABLES");
    try (AutoCloseable _ = () -> executeSql(connection, "DROP PUBLICATION everything")) {
      assertThatThrownBy(() -> PostgresSchema.installSchema(connection))
          .hasMessageContainingAll("publication everything", "pulse.allow_publication")
          .hasMessageNotContaining("CREATE SCHEMA");
      assertThat(executeSql(connection, "SELECT to_regnamespace('pulse')")).isEqualTo("null");

      executeSql(connection, "SET pulse.allow_publication = on");
      PostgresSchema.trackTable(connection, "prices", List.of());

      assertFresh(createPriceQuery(1), "100", "DELETE FROM prices", "none");
    }
  }

  private void installVersion(int version) throws IOException, SQLException {
    executeSql(
        connection,
        TestSql.DEFER_DEADLOCK_CHECK
            + "DROP SCHEMA pulse CASCADE; ALTER DATABASE postgres RESET ALL");
    connection.close();
    connection = server.openConnection(); // Earlier versions pinned no setting.
    try (InputStream script =
        getClass().getResourceAsStream("/schema-version-" + version + ".sql")) {
      executeSql(connection, new String(script.readAllBytes(), UTF_8));
    }
  }
}
