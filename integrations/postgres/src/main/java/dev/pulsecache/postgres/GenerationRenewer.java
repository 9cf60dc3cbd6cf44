package dev.pulsecache.postgres;

import static java.util.Objects.requireNonNullElse;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/**
 * Advances the {@link Generation} of one instance's database: before the instance caches anything,
 * and then so often that a copy of the running store is outdated before it has started.
 * Thread-safe.
 */
final class GenerationRenewer {
  /** For the instance that advanced last. The others wait twice as long, and so rarely compete. */
  private static final long INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

  private record Observation(long sourceId, long clusterId, Generation recorded) {}

  private final DataSource dataSource;
  private final StoreAccess store;
  private final GenerationGuard guard;
  private final AtomicReference<@Nullable Observation> pendingObservation = new AtomicReference<>();

  /** The database whose generation this instance has advanced, or 0. */
  private volatile long advancedSourceId;

  /** The database whose generation the store does not cover, or 0. */
  private volatile long refusedSourceId;

  private volatile boolean hasCheckFailed;
  private volatile long highestNumber;

  @GuardedBy("this")
  private Generation lastRecorded = Generation.INITIAL;

  @GuardedBy("this")
  private long dueAtNs;

  GenerationRenewer(DataSource dataSource, StoreAccess store, GenerationGuard guard) {
    this.dataSource = dataSource;
    this.store = store;
    this.guard = guard;
  }

  /** Records the generation of a database that is attached to this cluster, or about to be. */
  void observeGeneration(long sourceId, long clusterId, Generation recorded) {
    // The database has lost commits, so a copy may match it again. Sessions can be 1 out of order.
    if (hasAdvanced(sourceId) && recorded.number() < highestNumber - 1) {
      advancedSourceId = 0;
    }
    pendingObservation.set(new Observation(sourceId, clusterId, recorded));
  }

  boolean hasAdvanced(long sourceId) {
    return advancedSourceId == sourceId;
  }

  boolean isRefused(long sourceId) {
    return refusedSourceId == sourceId;
  }

  /** Returns whether the store has not answered about the last observation. */
  boolean hasCheckFailed() {
    return hasCheckFailed;
  }

  /** Checks the last observation against the store, and advances the generation if that is due. */
  synchronized void renewGeneration() throws SQLException {
    Observation observation = pendingObservation.getAndSet(null);
    if (observation == null || !checkRecorded(observation.sourceId, observation.recorded)) {
      return;
    }
    long nowNs = store.getMonotonicNs();
    if (!observation.recorded.equals(lastRecorded)) {
      lastRecorded = observation.recorded;
      highestNumber = Math.max(highestNumber, lastRecorded.number());
      dueAtNs = nowNs + 2 * INTERVAL_NS;
    }
    if (hasAdvanced(observation.sourceId) && nowNs < dueAtNs) {
      return;
    }
    Generation stored =
        guard.advanceStore(observation.sourceId, observation.recorded, getDeadlineNs());
    Generation recorded =
        Connections.useConnectionWithTimeout(
            dataSource,
            DatabaseMonitor.POLL_TIMEOUT,
            connection -> advanceDatabase(connection, observation, stored));
    if (recorded.number() > observation.recorded.number()
        && checkRecorded(observation.sourceId, recorded)) {
      highestNumber = recorded.number();
      advancedSourceId = observation.sourceId;
      lastRecorded = recorded;
      dueAtNs = nowNs + INTERVAL_NS;
    }
  }

  private boolean checkRecorded(long sourceId, Generation recorded) {
    boolean hasAnswer = false;
    try {
      boolean isCovered = guard.isCovered(sourceId, recorded, getDeadlineNs());
      hasAnswer = true;
      refusedSourceId = isCovered ? 0 : sourceId;
      return isCovered;
    } finally {
      hasCheckFailed = !hasAnswer;
    }
  }

  private long getDeadlineNs() {
    return store.getMonotonicNs() + StoreAccess.READ_TIMEOUT_NS;
  }

  /** Returns the database's generation afterwards, or the observed one if it is not attached. */
  private static Generation advanceDatabase(
      Connection connection, Observation observation, Generation stored) throws SQLException {
    connection.setAutoCommit(false);
    // The pool's sessions may be read-only or serializable, and a synchronous standby may be down.
    Connections.executeSql(
        connection,
        "SET TRANSACTION ISOLATION LEVEL READ COMMITTED, READ WRITE; SET LOCAL synchronous_commit = local");
    String recorded =
        Connections.queryText(
            connection,
            "SELECT pulse.advance_generation(?, ?) FROM pulse.installation WHERE source_id = ? AND cluster_id = ?",
            stored.number(),
            stored.token(),
            observation.sourceId,
            observation.clusterId);
    connection.commit();
    return requireNonNullElse(Generation.parse(recorded), observation.recorded);
  }
}
