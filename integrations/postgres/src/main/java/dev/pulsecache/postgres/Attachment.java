package dev.pulsecache.postgres;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.runtime.ServiceNode;
import dev.pulsecache.store.client.StoreClient;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * Detaches a database from its cluster, and attaches it again. While it is detached, nothing
 * derived from it is cached, and commits need no barrier. Each method needs the schema's owner, and
 * an auto-commit connection that is closed afterwards.
 */
public final class Attachment {
  private static final String LOCK_SQL =
      "SELECT pg_advisory_lock('pulse.binding'::regclass::oid::int, 0)";
  private static final String LOCK_TIMEOUT_STATE = "55P03";
  private static final int MAX_ATTEMPT_COUNT = 30;

  /** Covers the interval of the lease check, and clocks that run at different rates. */
  private static final Duration SLACK = Duration.ofSeconds(2);

  /** Longer than a request's timeout, because a new process first loads classes and opens links. */
  private static final Duration STORE_TIMEOUT = Duration.ofSeconds(30);

  private Attachment() {}

  /**
   * Stops new results from being cached, waits until no instance can serve an old one, and then
   * stops enforcing the barrier. It needs no answer from the cluster. If it is interrupted, run it
   * again.
   *
   * @param waitListener receives the duration of the wait before that begins
   */
  public static void detachDatabase(Connection connection, Consumer<Duration> waitListener)
      throws SQLException, InterruptedException {
    PostgresSchema.checkVersion(connection);
    Connections.executeSql(connection, LOCK_SQL);
    if (Connections.queryBoolean(connection, "NOT (SELECT is_enforced FROM pulse.binding)")) {
      return;
    }
    String leaseMs =
        Connections.queryText(
            connection,
            "UPDATE pulse.installation SET cluster_id = NULL, is_detached = true RETURNING lease_ms");
    // An instance records its lease before it caches anything.
    Duration lease = Duration.ofMillis(Long.parseLong(requireNonNull(leaseMs)));
    if (lease.isPositive()) {
      Duration wait = DatabaseMonitor.LEASE_DURATION.plus(lease).plus(SLACK);
      waitListener.accept(wait);
      Thread.sleep(wait);
    }
    Connections.executeSql(
        connection,
        "UPDATE pulse.installation SET lease_ms = 0; UPDATE pulse.binding SET cluster_id = NULL, is_enforced = false");
  }

  /**
   * Attaches the database to the cluster of {@code node}, after the commits that are skipping the
   * barrier have ended. Idempotent.
   *
   * @throws SQLException also if the database is attached to another cluster
   * @throws dev.pulsecache.api.ServiceException if the store does not answer
   */
  public static void attachDatabase(Connection connection, ServiceNode node) throws SQLException {
    PostgresSchema.checkVersion(connection);
    Connections.executeSql(connection, LOCK_SQL);
    var store = new StoreAccess(StoreClient.fromNode(node));
    long clusterId =
        new SourceRegistry(store, _ -> {})
            .registerServer(
                Connections.queryLong(connection, "SELECT source_id FROM pulse.installation"),
                Connections.queryLong(connection, "SELECT pulse.get_server_id()"),
                0,
                store.getMonotonicNs() + STORE_TIMEOUT.toNanos());
    Connections.queryText(connection, "SELECT pulse.bind_cluster(?, 0)", clusterId);
    if (Connections.queryBoolean(
        connection, "(SELECT cluster_id = ? FROM pulse.installation)", clusterId)) {
      return;
    }
    // After an unfinished detach, the previous cluster may still hold results.
    if (Connections.queryBoolean(
        connection,
        "(SELECT is_enforced AND cluster_id IS DISTINCT FROM ? FROM pulse.binding)",
        clusterId)) {
      throw new SQLException(SourceRecord.describeOtherCluster());
    }
    enforceBarrier(connection, clusterId);
  }

  /** New commits wait behind the lock request, so each attempt is short. */
  private static void enforceBarrier(Connection connection, long clusterId) throws SQLException {
    for (int attempt = 1; ; attempt++) {
      try {
        Connections.executeSql(
            connection,
            """
            SELECT set_config('lock_timeout', '1s', true);
            UPDATE pulse.installation SET cluster_id = '%1$d', is_detached = false, schema_version = pg_current_xact_id();
            TRUNCATE pulse.binding;
            INSERT INTO pulse.binding VALUES ('%1$d', true)
            """
                .formatted(clusterId));
        return;
      } catch (SQLException e) {
        if (!LOCK_TIMEOUT_STATE.equals(e.getSQLState()) || attempt == MAX_ATTEMPT_COUNT) {
          throw e;
        }
      }
    }
  }
}
