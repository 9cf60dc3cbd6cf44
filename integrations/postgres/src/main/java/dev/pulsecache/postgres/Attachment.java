package dev.pulsecache.postgres;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.postgres.generation.Generation;
import dev.pulsecache.postgres.generation.GenerationGuard;
import dev.pulsecache.postgres.generation.RecoveryEpoch;
import dev.pulsecache.postgres.jdbc.Connections;
import dev.pulsecache.postgres.monitor.DatabaseMonitor;
import dev.pulsecache.postgres.store.SourceRecord;
import dev.pulsecache.postgres.store.SourceRegistry;
import dev.pulsecache.postgres.store.StoreAccess;
import dev.pulsecache.runtime.ServiceNode;
import dev.pulsecache.store.client.StoreClient;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * Detaches a database from its cluster, and attaches it again. While it is detached, nothing
 * derived from it is cached, and commits need no barrier. Each method needs the schema's owner, and
 * an auto-commit connection. They keep no state in its session, which a pooler may replace.
 */
public final class Attachment {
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
    while (Connections.queryBoolean(connection, "(SELECT is_enforced FROM pulse.binding)")) {
      tryDetach(connection, waitListener);
    }
  }

  /**
   * Leaves the barrier enforced if the database is attached meanwhile, which writes the binding.
   */
  private static void tryDetach(Connection connection, Consumer<Duration> waitListener)
      throws SQLException, InterruptedException {
    long bindingVersion = Connections.queryLong(connection, "SELECT xmin FROM pulse.binding");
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
        """
        DO $$ BEGIN
          PERFORM FROM pulse.installation FOR UPDATE;
          UPDATE pulse.binding SET cluster_id = NULL, is_enforced = false WHERE xmin = '%d'::xid;
          UPDATE pulse.installation SET lease_ms = 0 WHERE FOUND;
        END $$
        """
            .formatted(bindingVersion));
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
    var store = new StoreAccess(StoreClient.fromNode(node));
    long sourceId = Connections.queryLong(connection, "SELECT source_id FROM pulse.installation");
    long deadlineNs = store.getMonotonicNs() + STORE_TIMEOUT.toNanos();
    long clusterId =
        new SourceRegistry(store, _ -> {})
            .registerServer(
                sourceId,
                Connections.queryLong(connection, "SELECT pulse.get_server_id()"),
                Connections.queryLong(connection, "SELECT pulse.get_start_id()"),
                0,
                deadlineNs);
    Connections.queryText(connection, "SELECT pulse.bind_cluster(?, 0)", clusterId);
    var guard = new GenerationGuard(store);
    if (!isAttached(connection, clusterId)) {
      Generation generation = Generation.fetch(connection);
      boolean isEnforced =
          Connections.queryBoolean(connection, "(SELECT is_enforced FROM pulse.binding)");
      enforceBarrier(
          connection,
          clusterId,
          RecoveryEpoch.fetchIncarnation(store, deadlineNs),
          generation,
          isEnforced ? generation : guard.overtakeCopies(sourceId, generation, deadlineNs));
      if (!isAttached(connection, clusterId)) {
        throw new SQLException(SourceRecord.describeOtherCluster());
      }
    }
    if (!guard.isCovered(
        sourceId, Generation.fetch(connection), store.getMonotonicNs() + STORE_TIMEOUT.toNanos())) {
      throw new SQLException(GenerationGuard.COPY_MESSAGE);
    }
  }

  private static boolean isAttached(Connection connection, long clusterId) throws SQLException {
    return Connections.queryBoolean(
        connection, "(SELECT cluster_id = ? FROM pulse.installation)", clusterId);
  }

  /** New commits wait behind the lock request, so each attempt is short. */
  private static void enforceBarrier(
      Connection connection, long clusterId, long incarnation, Generation recorded, Generation next)
      throws SQLException {
    for (int attempt = 1; ; attempt++) {
      try {
        Connections.executeSql(
            connection,
            """
            DO $$ BEGIN
              SET LOCAL lock_timeout = '1s';
              PERFORM FROM pulse.installation FOR UPDATE;
              -- After an unfinished detach, the previous cluster may still hold results.
              IF NOT EXISTS (SELECT FROM pulse.binding WHERE is_enforced AND cluster_id IS DISTINCT FROM '%1$d') THEN
                UPDATE pulse.installation SET cluster_id = '%1$d', is_detached = false, schema_version = pg_current_xact_id();
                PERFORM pulse.advance_generation('%2$d', '%3$d') FROM pulse.binding WHERE NOT is_enforced;
                PERFORM setval(to_regclass('pulse.lease_holder'), '%4$d') FROM pulse.binding WHERE NOT is_enforced;
                PERFORM pulse.require_durable_commit();
                TRUNCATE pulse.binding;
                INSERT INTO pulse.binding VALUES ('%1$d', true);
              END IF;
            END $$
            """
                .formatted(clusterId, recorded.encode(), next.encode(), incarnation));
        return;
      } catch (SQLException e) {
        if (!Connections.LOCK_TIMEOUT_STATE.equals(e.getSQLState())
            || attempt == MAX_ATTEMPT_COUNT) {
          throw e;
        }
      }
    }
  }
}
