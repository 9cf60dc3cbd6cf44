package dev.pulsecache.postgres;

import static dev.pulsecache.postgres.TestSql.executeSql;
import static dev.pulsecache.store.StoreCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.zaxxer.hikari.HikariDataSource;
import dev.pulsecache.api.Batch;
import dev.pulsecache.api.ServiceException;
import dev.pulsecache.postgres.generation.Generation;
import dev.pulsecache.postgres.generation.GenerationGuard;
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
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.ds.PGSimpleDataSource;

/** A database belongs to one cluster, and survives that cluster's outage. */
final class AttachmentTest extends TrackerTestBase {
  private static final String UPDATE = "UPDATE prices SET cents = 5 WHERE id = 1";

  @Test
  void cachesDatabaseBesideCloneWithItsOwnInstallation() throws SQLException {
    var databases = StoreCopyTest.createClonedDatabase(connection, "market");
    try (Connection session = databases.getLast().getConnection()) {
      executeSql(session, TestSql.DEFER_DEADLOCK_CHECK + "DROP SCHEMA pulse CASCADE");
      executeSql(session, "UPDATE prices SET cents = 7");
      PostgresSchema.trackTable(session, "prices", List.of("id"));
    }

    try (var original = new PostgresTracker(databases.getFirst());
        var clone = new PostgresTracker(databases.getLast())) {
      int originalScript = addQueryScript(original, createPriceQuery(1).sql());
      int cloneScript = addQueryScript(clone, createPriceQuery(1).sql());
      waitUntil(
          () -> {
            assertThat(cluster.call(READER, SCRIPT, originalScript)).isEqualTo("100");
            assertThat(cluster.call(READER, SCRIPT, cloneScript)).isEqualTo("7");
            return cluster.isCached(READER, SCRIPT, originalScript)
                && cluster.isCached(READER, SCRIPT, cloneScript);
          });
    }
  }

  @Test
  void refusesSecondClusterUntilTheDatabaseIsMoved(@TempDir Path directory) throws Exception {
    try (var other =
        new StoreCluster(
            directory,
            1,
            Map.of("app", 1),
            Map.of("lease", DEFAULT_LEASE),
            TrackerTestBase::registerHandlers)) {
      ServiceNode otherNode = other.getInstance(READER);
      cacheQuery(createPriceQuery(1));
      assertThatThrownBy(
              () -> tracker.runTransaction(otherNode, session -> executeSql(session, UPDATE)))
          .hasMessageContaining("attached to another cluster");
      assertThatThrownBy(() -> Attachment.attachDatabase(connection, otherNode))
          .hasMessageContaining("attached to another cluster");
      assertThat(other.invoke(READER, QUERY, createPriceQuery(1), StoreCluster.TIMEOUT).join())
          .hasFieldOrPropertyWithValue("reason", UnsavedReason.DATABASE_DETACHED);
      assertThat(readPrice(1)).isEqualTo("100");

      // This instance reaches the store but no longer the database, so it never sees the change.
      PGSimpleDataSource dataSource = createDataSource(server.getUrl());
      try (var isolatedTracker = new PostgresTracker(dataSource)) {
        int script =
            addScript(
                context ->
                    isolatedTracker.runQuery(
                        context, session -> executeSql(session, createPriceQuery(1).sql())));
        cluster.callUntilCached(WRITER, SCRIPT, script);
        dataSource.setDatabaseName("absent");
        Attachment.detachDatabase(connection, _ -> assertRefused());
        assertThat(cluster.isCached(WRITER, SCRIPT, script)).isFalse();
      }
      executeSql(connection, UPDATE);
      assertUncacheable(createPriceQuery(1), "5", UnsavedReason.DATABASE_DETACHED);
      commitSql("UPDATE prices SET cents = 6");

      Attachment.attachDatabase(connection, otherNode);
      assertRefused();
      assertThat(other.callUntilCached(READER, QUERY, createPriceQuery(1))).isEqualTo("6");
      other.call(READER, EXECUTE, UPDATE);
      assertThat(other.call(READER, QUERY, createPriceQuery(1))).isEqualTo("5");
    }
  }

