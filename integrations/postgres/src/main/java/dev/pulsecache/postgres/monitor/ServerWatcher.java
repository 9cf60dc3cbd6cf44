package dev.pulsecache.postgres.monitor;

import dev.pulsecache.postgres.jdbc.Connections;
import dev.pulsecache.postgres.jdbc.DataSources;
import dev.pulsecache.postgres.jdbc.PostgresDriver;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import javax.sql.DataSource;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Waits on an idle connection outside the pool, which the server closes when it stops. So hits end
 * before a standby can be promoted, even if the pool has no connection for a poll. Not thread-safe.
 */
final class ServerWatcher {
  private static final Logger logger = LoggerFactory.getLogger(ServerWatcher.class);
  private static final int CHECK_INTERVAL_MS = 1000;

  /** Below the idle timeouts of common proxies, and at most half of that of the server. */
  private static final String PING_INTERVAL_MS_SQL =
      "SELECT least(15000, nullif(extract(epoch FROM current_setting('idle_session_timeout')::interval) * 500, 0))::bigint";

  private static final long RETRY_DELAY_NS = TimeUnit.SECONDS.toNanos(5);

  private final DataSource pool;
  private final LongSupplier startIdSupplier;
  private final LongSupplier clock;
  private long failedStartId;
  private long failedAtNs;

  /** {@code startIdSupplier} names the server of the cached results, or returns 0 for none. */
  ServerWatcher(DataSource pool, LongSupplier startIdSupplier, LongSupplier clock) {
    this.pool = pool;
    this.startIdSupplier = startIdSupplier;
    this.clock = clock;
  }

  private Connection openConnection() throws SQLException {
    Connection connection = DataSources.tryOpenUnpooled(pool);
    if (connection == null) {
      throw new SQLException("the pool's class is unknown: " + pool.getClass().getName());
    }
    return connection;
  }

  /** Blocks while it watches a server. Returns true if the connection to it has failed. */
  boolean awaitDisconnection() {
    long startId = startIdSupplier.getAsLong();
    if (startId == 0
        || (startId == failedStartId && clock.getAsLong() - failedAtNs < RETRY_DELAY_NS)) {
      return false;
    }
    boolean isWatching = false;
    try (Connection connection = openConnection()) {
      connection.setNetworkTimeout(Runnable::run, (int) Connections.QUERY_TIMEOUT.toMillis());
      if (Connections.queryLong(connection, "SELECT pulse.get_start_id()") != startId) {
        throw new SQLException("a new connection leads to another server than those of the pool");
      }
      long pingIntervalNs =
          TimeUnit.MILLISECONDS.toNanos(Connections.queryLong(connection, PING_INTERVAL_MS_SQL));
      long nextPingNs = clock.getAsLong();
      isWatching = true;
      while (startIdSupplier.getAsLong() == startId && !Thread.currentThread().isInterrupted()) {
        if (clock.getAsLong() >= nextPingNs) {
          Connections.executeSql(connection, "SELECT"); // Prevents a timeout of the idle session.
          nextPingNs = clock.getAsLong() + pingIntervalNs;
        }
        PostgresDriver.awaitNotifications(connection, CHECK_INTERVAL_MS);
      }
      return false;
    } catch (SQLException e) {
      if (!isWatching) {
        if (startId != failedStartId) {
          logger.info("Only the poll will notice when PostgreSQL stops: {}", e.toString());
        }
        failedStartId = startId;
        failedAtNs = clock.getAsLong();
      }
      return isWatching;
    }
  }
}
