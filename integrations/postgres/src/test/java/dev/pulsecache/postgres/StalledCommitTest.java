package dev.pulsecache.postgres;

import static dev.pulsecache.postgres.TestSql.executeSql;
import static dev.pulsecache.store.StoreCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.zaxxer.hikari.HikariDataSource;
import dev.pulsecache.postgres.store.StoreAccess;
import dev.pulsecache.store.StoreCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Commits whose barrier waits for an isolated holder, whose lease outlasts the test. */
final class StalledCommitTest extends TrackerTestBase {
  @AutoClose private static StoreCluster longLeaseCluster;

  @AutoClose private final ExecutorService executor = Executors.newCachedThreadPool();

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    longLeaseCluster =
        new StoreCluster(
            directory,
            1,
            Map.of("app", 2),
            Map.of("lease", Map.of("duration", "60s", "link_timeout", "20s")),
            TrackerTestBase::registerHandlers);
  }

  @BeforeEach
  void isolateHolder() {
    longLeaseCluster.getInstance(READER).clearCache(_ -> true).join();
    longLeaseCluster.callUntilCached(READER, QUERY, createPriceQuery(1));
    longLeaseCluster.getNetwork().isolateProcess(READER);
  }

  @AfterEach
  void reconnectHolder() {
    longLeaseCluster.getNetwork().unblockTraffic();
  }

  @Test
  void waitsWhileNoPoolIsExhausted() throws Exception {
    Future<?> first = startIncrement(tracker, 1);
    Future<?> second = startIncrement(tracker, 1);
    assertThatThrownBy(() -> first.get(2, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);

    reconnectHolder();
    first.get();
    second.get();
    assertThat(longLeaseCluster.call(READER, QUERY, createPriceQuery(1))).isEqualTo("102");
  }

  @Test
  void releasesExhaustedPool() throws Exception {
    try (var pool = new HikariDataSource();
        var pooledTracker = new PostgresTracker(pool)) {
      pool.setJdbcUrl(server.getUrl());
      pool.setMaximumPoolSize(2);
      List<Future<?>> commits = startIncrements(pooledTracker, 6);
      waitUntil(() -> pool.isRunning() && pool.getHikariPoolMXBean().getActiveConnections() == 2);

      try (Connection reader = pool.getConnection()) {
        assertThat(executeSql(reader, createPriceQuery(1).sql())).isEqualTo("100");
      }
      assertShed(commits);
      waitUntil(() -> canCommitOtherRow(pooledTracker));
    }
  }

  /** This data source has no limit, like the tracker's view of the pool of another process. */
  @Test
  void releasesRowLockForWhichManySessionsWait() throws Exception {
    assertShed(startIncrements(tracker, 10));

    reconnectHolder();
    assertThat(longLeaseCluster.callUntilCached(READER, QUERY, createPriceQuery(1)))
        .isEqualTo("100");
    startIncrement(tracker, 1).get();
    assertThat(longLeaseCluster.call(READER, QUERY, createPriceQuery(1))).isEqualTo("101");
  }

  private static void assertShed(List<Future<?>> commits) {
    for (Future<?> commit : commits) {
      assertThatThrownBy(commit::get).hasMessageContaining("too many database connections");
    }
  }

  private boolean canCommitOtherRow(PostgresTracker writer) {
    Future<?> commit = startIncrement(writer, 2);
    StoreAccess.awaitCompletion(commit, StoreCluster.TIMEOUT.toNanos());
    return commit.state() == Future.State.SUCCESS;
  }

  private List<Future<?>> startIncrements(PostgresTracker writer, int count) {
    return Stream.<Future<?>>generate(() -> startIncrement(writer, 1)).limit(count).toList();
  }

  private Future<?> startIncrement(PostgresTracker writer, int id) {
    return executor.submit(
        () ->
            writer.runTransaction(
                longLeaseCluster.getInstance(WRITER),
                session ->
                    executeSql(session, "UPDATE prices SET cents = cents + 1 WHERE id = " + id)));
  }

  @Test
  void rollsBackTransactionWhoseHandlerEndsDuringTheBarrier() throws Exception {
    Future<?> transaction =
        longLeaseCluster.evaluate(
            WRITER,
            context -> {
              Future<?> started =
                  executor.submit(
                      () ->
                          tracker.runTransaction(
                              context, session -> executeSql(session, "DELETE FROM prices")));
              StoreAccess.awaitCompletion(started, TimeUnit.MILLISECONDS.toNanos(500));
              return started;
            });

    reconnectHolder();

    assertThatThrownBy(transaction::get).hasCauseInstanceOf(IllegalStateException.class);
    assertThat(longLeaseCluster.callUntilCached(READER, QUERY, createPriceQuery(1)))
        .isEqualTo("100");
  }
}