  private void assertRefused() {
    assertThatThrownBy(() -> executeSql(connection, UPDATE)).hasMessageContaining(REFUSAL);
  }

  @Test
  void refusesTransactionWhoseSnapshotPrecedesTheAttachment() throws Exception {
    Attachment.detachDatabase(connection, _ -> {});
    try (Connection writer = server.openConnection()) {
      executeSql(writer, "BEGIN ISOLATION LEVEL REPEATABLE READ; " + UPDATE);
      Attachment.attachDatabase(connection, cluster.getInstance(WRITER));
      assertThat(cacheQuery(createPriceQuery(1))).isEqualTo("100");
      assertThatThrownBy(() -> executeSql(writer, "COMMIT")).hasMessageContaining(REFUSAL);
    }
  }

  @Test
  void readsGoUncachedAndCommitsFailFastWithoutQuorum() {
    cacheQuery(createPriceQuery(1));
    commitSql("UPDATE prices SET cents = 7 WHERE id = 2");
    List<String> replicaIds = stopMajority();

    // Both would otherwise wait for the request's deadline, which is that of the test.
    assertUncacheable(createPriceQuery(2), "7", UnsavedReason.STORE_UNAVAILABLE);
    assertThatThrownBy(() -> commitSql(UPDATE))
        .hasFieldOrPropertyWithValue("kind", ServiceException.Kind.UNAVAILABLE)
        .hasMessageContaining("pulse postgres detach");
    assertThat(tracker.findProblem()).isPresent();

    restartReplicas(replicaIds);
    assertThat(cacheQuery(createPriceQuery(1))).isEqualTo("100");
    waitUntil(() -> tracker.findProblem().isEmpty());
    assertFresh(createPriceQuery(1), "100", UPDATE, "5");
  }

  /** A request that has waited for another one's run would otherwise wait for the store again. */
  @Test
  void readsSkipTheStoreAfterTimeoutAlthoughProbeSucceeds() throws Exception {
    cacheQuery(createPriceQuery(1));
    long startNs = System.nanoTime();
    cluster.getNetwork().isolateProcess(READER);
    try (AutoCloseable _ = cluster.getNetwork()::unblockTraffic) {
      assertUncacheable(createPriceQuery(2), "200", UnsavedReason.STORE_UNAVAILABLE);
    }
    waitUntil(() -> tracker.findProblem().isEmpty());

    Outcome outcome =
        cluster.invoke(READER, QUERY, createPriceQuery(2), StoreCluster.TIMEOUT).join();

    assumeTrue(System.nanoTime() - startNs < TimeUnit.SECONDS.toNanos(3), "the pause has ended");
    assertThat(outcome).hasFieldOrPropertyWithValue("reason", UnsavedReason.STORE_UNAVAILABLE);
    cacheQuery(createPriceQuery(2));
  }

  /** A leader without a majority answers reads too, but only until its lease ends. */
  @Test
  void readsSkipTheStoreWhileOnlyItsWritesTimeOut(@TempDir Path directory) throws Exception {
    // The default lease of an isolated holder ends before the write's timeout.
    try (var longLeaseCluster =
        new StoreCluster(
            directory,
            1,
            Map.of("app", 2),
            Map.of("lease", Map.of("duration", "4s")),
            TrackerTestBase::registerHandlers)) {
      assertReadsSkipStoreAfterWriteTimeout(longLeaseCluster);
    }
  }

