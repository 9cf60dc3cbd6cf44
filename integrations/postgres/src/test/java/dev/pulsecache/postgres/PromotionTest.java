package dev.pulsecache.postgres;

import static dev.pulsecache.postgres.TestSql.executeSql;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The bound on hits after a lagging standby is promoted beside a primary that is not fenced. */
final class PromotionTest extends TrackerTestBase {
  /** For the 100 ms between two checks of the timeout, and for a loaded machine. */
  private static final Duration SLACK = Duration.ofMillis(500);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void hitsOfTheOldPrimaryEndWithinTwoSeconds(boolean isPrimarySilent) throws Exception {
    cacheQuery(createPriceQuery(1));
    var pool = new TestDataSource(server.getUrl());
    try (PostgresServer standby = server.startStandby();
        var reader = PostgresTracker.createForTrustedPool(pool, Set.of())) {
      standby.promote();
      commitSql("UPDATE prices SET cents = 5");
      int script = addQueryScript(reader, createPriceQuery(1).sql());
      assertThat(cluster.callUntilCached(READER, SCRIPT, script)).isEqualTo("5");

      if (isPrimarySilent) {
        // The poll waits for a connection without a timeout, so it never reaches the new primary.
        pool.setupSql = "SELECT pg_advisory_lock_shared(1)";
        executeSql(connection, "SELECT pg_advisory_lock(1)");
      }
      long startNs = System.nanoTime();
      Thread.sleep(isPrimarySilent ? SLACK : Duration.ZERO);
      pool.setUrl(standby.getUrl());
      Thread.sleep(Duration.ofSeconds(2).plus(SLACK).minusNanos(System.nanoTime() - startNs));

      assertThat(cluster.call(READER, SCRIPT, script)).isEqualTo("100");
    }
  }
}
