package dev.pulsecache.postgres;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.pulsecache.api.ServiceException;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.runtime.store.StoreClient;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One instance's view of one database: whether it is attached to this cluster, and whether the
 * store answers. Thread-safe.
 *
 * <p>The instance holds a lease from the database. It drops every result derived from the database
 * when it sees that the database was detached or replaced, or has seen no confirmation for {@link
 * #LEASE_DURATION}. So {@code pulse postgres detach} needs no answer from the cluster.
 */
final class DatabaseMonitor implements AutoCloseable {
  static final Duration LEASE_DURATION = Duration.ofSeconds(10);

  private static final Logger logger = LoggerFactory.getLogger(DatabaseMonitor.class);
  private static final long POLL_INTERVAL_MS = 1000;
  private static final long TICK_INTERVAL_MS = 200;
  private static final long NO_LEASE = Long.MIN_VALUE;

  final StoreAccess store;
  final BlockWriter blockWriter;

  private final DataSource dataSource;
  private final SourceRegistry registry;
  private final BlockResolver resolver;
  private final ScheduledThreadPoolExecutor executor;

  /** The start of the last query that showed the database attached. */
  private final AtomicLong confirmedAtNs = new AtomicLong(NO_LEASE);

  /** Set before a run may obtain grants, and cleared before all grants are dropped. */
  private final AtomicBoolean mayHoldGrants = new AtomicBoolean();

  private volatile @Nullable Session acceptedSession;
  private volatile @Nullable String attachmentProblem;
  private volatile long probedAtNs;

  @GuardedBy("this")
  private @Nullable Future<?> binding;

  DatabaseMonitor(DataSource dataSource, StoreClient client) {
    this.dataSource = dataSource;
    // One thread for each periodic task and for binding, since each may block.
    this.executor =
        new ScheduledThreadPoolExecutor(
            4,
            Thread.ofPlatform().name("pulse-postgres-monitor").daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy());
    this.store = new StoreAccess(client);
    this.registry = new SourceRegistry(store);
    this.resolver = new BlockResolver(dataSource, store);
    this.blockWriter = new BlockWriter(store, registry, resolver, executor);
    scheduleTask(this::pollDatabase, POLL_INTERVAL_MS);
    scheduleTask(this::probeStore, TICK_INTERVAL_MS);
    scheduleTask(this::checkLease, TICK_INTERVAL_MS);
  }

  private void scheduleTask(Runnable task, long intervalMs) {
    Runnable guardedTask =
        () -> {
          try {
            task.run();
          } catch (RuntimeException | Error e) { // Either would cancel every later run.
            logger.warn("A background task of the PostgreSQL tracker failed", e);
          }
        };
    var _ =
        executor.scheduleWithFixedDelay(guardedTask, intervalMs, intervalMs, TimeUnit.MILLISECONDS);
  }

  /** Returns the last accepted session, which the next one probably equals, or null. */
  @Nullable Session beginRead() {
    if (!mayHoldGrants.get()) {
      mayHoldGrants.set(true);
    }
    return acceptedSession;
  }

  /** Renews the lease after a query that started at {@code startNs} showed an accepted session. */
  void renewLease(long startNs) {
    confirmedAtNs.accumulateAndGet(startNs, Math::max);
  }

  void forgetSession() {
    acceptedSession = null;
  }

  /** Makes the next read compare the store's record with the database again. */
  void forgetRegistration() {
    forgetSession();
    registry.forgetRegistration();
  }

  /**
   * Returns {@code session}, or its successor if the database first had to be bound to this
   * cluster, provided that queries in it may be cached.
   */
  Session acceptSession(Session session, InternalQueries queries, long startNs)
      throws SQLException, UncacheableException {
    checkProblem(session);
    Session current = session;
    if (!confirmAttachment(current, startNs)) {
      current = Session.fetch(queries);
      checkProblem(current);
      if (!confirmAttachment(current, startNs)) {
        throw new UncacheableException(
            UnsavedReason.DATABASE_DETACHED, "the database is not yet attached to this cluster");
      }
    }
    acceptedSession = current;
    return current;
  }

  private static void checkProblem(Session session) throws UncacheableException {
    if (session.problem() != null) {
      throw new UncacheableException(UnsavedReason.UNTRACKED_SESSION, session.problem());
    }
  }

  /** Renews the lease and returns true, or tries to bind the database and returns false. */
  @CanIgnoreReturnValue
  private boolean confirmAttachment(Session session, long startNs) throws UncacheableException {
    if (session.isDetached()) {
      throw reportDetached("the database is detached; run \"pulse postgres attach\"");
    }
    long previousSourceId = registry.getSourceId();
    if (previousSourceId != 0 && previousSourceId != session.sourceId()) {
      revokeResults();
    }
    long deadlineNs = store.getMonotonicNs() + StoreAccess.READ_TIMEOUT_NS;
    long clusterId =
        registry.registerServer(
            session.sourceId(), session.serverId(), session.clusterId(), deadlineNs);
    if (session.clusterId() != 0 && session.clusterId() != clusterId) {
      throw reportDetached(SourceRecord.describeOtherCluster());
    }
    attachmentProblem = null;
    long leaseMs = Math.ceilDiv(store.instance.getLeaseDurationNs(), 1_000_000);
    if (session.clusterId() == 0 || session.leaseMs() < leaseMs) {
      bindCluster(session.sourceId(), clusterId, leaseMs);
      return false;
    }
    renewLease(startNs);
    return true;
  }

  private UncacheableException reportDetached(String problem) {
    acceptedSession = null;
    attachmentProblem = problem;
    revokeResults();
    return new UncacheableException(UnsavedReason.DATABASE_DETACHED, problem);
  }

  /** Uses another connection, since the caller's may be read-only. Only one caller waits for it. */
  private void bindCluster(long sourceId, long clusterId, long leaseMs) {
    Future<?> task;
    synchronized (this) {
      if (binding != null && !binding.isDone()) {
        return;
      }
      task = executor.submit(() -> runBinding(sourceId, clusterId, leaseMs));
      binding = task;
    }
    StoreAccess.awaitCompletion(task, StoreAccess.READ_TIMEOUT_NS);
  }

  private void runBinding(long sourceId, long clusterId, long leaseMs) {
    try {
      Connections.useConnection(
          dataSource,
          /* isAutoCommit= */ true,
          connection -> {
            // The sessions of a reader may be read-only by default.
            Connections.executeSql(
                connection,
                "SET TRANSACTION READ WRITE; SELECT pulse.bind_cluster('%d', %d) FROM pulse.installation WHERE source_id = '%d'"
                    .formatted(clusterId, leaseMs, sourceId));
            return true;
          });
    } catch (SQLException e) {
      logger.warn("Cannot attach the database to this cluster: {}", e.toString());
    }
  }

  private void pollDatabase() {
    long sourceId = registry.getSourceId();
    if (sourceId == 0) {
      return;
    }
    try {
      Connections.useConnection(dataSource, /* isAutoCommit= */ true, this::pollSession);
      if (!store.isFailing()) {
        resolver.resolveBlocks(sourceId);
      }
    } catch (SQLException | ServiceException e) {
      logger.debug("Cannot poll the database or resolve its blocks", e);
    }
  }

  private boolean pollSession(Connection connection) throws SQLException {
    long startNs = store.getMonotonicNs();
    Session session;
    try {
      session = Session.fetch(new InternalQueries(connection, 0));
    } catch (UncacheableException e) {
      var _ = reportDetached(e.detail);
      return false;
    }
    try {
      return !session.isStandby() && confirmAttachment(session, startNs);
    } catch (UncacheableException e) {
      return false;
    }
  }

  private void probeStore() {
    long sourceId = registry.getSourceId();
    boolean wasFailing = store.isFailing();
    long nowNs = store.getMonotonicNs();
    if (sourceId != 0
        && (wasFailing || nowNs - probedAtNs >= TimeUnit.MILLISECONDS.toNanos(POLL_INTERVAL_MS))) {
      probedAtNs = nowNs;
      store.probeShard(sourceId);
      if (wasFailing && !store.isFailing()) {
        logger.info("The store answers again");
      }
    }
  }

  private void checkLease() {
    if (store.instance.isClosed()) {
      close();
      return;
    }
    long confirmedNs = confirmedAtNs.get();
    if (confirmedNs != NO_LEASE
        && store.getMonotonicNs() - confirmedNs > LEASE_DURATION.toNanos()
        && revokeResults()) {
      logger.warn(
          "Dropped the results derived from PostgreSQL, which has not answered for {}",
          LEASE_DURATION);
    }
  }

  /** Runs that are in progress are not saved either. Returns whether there may have been any. */
  @CanIgnoreReturnValue
  private boolean revokeResults() {
    if (confirmedAtNs.get() == NO_LEASE || !mayHoldGrants.getAndSet(false)) {
      return false;
    }
    byte[] key = SourceRecord.TABLE.getKey(registry.getSourceId()).toBytes();
    store.instance.revokeReads(call -> Arrays.equals(call.getArgument(), key));
    return true;
  }

  @Nullable String findProblem() {
    String problem = attachmentProblem;
    return problem == null && store.isFailing()
        ? StoreAccess.createUnavailableException().getMessage()
        : problem;
  }

  boolean isClosed() {
    return executor.isShutdown();
  }

  @Override
  public void close() {
    executor.shutdownNow();
    if (!store.instance.isClosed()) {
      revokeResults();
    }
  }
}
