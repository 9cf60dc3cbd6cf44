package dev.pulsecache.postgres;

import static dev.pulsecache.postgres.TestSql.executeSql;
import static dev.pulsecache.store.StoreCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.pulsecache.api.Batch;
import dev.pulsecache.api.Key;
import dev.pulsecache.postgres.generation.Generation;
import dev.pulsecache.postgres.generation.GenerationGuard;
import dev.pulsecache.postgres.generation.GenerationRenewer;
import dev.pulsecache.postgres.generation.RecoveryEpoch;
import dev.pulsecache.postgres.generation.StoreLease;
import dev.pulsecache.postgres.jdbc.Connections;
import dev.pulsecache.postgres.store.SourceRecord;
import dev.pulsecache.postgres.store.StoreAccess;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.protocol.manager.Outcome;
import dev.pulsecache.runtime.ServiceNode;
import dev.pulsecache.store.StoreCluster;
import dev.pulsecache.store.client.StoreClient;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.ds.PGSimpleDataSource;

/** A second store with the rows of the first, as copied data directories have them. */
final class StoreCopyTest extends TrackerTestBase {
  private static final String UPDATE = "UPDATE prices SET cents = 5 WHERE id = 1";
  private static final String COPY_REFUSAL = "another copy of this store has used";

  @AutoClose private StoreCluster copy;
  private long sourceId;

  @BeforeEach
  void startCopy(@TempDir Path directory) throws SQLException {
    copy =
        new StoreCluster(
            directory,
            1,
            Map.of("app", 1),
            Map.of("lease", DEFAULT_LEASE),
            TrackerTestBase::registerHandlers);
    sourceId = Connections.queryLong(connection, "SELECT source_id FROM pulse.installation");
  }

  /** Returns the copied generation. */
  static Generation copyRows(StoreCluster copy, long sourceId) {
    var _ = copyRow(copy, SourceRecord.TABLE.getKey(sourceId));
    return copyRow(copy, Generation.TABLE.getKey(sourceId));
  }

  static <V> V copyRow(StoreCluster copy, Key<V> key) {
    V value = cluster.evaluate(WRITER, context -> context.getStore().get(key).orElseThrow());
    copy.evaluate(
        READER, context -> context.getStore().commitAsync(new Batch().put(key, value)).join());
    return value;
  }

  static void restoreGeneration(Connection connection, Generation generation) throws SQLException {
    executeSql(connection, "SELECT setval('pulse.generation', " + generation.encode() + ")");
  }

  /** Advances only the store, as a new instance that uses a copy of the database does. */
  static Generation advanceStore(StoreCluster target, long sourceId, long number) {
    var store = new StoreAccess(StoreClient.fromNode(target.getInstance(READER)));
    return new GenerationGuard(store)
        .overtakeCopies(
            sourceId,
            new Generation(number, 1),
            store.getMonotonicNs() + StoreCluster.TIMEOUT.toNanos());
  }

  /** Returns a new database with a tracked table {@code prices}. */
  static PGSimpleDataSource createDatabase(Connection connection, String name) throws SQLException {
    executeSql(connection, "CREATE DATABASE " + name);
    PGSimpleDataSource dataSource = createDataSource(server.getUrl());
    dataSource.setDatabaseName(name);
    try (Connection session = dataSource.getConnection()) {
      executeSql(session, "CREATE TABLE prices AS SELECT 1 AS id, 100 AS cents");
      PostgresSchema.trackTable(session, "prices", List.of("id"));
    }
    return dataSource;
  }

  /** Returns a database like that of {@link #createDatabase}, and its clone. */
  static List<PGSimpleDataSource> createClonedDatabase(Connection connection, String name)
      throws SQLException {
    PGSimpleDataSource original = createDatabase(connection, name);
    executeSql(connection, "CREATE DATABASE %s_clone TEMPLATE %1$s".formatted(name));
    PGSimpleDataSource clone = createDataSource(server.getUrl());
    clone.setDatabaseName(name + "_clone");
    try (Connection session = clone.getConnection()) {
      executeSql(session, "SELECT pulse.pin_settings()"); // A clone lacks the database's defaults.
    }
    return List.of(original, clone);
  }

  private void copyRunningStore() {
    cacheQuery(createPriceQuery(1));
    long number = copyRows(copy, sourceId).number();
    waitUntil(() -> Generation.fetch(connection).number() > number);
  }

  @Test
  void refusesCommitsAndCachesNothingThroughCopy() throws SQLException {
    copyRunningStore();

    assertThatThrownBy(() -> copy.call(READER, EXECUTE, UPDATE)).hasMessageContaining(COPY_REFUSAL);
    assertThatThrownBy(() -> Attachment.attachDatabase(connection, copy.getInstance(READER)))
        .hasMessageContaining(COPY_REFUSAL);
    assertDetached(copy);
    assertFresh(createPriceQuery(1), "100", UPDATE, "5");
  }