  private static void assertReadsSkipStoreAfterWriteTimeout(StoreCluster cluster) throws Exception {
    var store = new StoreAccess(StoreClient.fromNode(cluster.getInstance(READER)));
    var guard = new GenerationGuard(store);
    long sourceId = 7;
    int script =
        addScript(context -> context.getStore().get(Generation.TABLE.getKey(sourceId)).toString());
    cluster.callUntilCached(READER, SCRIPT, script);
    cluster.callUntilCached(WRITER, SCRIPT, script);
    cluster.getNetwork().isolateProcess(WRITER); // The write waits for its lease.
    try (AutoCloseable _ = cluster.getNetwork()::unblockTraffic) {
      assertThatThrownBy(
          () ->
              guard.advanceStore(
                  sourceId,
                  Generation.INITIAL,
                  /* replacesToken= */ true,
                  store.getMonotonicNs() + StoreAccess.READ_TIMEOUT_NS));

      assertThatThrownBy(store::checkReadable).hasMessage(StoreAccess.OUTAGE_MESSAGE);
    }

    long deadlineNs = store.getMonotonicNs() + StoreCluster.TIMEOUT.toNanos();
    guard.checkCovered(
        sourceId, guard.overtakeCopies(sourceId, Generation.INITIAL, deadlineNs), deadlineNs);
    store.checkReadable();
  }

  /** The pool's timeout is shorter than the time for which commits otherwise await an election. */
  @Test
  void commitsReleaseExhaustedPoolWithoutQuorum() throws Exception {
    try (var pool = new HikariDataSource();
        var pooledTracker = new PostgresTracker(pool);
        var executor = Executors.newSingleThreadExecutor()) {
      pool.setJdbcUrl(server.getUrl());
      pool.setMaximumPoolSize(1);
      pool.setConnectionTimeout(2900);
      ServiceNode node = cluster.getInstance(WRITER);
      pooledTracker.runTransaction(node, session -> executeSql(session, UPDATE));
      var hasConnection = new CompletableFuture<String>();
      List<String> replicaIds = stopMajority();

      try (AutoCloseable _ = () -> restartReplicas(replicaIds)) {
        Future<?> commit =
            executor.submit(
                () ->
                    pooledTracker.runTransaction(
                        node,
                        session ->
                            hasConnection.complete(executeSql(session, "DELETE FROM prices"))));
        hasConnection.get(1, TimeUnit.MINUTES);
        try (Connection reader = pool.getConnection()) {
          assertThat(executeSql(reader, createPriceQuery(1).sql())).isEqualTo("5");
        }
        assertThatThrownBy(commit::get).hasMessageContaining("the store does not answer");
      }
    }
  }

  /** A surviving leader would rightly give grants until its own lease ends. */
  private static List<String> stopMajority() {
    String leaderId = cluster.awaitLeaderId(0);
    List<String> replicaIds =
        List.of(leaderId, leaderId.equals("store-0-0") ? "store-0-1" : "store-0-0");
    replicaIds.forEach(cluster::stopProcess);
    return replicaIds;
  }

  private static void restartReplicas(List<String> replicaIds) {
    replicaIds.forEach(cluster::startProcess);
    replicaIds.forEach(id -> waitUntil(cluster.getReplica(id)::isReady));
  }

  /** A pooler would give the session, with its locks, to another client. */
  @Test
  void leavesNoLockInTheSession() throws Exception {
    Attachment.detachDatabase(connection, _ -> {});
    Attachment.attachDatabase(connection, cluster.getInstance(WRITER));

    assertThat(executeSql(connection, "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'"))
        .isEqualTo("0");
  }

  /** A new store, which a reload of the cluster file can name, lacks the record. */
  @Test
  void refusesCommitAfterStoreIsReplaced() throws SQLException {
    commitSql(UPDATE);
    commitSql(UPDATE);
    long sourceId = Connections.queryLong(connection, "SELECT source_id FROM pulse.installation");
    cluster.evaluate(
        WRITER,
        context ->
            context
                .getStore()
                .commitAsync(new Batch().delete(SourceRecord.TABLE.getKey(sourceId)))
                .join());

    assertThatThrownBy(() -> commitSql("DELETE FROM prices"))
        .hasMessageContaining("attached to another cluster");
  }
}
