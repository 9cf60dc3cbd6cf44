package dev.pulsecache.postgres.monitor;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pulsecache.api.ServiceException;
import dev.pulsecache.postgres.barrier.BlockResolver;
import dev.pulsecache.postgres.barrier.BlockWriter;
import dev.pulsecache.postgres.barrier.CommitGuard;
import dev.pulsecache.postgres.generation.GenerationGuard;
import dev.pulsecache.postgres.generation.GenerationRenewer;
import dev.pulsecache.postgres.generation.ServiceKey;
import dev.pulsecache.postgres.generation.StoreLease;
import dev.pulsecache.postgres.jdbc.Connections;
import dev.pulsecache.postgres.jdbc.Connections.SqlCloseable;
import dev.pulsecache.postgres.jdbc.DataSources;
import dev.pulsecache.postgres.jdbc.PostgresDriver;
import dev.pulsecache.postgres.jdbc.PostgresDriver.TransactionState;
import dev.pulsecache.postgres.jdbc.UncacheableException;
import dev.pulsecache.postgres.session.InternalQueries;
import dev.pulsecache.postgres.session.Session;
import dev.pulsecache.postgres.session.SessionCache;
import dev.pulsecache.postgres.store.SourceRecord;
import dev.pulsecache.postgres.store.SourceRegistry;
import dev.pulsecache.postgres.store.StalledCommits;
import dev.pulsecache.postgres.store.StoreAccess;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.store.client.StoreClient;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One instance's view of one database: its server, its schema version, and whether it is attached
 * to this cluster. Thread-safe.
 *
 * <p>The instance holds a lease from the database. It drops every result derived from the database
 * when it sees that the database was detached or replaced, when a poll fails, when the server
 * closes the connection of the {@link ServerWatcher}, and when no poll has succeeded for {@link
 * #POLL_TIMEOUT}. So {@code pulse postgres detach} needs no answer from the cluster. While the poll
 * waits for a connection, the borrowers of the pool's connections poll in its place. The results
 * are also dropped when the {@link StoreLease} expires. A poll of another instance can replace an
 * own one; see {@link SharedPoll}.
 */
public final class DatabaseMonitor implements AutoCloseable {
  /** The longest time for which any release keeps results without a confirmation. */
  public static final Duration LEASE_DURATION = Duration.ofSeconds(10);

  static final long POLL_INTERVAL_MS = 250;

  private static final Logger logger = LoggerFactory.getLogger(DatabaseMonitor.class);
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(2);
  private static final long POLL_OVERDUE_NS = TimeUnit.MILLISECONDS.toNanos(2 * POLL_INTERVAL_MS);
  private static final long POOL_CHECK_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);
  private static final long RESOLVER_INTERVAL_MS = 1000;
  private static final long TICK_INTERVAL_MS = 100;
  private static final long NO_LEASE = Long.MIN_VALUE;
  private static final long NOT_WAITING = Long.MAX_VALUE;
  private static final String DETACHED_MESSAGE =
      "the database is detached; run \"pulse postgres attach\"";
  private static final String LOCK_WAITERS_SQL =
      "SELECT count(*) FROM pg_catalog.pg_locks WHERE extract(epoch FROM clock_timestamp() - waitstart) * 1e9 >= ?";

  public final StoreAccess store;
  public final BlockWriter blockWriter;
  public final CommitGuard commitGuard;
  public final SessionCache sessions;

  private final DataSource dataSource;
  private final SourceRegistry registry;
  private final BlockResolver resolver;
  private final GenerationRenewer generationRenewer;
  private final StoreLease storeLease;
  private final ServerWatcher watcher;
  private final SharedPoll sharedPoll;
  private final PreparedTransactions preparedTransactions;
  private final ScheduledThreadPoolExecutor executor;

  /**
   * The database of the data source, or 0. Until a poll has shown it, the first one that was used.
   */
  private final AtomicLong sourceId = new AtomicLong();

  /** Other databases, to which a routing data source has led. */
  private final Set<Long> otherSourceIds = ConcurrentHashMap.newKeySet();

  /** The start of the last fetch of a session that showed the database attached. */
  private final AtomicLong confirmedAtNs = new AtomicLong(NO_LEASE);

  /** Set after a run has obtained grants, and cleared before all grants are dropped. */
  private final AtomicBoolean mayHoldGrants = new AtomicBoolean();

  private final AtomicLong serverId = new AtomicLong();
  private final AtomicLong overduePollClaimedAtNs = new AtomicLong(NO_LEASE);
  private final AtomicBoolean isPollRequested = new AtomicBoolean();
  private final Semaphore publicationPermit = new Semaphore(1);
  private volatile Session.@Nullable Database confirmedDatabase;
  private volatile @Nullable String attachmentProblem;
  private volatile long connectionRequestedAtNs = NOT_WAITING;
  private volatile long lockWaiterCount;
  private volatile long nextPoolCheckNs = Long.MIN_VALUE;

  /** The server of the last admitted read, or 0. */
  private volatile long watchedStartId;

  /** The number of changes of defaults that a barrier has followed. */
  private volatile long invalidatedChangeCount;

  public DatabaseMonitor(DataSource dataSource, Set<String> poolSettings, StoreClient client) {
    this.dataSource = dataSource;
    // One thread for each periodic task, a requested poll and a publication, since each may block.
    this.executor =
        new ScheduledThreadPoolExecutor(
            9,
            Thread.ofPlatform().name("pulse-postgres-monitor").daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy());
    this.sessions = new SessionCache(poolSettings);
    this.store = new StoreAccess(client);
    this.registry = new SourceRegistry(store, id -> sourceId.compareAndSet(0, id));
    this.resolver = new BlockResolver(dataSource, store);
    var generationGuard = new GenerationGuard(store);
    this.storeLease = new StoreLease(store);
    this.generationRenewer =
        new GenerationRenewer(
            dataSource,
            store,
            generationGuard,
            storeLease,
            () -> connectionRequestedAtNs < store.getMonotonicNs() - POLL_OVERDUE_NS);
    this.commitGuard = new CommitGuard(dataSource, store, generationGuard, generationRenewer);
    this.watcher = new ServerWatcher(dataSource, () -> watchedStartId, store::getMonotonicNs);
    this.blockWriter = new BlockWriter(store, registry, resolver, executor);
    this.sharedPoll = new SharedPoll(store);
    this.preparedTransactions = new PreparedTransactions(store);
    scheduleTask(this::pollUnlessFollowing, POLL_INTERVAL_MS);
    scheduleTask(this::followPoller, POLL_INTERVAL_MS);
    scheduleTask(this::resolveBlocks, RESOLVER_INTERVAL_MS);
    scheduleTask(() -> store.probeShardIfDue(sourceId.get()), TICK_INTERVAL_MS);
    scheduleTask(this::renewGeneration, TICK_INTERVAL_MS);
    scheduleTask(this::watchServer, TICK_INTERVAL_MS);
    scheduleTask(this::checkTimeouts, TICK_INTERVAL_MS);
  }

  private void scheduleTask(Runnable task, long intervalMs) {
    Runnable guardedTask =
        () -> {
          try {
            if (store.instance.isClosed()) {
              close();
            } else if (sourceId.get() != 0) {
              task.run();
            }
          } catch (RuntimeException | Error e) { // Either would cancel every later run.
            if (!isClosed()) {
              logger.warn("A background task of the PostgreSQL tracker failed", e);
            }
          }
        };
    var _ =
        executor.scheduleWithFixedDelay(guardedTask, intervalMs, intervalMs, TimeUnit.MILLISECONDS);
  }

  /**
   * Returns whether no change has been seen since {@code session} was fetched. The caller holds the
   * grant of the {@link SourceRecord}, so a change that is seen later revokes its result.
   */
  public boolean admitRead(Session session) {
    if (!mayHoldGrants.get()) {
      mayHoldGrants.set(true);
    }
    boolean isAdmitted =
        session.database().equals(confirmedDatabase)
            && storeLease.isHeld()
            && !generationRenewer.hasCheckFailed()
            && sessions.hasCurrentDefaults(session)
            && !sessions.hasFormerLoginRole(session);
    if (isAdmitted && watchedStartId != session.database().startId()) {
      watchedStartId = session.database().startId();
    }
    return isAdmitted;
  }

  /** Returns the session that a query may assume, or null if it must fetch one. */
  public @Nullable Session findSession(InternalQueries queries) {
    return claimOverduePoll() ? null : sessions.findSession(queries.physicalConnection);
  }

  /** Returns true for one caller per {@link #POLL_OVERDUE_NS} without a confirmation. */
  private boolean claimOverduePoll() {
    long nowNs = store.getMonotonicNs();
    long claimedAtNs = overduePollClaimedAtNs.get();
    return Math.max(confirmedAtNs.get(), claimedAtNs) < nowNs - POLL_OVERDUE_NS
        && !isFollowing()
        && overduePollClaimedAtNs.compareAndSet(claimedAtNs, nowNs);
  }

  /** Makes the next fetched session compare the store's record with the database again. */
  public void invalidateRegistration() {
    registry.invalidateRecords();
  }

  /** Returns the connection's session, provided that queries in it may be cached. */
  public Session fetchSession(InternalQueries queries) throws SQLException, UncacheableException {
    sessions.setSession(queries.physicalConnection, null);
    for (boolean hasPolled = false; ; hasPolled = true) {
      long startNs = store.getMonotonicNs();
      Session session = Session.fetch(queries);
      sessions.checkSession(session);
      long sessionSourceId = session.database().sourceId();
      sourceId.compareAndSet(0, sessionSourceId);
      if (sessionSourceId == sourceId.get()) {
        if (confirmAttachment(queries, session, startNs)) {
          Session.checkSettingsArePinned(queries);
          sessions.initializePolledSettings(session);
          sessions.setSession(queries.physicalConnection, session);
          return session;
        }
      } else if (hasPolled || otherSourceIds.contains(sessionSourceId)) {
        otherSourceIds.add(sessionSourceId);
        throw new UncacheableException(
            UnsavedReason.UNTRACKED_SESSION,
            "the connection leads to another database than the default one of the data source");
      }
      if (hasPolled || !awaitPoll()) {
        throw new UncacheableException(
            UnsavedReason.DATABASE_DETACHED,
            "the database is not yet attached to this cluster, the store has no lease in it, or an earlier commit or prepared transaction is still in progress");
      }
    }
  }

  /**
   * Only a new connection can lead to a promoted or restored server, or have new defaults. Before
   * its first statement shows those, this drops the results that they contradict.
   */
  public void inspectConnection(Connection connection) throws SQLException {
    if (confirmedAtNs.get() == NO_LEASE
        || PostgresDriver.getTransactionState(connection) != TransactionState.IDLE
        || !(sessions.addConnection(PostgresDriver.getPhysicalConnection(connection))
            || claimOverduePoll())) {
      return;
    }
    boolean wasAutoCommit = connection.getAutoCommit();
    connection.setAutoCommit(true);
    try (SqlCloseable _ = () -> connection.setAutoCommit(wasAutoCommit)) {
      long startNs = store.getMonotonicNs();
      var queries = new InternalQueries(connection, 0);
      Session session = Session.fetch(queries);
      if (!session.isStandby() && session.database().sourceId() == sourceId.get()) {
        confirmAttachment(queries, session, startNs);
        invalidateEarlierDefaults();
      }
    } catch (SQLException | UncacheableException | ServiceException e) {
      logger.debug("Cannot inspect a new connection", e);
    }
  }

  /** Unlike {@link #revokeResults}, this waits for the callers' caches. */
  private void invalidateEarlierDefaults() {
    long changeCount = sessions.getDefaultsChangeCount();
    if (changeCount != invalidatedChangeCount) {
      blockWriter.invalidateDatabase(
          sourceId.get(), store.getMonotonicNs() + StoreAccess.READ_TIMEOUT_NS);
      invalidatedChangeCount = changeCount;
    }
  }

  /**
   * Renews the lease and returns true, or returns false if the database must first be bound, or its
   * generation advanced.
   */
  @CanIgnoreReturnValue
  private boolean confirmAttachment(InternalQueries queries, Session session, long startNs)
      throws SQLException, UncacheableException {
    Session.Database database = session.database();
    sharedPoll.observeSession(session);
    if (database.isDetached()) {
      throw reportDetached(DETACHED_MESSAGE);
    }
    if (sessions.updateDefaults(session) && revokeResults()) {
      logger.info(
          "Dropped the results derived from PostgreSQL, because the default settings of role {} have changed",
          session.loginRole());
    }
    // The registration revokes them too, but only if the store answers and names another server.
    if (serverId.getAndSet(database.serverId()) != database.serverId()) {
      revokeConfirmation();
    }
    long clusterId = registerIfCurrent(queries, database);
    if (database.clusterId() != 0 && database.clusterId() != clusterId) {
      throw reportDetached(SourceRecord.describeOtherCluster());
    }
    storeLease.observeState(session.lease(), startNs);
    generationRenewer.observeGeneration(
        database.sourceId(), clusterId, session.generation(), startNs);
    if (generationRenewer.isRefused(database.sourceId())) {
      throw reportDetached(GenerationGuard.COPY_MESSAGE);
    }
    attachmentProblem = null;
    if (preparedTransactions.observeSession(session)) {
      revokeResults();
    }
    if (!generationRenewer.hasExcludedCopies(database.sourceId())
        || !storeLease.isHeld()
        || !preparedTransactions.areBlocked(database.sourceId())) {
      revokeConfirmation();
      return false;
    }
    if (needsBinding(database)) {
      return false;
    }
    confirmedAtNs.accumulateAndGet(startNs, Math::max);
    confirmedDatabase = session.problem() == null ? database : null;
    return true;
  }

  private boolean needsBinding(Session.Database database) {
    return database.clusterId() == 0 || database.leaseMs() < getLeaseMs();
  }

  /**
   * Returns this cluster's id. A session that was fetched just before a change of the catalog must
   * not replace the record of that change, under which outdated plans are refused.
   */
  private long registerIfCurrent(InternalQueries queries, Session.Database database)
      throws SQLException, UncacheableException {
    long deadlineNs = store.getMonotonicNs() + StoreAccess.READ_TIMEOUT_NS;
    while (true) {
      SourceRecord record =
          registry.findRecord(
              database.sourceId(), database.serverId(), database.clusterId(), deadlineNs);
      if (record != null
          && (record.serverId() == database.serverId()
              || record.serverId() == Session.fetchServerId(queries))) {
        return record.clusterId();
      }
      SourceRecord replacement =
          registry.tryReplaceRecord(
              database.sourceId(), record, database.serverId(), database.startId(), deadlineNs);
      if (replacement != null) {
        return replacement.clusterId();
      }
    }
  }

  /** Invalidates every result of another server or catalog, and returns this cluster's id. */
  @CanIgnoreReturnValue
  public long registerServer(Session.Database database, long deadlineNs) {
    return registry.registerServer(
        database.sourceId(),
        database.serverId(),
        database.startId(),
        database.clusterId(),
        deadlineNs);
  }

  private long getLeaseMs() {
    return Math.ceilDiv(store.instance.getLeaseDurationNs(), 1_000_000);
  }

  private UncacheableException reportDetached(String problem) {
    attachmentProblem = problem;
    revokeConfirmation();
    return new UncacheableException(UnsavedReason.DATABASE_DETACHED, problem);
  }

  /**
   * Returns whether a new poll has completed. It uses another connection, since the caller's may be
   * read-only or routed by the caller's thread. So that it gets one, only one caller waits.
   */
  private boolean awaitPoll() {
    Runnable poll =
        () -> {
          try {
            pollDatabase();
            renewGeneration();
          } finally {
            isPollRequested.set(false);
          }
        };
    return !isPollRequested.getAndSet(true)
        && StoreAccess.awaitCompletion(executor.submit(poll), StoreAccess.READ_TIMEOUT_NS);
  }

  private boolean isFollowing() {
    return sharedPoll.findConfirmation() != null;
  }

  /** Only an own poll shows whether waiting commits have exhausted the pool. */
  private void pollUnlessFollowing() {
    if (isFollowing() && mayHoldGrants.get() && store.getMonotonicNs() >= nextPoolCheckNs) {
      checkPool();
    }
    if (!isFollowing() || store.stalledCommits.hasSlowCalls()) {
      pollDatabase();
      if (publicationPermit.tryAcquire()) {
        executor.execute(this::publishPoll); // The store must not delay the next poll.
      }
    }
  }

  /**
   * No poll of another instance shows that this one's pool has another server, role or settings.
   */
  private void checkPool() {
    nextPoolCheckNs = store.getMonotonicNs() + POOL_CHECK_INTERVAL_NS;
    try {
      sharedPoll.observePool(
          Connections.useConnectionWithTimeout(
              dataSource, POLL_TIMEOUT, SharedPoll.PoolState::fetch));
    } catch (SQLException e) {
      sharedPoll.discardPoll();
      logger.debug("Cannot check the sessions of the pool", e);
    }
  }

  private void publishPoll() {
    try {
      sharedPoll.publishPoll();
    } catch (ServiceException e) {
      logger.debug("Cannot publish the poll of the database", e);
    } finally {
      publicationPermit.release();
    }
  }

  private void followPoller() {
    try {
      if (sharedPoll.readReport()) {
        generationRenewer.requestAdvance();
        pollDatabase();
        sharedPoll.publishPoll();
      }
    } catch (ServiceException e) {
      logger.debug("Cannot share the poll of the database", e);
    }
    SharedPoll.Poll poll = sharedPoll.findConfirmation();
    if (poll != null && !poll.state().database().isDetached()) {
      confirmedAtNs.accumulateAndGet(poll.startNs(), Math::max);
      storeLease.observeState(
          new StoreLease.State(poll.state().leaseHolder(), poll.leaseRemainingMs()),
          poll.startNs());
    }
  }

  private synchronized void pollDatabase() {
    connectionRequestedAtNs = Math.min(connectionRequestedAtNs, store.getMonotonicNs());
    try {
      if (!Connections.useConnectionWithTimeout(dataSource, POLL_TIMEOUT, this::pollSession)) {
        sharedPoll.discardPoll();
      }
    } catch (SQLException | ServiceException e) {
      sharedPoll.discardPoll();
      // An exhausted pool is no sign of a change, so checkTimeouts handles a missing connection.
      if (e instanceof SQLException
          && connectionRequestedAtNs == NOT_WAITING
          && revokeConfirmation()) {
        logger.warn(
            "Dropped the results derived from PostgreSQL, because a poll failed: {}", e.toString());
      }
      logger.debug("Cannot poll the database", e);
    }
  }

  /** Returns whether the polls of another instance may replace the next ones. */
  private boolean pollSession(Connection connection) throws SQLException {
    connectionRequestedAtNs = NOT_WAITING;
    long startNs = store.getMonotonicNs();
    lockWaiterCount =
        store.stalledCommits.countStalledCalls(startNs) == 0
            ? 0
            : Connections.queryLong(
                connection, LOCK_WAITERS_SQL, StalledCommits.STALL_THRESHOLD_NS);
    try {
      var queries = new InternalQueries(connection, 0);
      Session session = Session.fetchInBackground(queries);
      if (session.isStandby()) {
        return false;
      }
      long previousSourceId = sourceId.getAndSet(session.database().sourceId());
      if (previousSourceId != session.database().sourceId()) {
        confirmedDatabase = null;
        revokeSource(previousSourceId);
      }
      boolean hasOtherSettings = sessions.updatePolledSettings(session);
      if (hasOtherSettings && revokeResults()) {
        logger.info(
            "Dropped the results derived from PostgreSQL, because the settings of the pool's sessions have changed");
      }
      if (session.database().isDetached()) {
        sharedPoll.observeSession(session);
        var _ = reportDetached(DETACHED_MESSAGE);
      } else if (!confirmAttachment(queries, session, startNs)) {
        if (needsBinding(session.database())) {
          bindCluster(connection, queries, session.database());
        }
        return false;
      }
      // Any other class of pool may switch to another server or tenant in this instance alone.
      if (hasOtherSettings
          || !DataSources.isUniform(dataSource)
          || !preparedTransactions.getOpenIds().isEmpty()) {
        return false;
      }
      sharedPoll.recordPoll(connection.getMetaData().getURL(), session, startNs);
      return true;
    } catch (UncacheableException e) {
      var _ = reportDetached(e.detail);
      return false;
    }
  }

  private void bindCluster(
      Connection connection, InternalQueries queries, Session.Database database)
      throws UncacheableException {
    try {
      String bindingSql =
          "SELECT pulse.bind_cluster('%d', %d) FROM pulse.installation WHERE source_id = '%d';COMMIT"
              .formatted(registerIfCurrent(queries, database), getLeaseMs(), database.sourceId());
      ServiceKey key =
          ServiceKey.fetch(
              store, database.sourceId(), store.getMonotonicNs() + StoreAccess.READ_TIMEOUT_NS);
      // With preferQueryMode=simple, each statement would be a transaction by itself.
      connection.setAutoCommit(false);
      // The sessions of a reader may be read-only by default. Open DDL locks the row.
      key.executeWithKey(
          connection, "SET TRANSACTION READ WRITE; SET LOCAL lock_timeout = '1s'", bindingSql);
    } catch (SQLException e) {
      logger.warn("Cannot attach the database to this cluster: {}", e.toString());
    }
  }

  private void renewGeneration() {
    try {
      generationRenewer.renewGeneration();
    } catch (SQLException | ServiceException e) {
      logger.debug("Cannot advance the generation of the database", e);
    }
    if (generationRenewer.isRefused(sourceId.get()) && revokeConfirmation()) {
      logger.warn(
          "Dropped the results derived from PostgreSQL, because {}", GenerationGuard.COPY_MESSAGE);
    }
  }

  private void watchServer() {
    if (watcher.awaitDisconnection()) {
      watchedStartId = 0;
      if (revokeConfirmation()) {
        logger.warn(
            "Dropped the results derived from PostgreSQL, because a connection to it ended");
      }
    }
  }

  private void resolveBlocks() {
    if (isFollowing()) {
      return;
    }
    try {
      resolver.resolveBlocks(sourceId.get());
    } catch (SQLException | ServiceException e) {
      logger.debug("Cannot resolve the blocks of the database", e);
    }
  }

  private void checkTimeouts() {
    long nowNs = store.getMonotonicNs();
    store.stalledCommits.updateState(
        nowNs,
        connectionRequestedAtNs <= nowNs - StalledCommits.STALL_THRESHOLD_NS,
        lockWaiterCount);
    long confirmedNs = confirmedAtNs.get();
    if (confirmedNs != NO_LEASE
        && nowNs - confirmedNs > POLL_TIMEOUT.toNanos()
        && revokeResults()) {
      logger.warn(
          "Dropped the results derived from PostgreSQL, because no poll has succeeded for {}",
          POLL_TIMEOUT);
    }
    if (!storeLease.isHeld() && revokeResults()) {
      logger.warn(
          "Dropped the results derived from PostgreSQL, because the store's lease in it has expired");
    }
  }

  /** Like {@link #revokeResults}, and admits no further query until a session is fetched. */
  @CanIgnoreReturnValue
  private boolean revokeConfirmation() {
    confirmedDatabase = null;
    return revokeResults();
  }

  /** Runs that are in progress are not saved either. Returns whether there may have been any. */
  @CanIgnoreReturnValue
  private boolean revokeResults() {
    if (!mayHoldGrants.getAndSet(false)) {
      return false;
    }
    revokeSource(sourceId.get());
    return true;
  }

  private void revokeSource(long revokedSourceId) {
    byte[] key = SourceRecord.TABLE.getKey(revokedSourceId).toBytes();
    store.instance.revokeReads(call -> Arrays.equals(call.getArgument(), key));
  }

  public @Nullable String findProblem() {
    String problem = attachmentProblem;
    return problem == null && store.isFailing() ? StoreAccess.OUTAGE_MESSAGE : problem;
  }

  public boolean isClosed() {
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