  @Test
  void refusesTransactionOfAnotherProcessThroughCopy() throws SQLException {
    copyRunningStore();
    executeSql(connection, "BEGIN; " + UPDATE);
    String changes = executeSql(connection, "SELECT pulse.get_changes()");

    assertThatThrownBy(() -> tracker.passBarrier(copy.getInstance(READER), changes))
        .hasMessageContaining(COPY_REFUSAL);
  }

  @Test
  void refusesCopyThatHasAdvancedFurtherOnAnotherDatabase() {
    copyRunningStore();
    var _ = advanceStore(copy, sourceId, 100_000);

    assertThatThrownBy(() -> copy.call(READER, EXECUTE, UPDATE)).hasMessageContaining(COPY_REFUSAL);
    assertDetached(copy);
    assertFresh(createPriceQuery(1), "100", UPDATE, "5");
  }

  @Test
  void acceptsDatabaseThatReturnsToEarlierToken() throws SQLException {
    cacheQuery(createPriceQuery(1));
    Generation earlier = Generation.fetch(connection);
    Generation later = advanceStore(cluster, sourceId, 100_000);
    waitUntil(() -> Generation.fetch(connection).number() >= later.number());

    restoreGeneration(connection, earlier);

    assertFresh(createPriceQuery(1), "100", UPDATE, "5");
    waitUntil(() -> Generation.fetch(connection).number() > later.number());
  }

  @Test
  void newInstanceWaitsForEarlierCommitsAfterRestoreOfTheDatabase() throws SQLException {
    PGSimpleDataSource dataSource = createDatabase(connection, "restored");
    try (Connection session = dataSource.getConnection();
        var reader = new PostgresTracker(dataSource)) {
      long restoredId = Connections.queryLong(session, "SELECT source_id FROM pulse.installation");
      try (var earlier = new PostgresTracker(dataSource)) {
        cluster.callUntilCached(READER, SCRIPT, addQueryScript(earlier, "TABLE prices"));
        waitUntil(() -> fetchEpoch(cluster, restoredId).isConfirmed());
      }
      long number = Generation.fetch(session).number();
      restoreGeneration(session, Generation.INITIAL);
      executeSql(session, "BEGIN; " + UPDATE + "; SELECT pulse.get_changes()");
      int script = addQueryScript(reader, "SELECT cents FROM prices");

      waitUntil(
          () ->
              cluster.call(READER, SCRIPT, script).equals("100")
                  && Generation.fetch(session).number() > number + 3);

      assertThat(cluster.isCached(READER, SCRIPT, script)).isFalse();
      executeSql(session, "ROLLBACK");
      assertThat(cluster.callUntilCached(READER, SCRIPT, script)).isEqualTo("100");
    }
  }

  /** A reload of the cluster file can replace the store between a check and an advance. */
  @Test
  void emptyStoreDoesNotResetTheGeneration() throws SQLException {
    cacheQuery(createPriceQuery(1));
    Generation copied = copyRows(copy, sourceId);
    var store = new StoreAccess(StoreClient.fromNode(copy.getInstance(READER)));
    var guard = new GenerationGuard(store);
    var renewer =
        new GenerationRenewer(
            createDataSource(server.getUrl()), store, guard, new StoreLease(store), () -> false);
    guard.checkCovered(sourceId, copied, store.getMonotonicNs() + StoreCluster.TIMEOUT.toNanos());
    store
        .createBackgroundStore()
        .commitAsync(new Batch().delete(Generation.TABLE.getKey(sourceId)))
        .join();
    long clusterId = Connections.queryLong(connection, "SELECT cluster_id FROM pulse.binding");

    renewer.observeGeneration(sourceId, clusterId, copied, store.getMonotonicNs());
    renewer.renewGeneration();

    assertThat(renewer.isRefused(sourceId)).isTrue();
    assertThat(Generation.fetch(connection)).isNotEqualTo(Generation.INITIAL);
  }

  /** After a timeout of the client, the session would remain on the server and keep waiting. */
  @Test
  void serverEndsTheWaitForAnotherAdvance() throws SQLException {
    cacheQuery(createPriceQuery(1));
    String waitersSql =
        "SELECT pid FROM pg_locks WHERE relation = 'pulse.generation_lock'::regclass AND NOT granted";
    executeSql(connection, "BEGIN; SELECT pulse.advance_generation(0, 0)");
    List<String> waiterIds = new ArrayList<>();
    waitUntil(() -> waiterIds.addAll(Connections.queryColumn(connection, waitersSql)));

    waitUntil(
        () -> !Connections.queryColumn(connection, waitersSql).contains(waiterIds.getFirst()));
  }

