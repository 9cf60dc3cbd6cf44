package dev.pulsecache.http;

import dev.pulsecache.api.Batch;
import dev.pulsecache.api.Key;
import dev.pulsecache.api.ServiceException;
import dev.pulsecache.api.StoreWriter;
import dev.pulsecache.api.Table;
import dev.pulsecache.config.CacheModes;
import dev.pulsecache.http.CacheChanges.Change;
import dev.pulsecache.http.CacheChanges.Kind;
import dev.pulsecache.http.CacheRoutes.ChangeResult;
import dev.pulsecache.http.CacheRoutes.EndpointStates;
import dev.pulsecache.http.CacheRoutes.ModeChange;
import dev.pulsecache.runtime.CacheState;
import dev.pulsecache.runtime.ServiceNode;
import dev.pulsecache.runtime.handler.HandlerContext;
import dev.pulsecache.store.client.ReservedTables;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.json.JsonMapper;

/**
 * Keeps an instance's {@code pulse cache} overrides and audit failures equal to those in one row of
 * the store. Thread-safe.
 *
 * <p>The instance caches nothing until it has read the row. It then polls it through its own cache.
 * No result depends on that read, so an unavailable store leaves the last state in force. Each poll
 * keeps a lease from the row's leader for some seconds, so a large cluster polls less often.
 *
 * <p>A command or a failed audit applies at once, also without the store. An instance merges the
 * changes that the row lacks into it, and retries that for as long as it runs.
 */
