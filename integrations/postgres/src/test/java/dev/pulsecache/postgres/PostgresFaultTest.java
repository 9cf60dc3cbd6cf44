package dev.pulsecache.postgres;

import static dev.pulsecache.postgres.TestSql.executeSql;
import static dev.pulsecache.store.StoreCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pulsecache.postgres.jdbc.Connections;
import dev.pulsecache.postgres.store.WriteIntent;
import dev.pulsecache.store.StoreCluster;
import dev.pulsecache.store.client.BlockValue;
import dev.pulsecache.store.client.ExternalKeys;
import dev.pulsecache.store.client.StoreClient;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class PostgresFaultTest extends TrackerTestBase {
  private static final String UPDATE = "UPDATE prices SET cents = 5 WHERE id = 1";

  /** Regression case 17. The pause outlasts a lease and two scans of the resolver. */
  @ParameterizedTest
  @CsvSource({"COMMIT, 5", "ROLLBACK, 100"})
  void writerPausesBetweenBarrierAndCommit(String ending, String expected) throws SQLException {
    cacheQuery(createPriceQuery(1));
    CommitBarrier barrier = prepareTransaction(UPDATE);
    barrier.releaseIfEnded();
    assertBlockedFor(2500);

    executeSql(connection, ending);
    assertThat(readPrice(1)).isEqualTo(expected);
    barrier.releaseIfEnded();
    assertThat(cacheQuery(createPriceQuery(1))).isEqualTo(expected);
  }

  @Test
  void writerIsKilledBetweenBarrierAndCommit() throws SQLException {
    cacheQuery(createPriceQuery(1));
    prepareTransaction(UPDATE);
    cluster.stopProcess(WRITER);
    connection.abort(Runnable::run);
    cluster.startProcess(WRITER);
    assertThat(cacheQuery(createPriceQuery(1))).isEqualTo("100");
  }

  @Test
  void blockSurvivesOriginFailover() throws SQLException {
    cacheQuery(createPriceQuery(1));
    prepareTransaction(UPDATE);
    String leaderId = cluster.awaitLeaderId(0);
    cluster.stopProcess(leaderId);
    cacheQuery(createPriceQuery(2));
    assertBlockedFor(500);

    connection.commit();
    assertThat(readPrice(1)).isEqualTo("5");
    assertThat(cacheQuery(createPriceQuery(1))).isEqualTo("5");
    cluster.startProcess(leaderId);
    waitUntil(cluster.getReplica(leaderId)::isReady);
  }

  @Test
  void serverCrashesBetweenBarrierAndCommit() throws Exception {
    cacheQuery(createPriceQuery(1));
    prepareTransaction(UPDATE);
    server.crashAndRestart();

    assertThatThrownBy(connection::commit).isInstanceOf(SQLException.class);
    assertThat(cacheQuery(createPriceQuery(1))).isEqualTo("100");
    commitSql(UPDATE);
    assertThat(readPrice(1)).isEqualTo("5");
  }

  @Test
  void trackedCommitIsNeverAsynchronous() throws SQLException {
    prepareTransaction("SET synchronous_commit = off; " + UPDATE);
    executeSql(connection, "SET CONSTRAINTS ALL IMMEDIATE");
    assertThat(executeSql(connection, "SHOW synchronous_commit")).isEqualTo("on");
  }

  @Test
  void unassignedTransactionIdHasEndedOnlyOnItsOwnServer() throws SQLException {
    long systemId =
        Long.parseLong(executeSql(connection, "SELECT system_identifier FROM pg_control_system()"));
    String sql = "SELECT pulse.has_ended('%d', '1073741824', false)";
    assertThat(executeSql(connection, sql.formatted(systemId))).isEqualTo("t");
    assertThat(executeSql(connection, sql.formatted(systemId + 1))).isEqualTo("f");
  }

  /** While a commit waits for a synchronous standby, it is recorded but not visible. */
  @Test
  void blockOutlastsCommitThatIsNotVisibleYet() throws Exception {
    try (var executor = Executors.newSingleThreadExecutor();
        Connection admin = server.openConnection()) {
      CommitBarrier barrier = prepareTransaction("SET synchronous_commit = on; " + UPDATE);
      executeSql(admin, "ALTER SYSTEM SET synchronous_commit = local");
      executeSql(admin, "ALTER SYSTEM SET synchronous_standby_names = absent");
      executeSql(admin, "SELECT pg_reload_conf()");
      try {
        waitUntil(() -> executeSql(admin, "SHOW synchronous_standby_names").equals("absent"));
        executeSql(admin, "CHECKPOINT"); // The checkpointer publishes the setting.
        var _ = executor.submit(() -> executeSql(connection, "COMMIT"));
        String countSql = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'";
        waitUntil(() -> executeSql(admin, countSql).equals("1"));
        barrier.releaseIfEnded();
        assertBlockedFor(500);
      } finally {
        executeSql(admin, "ALTER SYSTEM RESET ALL");
        executeSql(admin, "SELECT pg_reload_conf()");
      }
    }
    assertThat(cacheQuery(createPriceQuery(1))).isEqualTo("5");
  }

  @Test
  void failedTransactionRollsBack() {
    assertThatThrownBy(
            () ->
                tracker.runTransaction(
                    cluster.getInstance(WRITER),
                    session -> executeSql(session, UPDATE + "; SELECT 1 / 0")))
        .hasMessageContaining("division by zero");
    assertThat(cacheQuery(createPriceQuery(1))).isEqualTo("100");
  }

  @Test
  void readsAreFreshUnderConcurrentWrites() throws Exception {
    String increment = "UPDATE prices SET cents = cents + 1 WHERE id = 1 RETURNING cents";
    List<Future<?>> clients = new ArrayList<>();
    try (var executor = Executors.newCachedThreadPool()) {
      for (int index = 0; index < 4; index++) {
        clients.add(
            executor.submit(
                () -> {
                  for (int count = 0; count < 30; count++) {
                    cacheQuery(createPriceQuery(1));
                    int cents = Integer.parseInt(cluster.call(WRITER, EXECUTE, increment));
                    assertThat(Integer.parseInt(readPrice(1))).isGreaterThanOrEqualTo(cents);
                  }
                }));
      }
    }
    for (Future<?> client : clients) {
      client.get();
    }
    assertThat(readPrice(1)).isEqualTo("220");
  }

  /** The last transaction is never released, so only the resolver can delete its block. */
  @Test
  void sharedBlockOutlastsEveryTransactionThatJoinedIt() throws SQLException {
    cacheQuery(createPriceQuery(1));
    connection.setAutoCommit(false);
    waitUntil(
        () -> {
          for (int count = 0; count < 100; count++) {
            executeSql(connection, UPDATE);
            CommitBarrier barrier =
                tracker.prepareCommit(cluster.getInstance(WRITER), connection).orElseThrow();
            if (count >= 20 && hasOnlySharedKeyBlocks()) {
              return true;
            }
            connection.rollback();
            barrier.release();
          }
          return false;
        });
    assertBlockedFor(3500);
    connection.commit();
    assertThat(readPrice(1)).isEqualTo("5");
    assertThat(cacheQuery(createPriceQuery(1))).isEqualTo("5");
  }

  /** An open group also has the id {@link WriteIntent#SHARED}, but its row lists no keys. */
  private boolean hasOnlySharedKeyBlocks() throws SQLException {
    var store =
        StoreClient.fromNode(cluster.getInstance(WRITER))
            .createDetachedStore(StoreCluster.TIMEOUT.toNanos());
    var blocks = listBlocks();
    for (WriteIntent block : blocks) {
      var row = store.get(ExternalKeys.BLOCKS.getKey(block.sourceId(), block.blockId()));
      if (block.transactionId() != WriteIntent.SHARED
          || row.isEmpty()
          || Arrays.equals(row.get(), BlockValue.OPEN_GROUP.encode())) {
        return false;
      }
    }
    return !blocks.isEmpty();
  }

  @Test
  void groupMemberStaysBlockedAcrossFailover() throws Exception {
    cacheQuery(createPriceQuery(1));
    connection.setAutoCommit(false);
    executeSql(connection, UPDATE);
    String changes = executeSql(connection, "SELECT pulse.get_changes()");
    connection.rollback();
    var nextKey = new AtomicLong(1);
    Runnable otherCommit =
        () ->
            tracker
                .passBarrier(cluster.getInstance(WRITER), changes + " " + nextKey.getAndIncrement())
                .release();
    String leaderId = cluster.awaitLeaderId(0);
    try (var executor = Executors.newFixedThreadPool(20)) {
      waitUntil(
          () -> {
            executor.invokeAll(Collections.nCopies(200, Executors.callable(otherCommit)));
            return tryPrepareAsGroupMember();
          });
    }

    cluster.stopProcess(leaderId);
    assertBlockedFor(2500);
    cacheQuery(createPriceQuery(2));
    connection.commit();

    assertThat(readPrice(1)).isEqualTo("5");
    assertThat(cacheQuery(createPriceQuery(1))).isEqualTo("5");
    cluster.startProcess(leaderId);
    waitUntil(cluster.getReplica(leaderId)::isReady);
  }

  /** Rolls back and returns false if the transaction got a block of its own. */
  private boolean tryPrepareAsGroupMember() throws SQLException {
    CommitBarrier barrier =
        prepareTransaction("UPDATE prices SET cents = 5, category = random()::text WHERE id = 1");
    long transactionId = Connections.queryLong(connection, "SELECT pg_current_xact_id()");
    if (listBlocks().stream().noneMatch(block -> block.transactionId() == transactionId)) {
      return true;
    }
    connection.rollback();
    barrier.release();
    return false;
  }

  private static void assertBlockedFor(long durationMs) {
    long endNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(durationMs);
    do {
      assertThat(readPrice(1)).isEqualTo("100");
      assertThat(isCached(createPriceQuery(1))).isFalse();
    } while (System.nanoTime() < endNs);
  }
}