  @Test
  void firstOfTwoIdleCopiesToCacheExcludesTheOther() throws Exception {
    Attachment.detachDatabase(connection, _ -> {});
    Attachment.attachDatabase(connection, cluster.getInstance(WRITER));
    var _ = copyRows(copy, sourceId);

    var isCopyCaching = new AtomicBoolean();
    waitUntil(
        () -> {
          isCopyCaching.set(isCachedAfterRead(copy));
          return isCopyCaching.get() || isCachedAfterRead(cluster);
        });

    StoreCluster other = isCopyCaching.get() ? cluster : copy;
    assertThatThrownBy(() -> other.call(READER, EXECUTE, UPDATE))
        .hasMessageContaining(COPY_REFUSAL);
  }

  private static boolean isCachedAfterRead(StoreCluster reader) {
    reader.call(READER, QUERY, createPriceQuery(1));
    return reader.isCached(READER, QUERY, createPriceQuery(1));
  }

  @Test
  void detachAndAttachMoveTheDatabaseToTheCopy() throws Exception {
    copyRunningStore();
    assertDetached(copy);
    // Ends the wait of detach, which another test covers.
    executeSql(
        connection,
        "UPDATE pulse.installation SET cluster_id = NULL, is_detached = true, lease_ms = 0");
    waitUntil(() -> !isCached(createPriceQuery(1)));
    Attachment.detachDatabase(connection, _ -> {});

    Attachment.attachDatabase(connection, copy.getInstance(READER));

    assertThatThrownBy(() -> commitSql(UPDATE)).hasMessageContaining(COPY_REFUSAL);
    assertDetached(cluster);
    assertThat(copy.callUntilCached(READER, QUERY, createPriceQuery(1))).isEqualTo("100");
    copy.call(READER, EXECUTE, UPDATE);
    assertThat(copy.call(READER, QUERY, createPriceQuery(1))).isEqualTo("5");
  }

  @Test
  void acceptsDatabaseThatHasLostGenerations() throws SQLException {
    copyRunningStore();

    restoreGeneration(connection, Generation.INITIAL);

    assertFresh(createPriceQuery(1), "100", UPDATE, "5");
    waitUntil(() -> Generation.fetch(connection).number() > 2);
  }