public final class CacheStateSynchronizer implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(CacheStateSynchronizer.class);

  /** The JSON of {@link CacheChanges}. */
  private static final Key<String> ROW_KEY =
      ReservedTables.declareTable(Table.of("pulse.cache_state", String.class)).getKey(0);

  private static final Duration MIN_POLL_INTERVAL = Duration.ofSeconds(1);

  /** One leader can renew this many leases beside its share of the application's. */
  private static final int MAX_LEASE_COUNT = 200;

  /** The cluster file does not say how many instances a service with {@code discovery} has. */
  private static final int ASSUMED_DISCOVERED_COUNT = 100;

  /**
   * A new instance may have started between a command and its save, so its first polls are close.
   */
  private static final int FIRST_POLL_COUNT = 5;

  private static final Duration FIRST_READ_RETRY_DELAY = Duration.ofMillis(200);
  private static final Duration STARTUP_TIMEOUT = Duration.ofSeconds(2);

  /** Keeps all recipients of a command from writing the row, which its sender does through one. */
  private static final Duration DEFERRED_SAVE_DELAY = Duration.ofSeconds(5);

  private final ServiceNode node;
  private final Thread pollThread =
      Thread.ofPlatform().name("pulse-cache-state").daemon().unstarted(this::pollRow);
  private final CompletableFuture<Boolean> startup = new CompletableFuture<>();

  /** The endpoints that this instance's audit has failed, until they are in {@link #changes}. */
  private final Queue<String> newFailures = new ConcurrentLinkedQueue<>();

  private volatile long nextSaveNs = System.nanoTime();
  private volatile boolean isClosed;

  // Written under this object's monitor, which the event loop never takes.
  private volatile CacheChanges changes = CacheChanges.EMPTY;
  private boolean isWaitingForRow;

  private CacheStateSynchronizer(ServiceNode node) {
    this.node = node;
    this.isWaitingForRow = hasStore();
  }

  /** Adds the route of {@code pulse cache}. Does not wait for the store. */
  static CacheStateSynchronizer start(
      AdminServer server, ServiceNode node, CacheChanges initialChanges) {
    var synchronizer = new CacheStateSynchronizer(node);
    synchronizer.applyChanges(initialChanges);
    server.addAction(
        CacheRoutes.MODES_PATH,
        request -> synchronizer.handleCommand(request.decodeBody(ModeChange.class)));
    node.getAuditor().setFailureListener(synchronizer::handleAuditFailure);
    var _ =
        synchronizer.startup.completeOnTimeout(
            false, STARTUP_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
    synchronizer.pollThread.start();
    return synchronizer;
  }

  /**
   * Completes when the row has been read, or after a short timeout, since an instance must be able
   * to start while the store is down.
   */
  public CompletableFuture<?> getStartup() {
    return startup;
  }

  /** Returns whether caching is off because the row has not been read yet. */
  public synchronized boolean isWaitingForRow() {
    return isWaitingForRow;
  }

  @Override
  public void close() {
    isClosed = true;
    LockSupport.unpark(pollThread);
  }

  CacheChanges getChanges() {
    return changes;
  }

  /** Applies the changes that this instance lacks. */
  synchronized void mergeChanges(CacheChanges others) {
    if (!changes.includes(others)) {
      applyChanges(changes.mergeWith(others));
    }
  }

  private EndpointStates handleCommand(ModeChange command) {
    boolean defersSave = Boolean.TRUE.equals(command.defersSave());
    if (defersSave) {
      long delayNs = DEFERRED_SAVE_DELAY.toNanos();
      nextSaveNs = System.nanoTime() + ThreadLocalRandom.current().nextLong(delayNs, 2 * delayNs);
    }
    Change change = applyCommand(command);
    CompletableFuture<?> revocations = node.awaitRevocations();
    boolean isSaved = !defersSave && hasStore() && trySynchronizeRow(/* mayWrite= */ true);
    revocations.join();
    return CacheRoutes.getStates(
        node, new ChangeResult(changes.getLastTimeMsExcept(change), isSaved, true));
  }

  private synchronized Change applyCommand(ModeChange command) {
    String target = CacheRoutes.requireField("target", command.target());
    Kind kind = command.mode() == null ? Kind.RESET : Kind.valueOf(command.mode().name());
    recordNewFailures();
    Change change =
        command.timeMs() == null
            ? changes.createChange(kind, target)
            : new Change(kind, target, command.timeMs());
    mergeChanges(new CacheChanges(List.of(change)));
    return change;
  }

  /** Runs on the event loop. */
  private void handleAuditFailure(String endpoint) {
    newFailures.add(endpoint);
    nextSaveNs = System.nanoTime();
    LockSupport.unpark(pollThread);
  }

  private synchronized void recordNewFailures() {
    for (String endpoint = newFailures.poll(); endpoint != null; endpoint = newFailures.poll()) {
      mergeChanges(new CacheChanges(List.of(changes.createChange(Kind.AUDIT_FAILURE, endpoint))));
    }
  }

  private synchronized void applyChanges(CacheChanges newChanges) {
    CacheState state = newChanges.computeState();
    // A failure that the node has just found is not yet recorded, and must stay.
    Set<String> recordedFailures = changes.computeState().failedEndpoints();
    node.getAuditor()
        .clearFailures(
            name -> recordedFailures.contains(name) && !state.failedEndpoints().contains(name));
    changes = newChanges;
    node.applyCacheState(
            isWaitingForRow ? new CacheState(CacheModes.ALL_OFF, state.failedEndpoints()) : state)
        .join();
  }

  private void pollRow() {
    boolean hasLoggedWait = false;
    long pollCount = 0;
    while (!isClosed) {
      recordNewFailures();
      if (hasStore()) {
        var _ = trySynchronizeRow(/* mayWrite= */ System.nanoTime() - nextSaveNs >= 0);
      }
      Duration delay = FIRST_READ_RETRY_DELAY;
      if (!isWaitingForRow()) {
        startup.complete(true);
        delay = ++pollCount < FIRST_POLL_COUNT ? MIN_POLL_INTERVAL : choosePollDelay();
      } else if (!hasLoggedWait) {
        hasLoggedWait = true;
        logger.warn("Nothing is cached until the store supplies the overrides and audit failures");
      }
      LockSupport.parkNanos(delay.toNanos());
    }
  }

  /** Returns a delay with which about {@link #MAX_LEASE_COUNT} instances have a lease at once. */
  private Duration choosePollDelay() {
    long instanceCount =
        node.getConfig().services().values().stream()
            .mapToLong(
                service ->
                    service.discovery() == null
                        ? service.instances().size()
                        : ASSUMED_DISCOVERED_COUNT)
            .sum();
    if (instanceCount <= MAX_LEASE_COUNT) {
      return MIN_POLL_INTERVAL;
    }
    long meanNs = node.getConfig().lease().getIdleTimeoutNs() * instanceCount / MAX_LEASE_COUNT;
    return Duration.ofNanos(ThreadLocalRandom.current().nextLong(meanNs / 2, meanNs * 3 / 2));
  }

  /** Returns whether the row has every change that this instance had before the call. */
  private boolean trySynchronizeRow(boolean mayWrite) {
    try {
      HandlerContext context = node.createClientContext(null);
      context.getScope().markInternal();
      StoreWriter store = context.getStore();
      while (true) {
        String row = store.get(ROW_KEY).orElse(null);
        CacheChanges stored = decodeRow(row);
        CacheChanges merged = applyRow(stored);
        if (stored.includes(merged)) {
          return true;
        } else if (!mayWrite) {
          return false;
        }
        String newRow = JsonMapper.shared().writeValueAsString(merged);
        if (store.commit(new Batch().expect(ROW_KEY, row).put(ROW_KEY, newRow))) {
          return true;
        }
      }
    } catch (ServiceException e) {
      logger.debug("The store did not answer for {}", ROW_KEY, e);
    } catch (RuntimeException e) {
      if (!isClosed) {
        logger.error("Cannot synchronize the overrides and audit failures with {}", ROW_KEY, e);
      }
    }
    return false;
  }

  private synchronized CacheChanges applyRow(CacheChanges stored) {
    if (isWaitingForRow || !changes.includes(stored)) {
      isWaitingForRow = false;
      applyChanges(changes.mergeWith(stored));
    }
    return changes;
  }

  private static CacheChanges decodeRow(@Nullable String row) {
    return row == null
        ? CacheChanges.EMPTY
        : JsonMapper.shared().readValue(row, CacheChanges.class);
  }

  private boolean hasStore() {
    return node.getConfig().store().shardCount() > 0;
  }
}
