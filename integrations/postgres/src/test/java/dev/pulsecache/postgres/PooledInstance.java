package dev.pulsecache.postgres;

import static dev.pulsecache.postgres.TrackerTestBase.SCRIPT;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.zaxxer.hikari.HikariDataSource;
import com.zaxxer.hikari.metrics.IMetricsTracker;
import dev.pulsecache.store.StoreCluster;
import java.util.concurrent.atomic.AtomicLong;
import org.postgresql.ds.PGSimpleDataSource;

/** The tracker of one instance, with a pool of one connection whose uses it counts. */
final class PooledInstance implements AutoCloseable {
  final HikariDataSource pool = new HikariDataSource();
  final PostgresTracker tracker = new PostgresTracker(pool);
  final AtomicLong borrowCount = new AtomicLong();
  final PGSimpleDataSource server;
  final String id;

  private final StoreCluster cluster;
  private final int script =
      TrackerTestBase.addQueryScript(tracker, "SELECT cents FROM prices WHERE id = 1");

  PooledInstance(StoreCluster cluster, String id, String url) {
    this.cluster = cluster;
    this.id = id;
    this.server = TrackerTestBase.createDataSource(url);
    pool.setDataSource(server);
    pool.setUsername("postgres");
    pool.setMaximumPoolSize(1);
    pool.setMetricsTrackerFactory(
        (_, _) ->
            new IMetricsTracker() {
              @Override
              public void recordConnectionAcquiredNanos(long elapsedNs) {
                borrowCount.incrementAndGet();
              }
            });
  }

  @CanIgnoreReturnValue
  String cacheResult() {
    return cluster.callUntilCached(id, SCRIPT, script);
  }

  boolean hasResult() {
    return cluster.isCached(id, SCRIPT, script);
  }

  @Override
  public void close() {
    tracker.close();
    pool.close();
  }
}
