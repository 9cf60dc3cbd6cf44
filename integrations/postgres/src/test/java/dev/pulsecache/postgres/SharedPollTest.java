package dev.pulsecache.postgres;

import static dev.pulsecache.postgres.TestSql.executeSql;
import static dev.pulsecache.store.StoreCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.postgres.generation.Generation;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One instance polls for another, which keeps every bound of an own poll. */
final class SharedPollTest extends TrackerTestBase {
  /** Of 16 uses of the two pools. */
  private static final int MAX_CHECK_COUNT = 3;

  private static int databaseCount;

  @AutoClose private PooledInstance first;
  @AutoClose private PooledInstance second;
  @AutoClose private Connection admin;
  private PooledInstance poller;
  private PooledInstance follower;

  @BeforeAll
  static void createRole() throws SQLException {
    try (Connection session = server.openConnection()) {
      executeSql(session, "CREATE ROLE restricted LOGIN");
    }
  }

  /**
   * Returns once one instance has kept its result with one check of its pool a second, while the
   * other polled for over two seconds.
   */
  @BeforeEach
  void waitUntilOneInstanceFollows() throws SQLException {
    var database = StoreCopyTest.createDatabase(connection, "polled_" + databaseCount++);
    admin = database.getConnection();
    first = new PooledInstance(cluster, WRITER, database.getUrl());
    second = new PooledInstance(cluster, READER, database.getUrl());
    waitUntil(
        () -> {
          first.cacheResult();
          second.cacheResult();
          long firstCount = first.borrowCount.get();
          long secondCount = second.borrowCount.get();
          waitUntil(
              () ->
                  first.borrowCount.get() + second.borrowCount.get()
                      > firstCount + secondCount + 15);
          boolean isFirstFollower = first.borrowCount.get() <= firstCount + MAX_CHECK_COUNT;
          poller = isFirstFollower ? second : first;
          follower = isFirstFollower ? first : second;
          return (isFirstFollower || second.borrowCount.get() <= secondCount + MAX_CHECK_COUNT)
              && follower.hasResult();
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void followerTakesOverFromFailedPoller(boolean hasPollerExited) throws SQLException {
    try (Connection _ = poller.pool.getConnection()) { // The poller waits for a connection.
      if (hasPollerExited) {
        poller.tracker.close();
      }
      long number = Generation.fetch(admin).number();
      long borrowCount = follower.borrowCount.get();

      waitUntil(
          () ->
              follower.borrowCount.get() > borrowCount + 8
                  && Generation.fetch(admin).number() > number + 1);

      follower.cacheResult();
    }
  }

  @Test
  void lastReportExpiresIfNoInstanceCanPoll() throws Exception {
    try (Connection _ = follower.pool.getConnection();
        Connection _ = poller.pool.getConnection()) {
      Thread.sleep(2500); // The bound of 2 s, and the slack of PromotionTest.

      assertThat(follower.hasResult()).isFalse();
    }
  }

  /** The follower cannot poll, so only the report can end its hits. */
  @Test
  void reportOfDetachedDatabaseConfirmsNothing() throws Exception {
    try (Connection _ = follower.pool.getConnection()) {
      executeSql(admin, "UPDATE pulse.installation SET is_detached = true");
      Thread.sleep(2500);

      assertThat(follower.hasResult()).isFalse();
    }
  }

  @Test
  void followerDropsResultsWhenItsPoolGetsAnotherRole() throws SQLException {
    follower.pool.getHikariConfigMXBean().setUsername("restricted");
    follower.pool.getHikariPoolMXBean().softEvictConnections();

    waitUntil(() -> !follower.hasResult());
  }

  /** As when each instance has a pooler behind one URL, and only one of them has switched. */
  @Test
  void followerNoticesThatItsPoolReachesAnotherServer() throws Exception {
    try (PostgresServer standby = server.startStandby()) {
      standby.promote();
      poller.tracker.runTransaction(
          cluster.getInstance(poller.id),
          session -> executeSql(session, "UPDATE prices SET cents = 5"));
      assertThat(follower.cacheResult()).isEqualTo("5");

      follower.server.setUrl(
          standby.getUrl().replace("/postgres?", "/" + admin.getCatalog() + "?"));
      follower.pool.getHikariPoolMXBean().softEvictConnections();

      waitUntil(() -> !follower.hasResult());
    }
  }

  @Test
  void pollerResolvesBlockOfFollower() throws SQLException {
    admin.setAutoCommit(false);
    executeSql(admin, "UPDATE prices SET cents = 5");
    assertThat(follower.tracker.prepareCommit(cluster.getInstance(follower.id), admin)).isPresent();
    admin.commit();

    assertThat(follower.cacheResult()).isEqualTo("5");
  }
}