  @Test
  void advancesBeforeCachingAfterDatabaseReturnsToGenerationOfCopy() throws SQLException {
    cacheQuery(createPriceQuery(1));
    Generation copied = copyRows(copy, sourceId);
    waitUntil(() -> Generation.fetch(connection).number() > copied.number() + 3);

    // Like a running copy, this keeps the generation changing. The store covers both values, so no
    // refusal drops the result.
    var restoreCount = new AtomicInteger();
    waitUntil(
        () -> {
          restoreGeneration(
              connection,
              new Generation(copied.number() - restoreCount.incrementAndGet() % 2, copied.token()));
          return !isCached(createPriceQuery(1));
        });
    restoreGeneration(connection, copied);
    cacheQuery(createPriceQuery(1));

    assertThatThrownBy(() -> copy.call(READER, EXECUTE, UPDATE)).hasMessageContaining(COPY_REFUSAL);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesTransactionThatWasOpenWhenTheCopyFellBehind(boolean isExternal) throws SQLException {
    connection.setAutoCommit(false);
    cacheQuery(createPriceQuery(1));
    executeSql(connection, UPDATE);
    long number = copyRows(copy, sourceId).number();
    waitUntil(() -> Generation.fetch(connection).number() > number);

    assertCopyRefusesBarrier(isExternal);
  }

  private void assertCopyRefusesBarrier(boolean isExternal) {
    ServiceNode node = copy.getInstance(READER);
    assertThatThrownBy(
            () -> {
              var _ =
                  isExternal
                      ? tracker.passBarrier(
                          node, executeSql(connection, "SELECT pulse.get_changes()"))
                      : tracker.prepareCommit(node, connection).orElseThrow();
            })
        .hasMessageContaining(COPY_REFUSAL);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesOldSnapshotThroughCopyOfTheStore(boolean isExternal) throws SQLException {
    cacheQuery(createPriceQuery(1));
    executeSql(connection, "BEGIN ISOLATION LEVEL REPEATABLE READ; DELETE FROM prices");
    try (Connection admin = server.openConnection()) {
      long number = copyRows(copy, sourceId).number();
      waitUntil(() -> Generation.fetch(admin).number() > number);
    }

    assertCopyRefusesBarrier(isExternal);
  }

  @Test
  void readIsFreshAfterCommitThroughCopyWhoseBarrierPrecededTheFirstAdvance() throws SQLException {
    // No other tracker polls this database, and so none advances its generation.
    executeSql(connection, "CREATE DATABASE shop");
    PGSimpleDataSource dataSource = createDataSource(server.getUrl());
    dataSource.setDatabaseName("shop");
    PGSimpleDataSource unavailablePool = createDataSource(server.getUrl());
    unavailablePool.setDatabaseName("absent");
    try (Connection session = dataSource.getConnection();
        var reader = new PostgresTracker(dataSource);
        var writer = new PostgresTracker(unavailablePool)) {
      executeSql(session, "CREATE TABLE prices AS SELECT 1 AS id, 100 AS cents");
      PostgresSchema.trackTable(session, "prices", List.of("id"));
      Attachment.attachDatabase(session, cluster.getInstance(WRITER));
      long shopId = Connections.queryLong(session, "SELECT source_id FROM pulse.installation");
      var _ = copyRow(copy, SourceRecord.TABLE.getKey(shopId));
      executeSql(session, "BEGIN; " + UPDATE);
      assertThat(writer.prepareCommit(copy.getInstance(READER), session)).isPresent();
      int script = addQueryScript(reader, "SELECT cents FROM prices");
      waitUntil(
          () ->
              cluster.call(READER, SCRIPT, script).equals("100")
                  && Generation.fetch(session).number() > 4);

      executeSql(session, "COMMIT");

      assertThat(cluster.call(READER, SCRIPT, script)).isEqualTo("5");
      assertThat(cluster.callUntilCached(READER, SCRIPT, script)).isEqualTo("5");
    }
  }

  @Test
  void newInstanceCachesOtherRowsWhileWriterIsPaused() throws SQLException {
    cacheQuery(createPriceQuery(1));
    executeSql(connection, "BEGIN; DELETE FROM prices WHERE id = 2; SELECT pulse.get_changes()");
    long number = Generation.fetch(connection).number();

    try (var reader = new PostgresTracker(createDataSource(server.getUrl()))) {
      int script = addQueryScript(reader, createPriceQuery(1).sql());
      waitUntil(
          () ->
              cluster.call(READER, SCRIPT, script).equals("100")
                  && (cluster.isCached(READER, SCRIPT, script)
                      || Generation.fetch(connection).number() > number + 4));
      assertThat(cluster.isCached(READER, SCRIPT, script)).isTrue();
    }
  }

  /** Like {@code pulse postgres exec}, the writer would end before its first poll. */
  @Test
  void advancesBeforeFirstCommitThroughCopy() throws SQLException {
    // No other tracker polls this database, so the original cannot advance.
    PGSimpleDataSource dataSource = createDatabase(connection, "outlet");
    try (Connection session = dataSource.getConnection()) {
      long outletId = Connections.queryLong(session, "SELECT source_id FROM pulse.installation");
      try (var reader = new PostgresTracker(dataSource)) {
        cluster.callUntilCached(READER, SCRIPT, addQueryScript(reader, "TABLE prices"));
        waitUntil(() -> fetchEpoch(cluster, outletId).isConfirmed());
      }
      var _ = copyRows(copy, outletId);
      var _ = copyRow(copy, RecoveryEpoch.TABLE.getKey(outletId));
      restartStore(copy);
      waitUntil(
          () ->
              Connections.queryLong(session, "SELECT delay_ms FROM pulse.renew_lease(1, 0, 0)")
                  == 0);

      executeSql(session, "BEGIN; " + UPDATE);
      try (var writer = new PostgresTracker(dataSource)) {
        assertThat(writer.prepareCommit(copy.getInstance(READER), session)).isPresent();
      }

      var store = new StoreAccess(StoreClient.fromNode(cluster.getInstance(READER)));
      long deadlineNs = store.getMonotonicNs() + StoreCluster.TIMEOUT.toNanos();
      assertThat(
              new GenerationGuard(store).isCovered(outletId, Generation.fetch(session), deadlineNs))
          .isFalse();
      executeSql(session, "COMMIT");
    }
  }

  /** Starts the replicas of shard 0 from their disks, and waits until they serve. */
  static void restartStore(StoreCluster target) {
    List<String> replicaIds = List.of("store-0-0", "store-0-1", "store-0-2");
    replicaIds.forEach(target::stopProcess);
    replicaIds.forEach(target::startProcess);
    waitUntil(() -> catchThrowable(() -> fetchEpoch(target, 0)) == null);
  }

  static RecoveryEpoch fetchEpoch(StoreCluster target, long sourceId) {
    var store = new StoreAccess(StoreClient.fromNode(target.getInstance(READER)));
    return RecoveryEpoch.fetch(
        store, sourceId, store.getMonotonicNs() + StoreCluster.TIMEOUT.toNanos());
  }

  private static void assertDetached(StoreCluster reader) {
    waitUntil(
        () ->
            reader.invoke(READER, QUERY, createPriceQuery(1), StoreCluster.TIMEOUT).join()
                    instanceof Outcome.Unsaved unsaved
                && unsaved.reason() == UnsavedReason.DATABASE_DETACHED);
  }
}
