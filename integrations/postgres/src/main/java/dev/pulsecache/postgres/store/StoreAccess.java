package dev.pulsecache.postgres.store;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pulsecache.api.Batch;
import dev.pulsecache.api.CallFuture;
import dev.pulsecache.api.Key;
import dev.pulsecache.api.ServiceException;
import dev.pulsecache.api.StoreWriter;
import dev.pulsecache.api.Table;
import dev.pulsecache.protocol.ClusterVersion;
import dev.pulsecache.runtime.integration.ExternalReads;
import dev.pulsecache.store.client.StoreClient;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Waits for the store with a circuit breaker, so that an outage of the store holds no database
 * connection for long. While it is open, reads skip the store. Commits still wait for the time that
 * an election takes, unless {@link StalledCommits} sheds them, and then fail at once. A probe
 * closes it, but if a timeout opened it, reads skip the store for at least {@link #READ_PAUSE_NS}.
 * Thread-safe.
 */
public final class StoreAccess {
  public static final long READ_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);

  public static final String OUTAGE_MESSAGE =
      "the store does not answer; to commit without it, run \"pulse postgres detach\"";

  private static final Logger logger = LoggerFactory.getLogger(StoreAccess.class);
  private static final long OUTAGE_THRESHOLD_NS = TimeUnit.SECONDS.toNanos(3);

  /** A leader without a majority still answers probes, while reads of written keys wait. */
  private static final long READ_PAUSE_NS = TimeUnit.SECONDS.toNanos(3);

  private static final long PROBE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);
  private static final long BACKGROUND_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(10);
  private static final long CHECK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long NOT_FAILING = Long.MAX_VALUE;

  public final ExternalReads instance;
  public final StalledCommits stalledCommits = new StalledCommits();

  private final StoreClient client;

  /** The start of the first read that failed since the last successful probe. */
  private final AtomicLong failingSinceNs = new AtomicLong(NOT_FAILING);

  /** Whether a request has failed since the last successful probe, which the log then says. */
  private final AtomicBoolean isOutageLogged = new AtomicBoolean();

  private volatile long nextProbeNs;
  private volatile long readsPausedUntilNs = Long.MIN_VALUE;
  private volatile long writesStalledUntilNs = Long.MIN_VALUE;

  public StoreAccess(StoreClient client) {
    this.client = client;
    this.instance = client.getExternalReads();
    this.nextProbeNs = getMonotonicNs() + PROBE_INTERVAL_NS;
  }

  public long getMonotonicNs() {
    return instance.getMonotonicNs();
  }

  public ClusterVersion getClusterVersion() {
    return client.getClusterVersion();
  }

  public boolean isFailing() {
    return failingSinceNs.get() != NOT_FAILING;
  }

  public StoreWriter createStore(long deadlineNs) {
    return client.createDetachedStore(deadlineNs - getMonotonicNs());
  }

  /** Returns a key of {@code table} on shard 0, as far as this instance knows the partitions. */
  public <V> Key<V> findFirstShardKey(Table<V> table) {
    for (long id = 0; ; id++) {
      Key<V> key = table.getKey(id);
      if (client.findShardIndex(key.toBytes(), /* partCount= */ 1) == 0) {
        return key;
      }
    }
  }

  public StoreWriter createBackgroundStore() {
    return client.createDetachedStore(BACKGROUND_TIMEOUT_NS);
  }

  /**
   * Makes reads skip the store for {@link #READ_PAUSE_NS}, or until {@link #recordWriteSuccess}.
   * Unlike a probe, a write shows a lost majority before the leases lapse and every read misses.
   */
  public void recordWriteTimeout() {
    writesStalledUntilNs = getMonotonicNs() + READ_PAUSE_NS;
  }

  public void recordWriteSuccess() {
    writesStalledUntilNs = Long.MIN_VALUE;
  }

  /** Throws {@link ServiceException} if the breaker is open. */
  public void checkReadable() {
    if (isFailing() || getMonotonicNs() < Math.max(readsPausedUntilNs, writesStalledUntilNs)) {
      throw reportOutage();
    }
  }

  /**
   * Waits for grants, or opens the breaker and throws {@link ServiceException}.
   *
   * @param deadlineNs that of the reads' request. Its end says nothing about the store.
   * @return whether the instance held all of them already
   */
  @CanIgnoreReturnValue
  public boolean joinReads(List<? extends CallFuture<?>> reads, long deadlineNs) {
    return joinReads(reads, deadlineNs, this::checkReadable);
  }

  @CanIgnoreReturnValue
  private boolean joinReads(
      List<? extends CallFuture<?>> reads, long deadlineNs, Runnable periodicCheck) {
    long startNs = getMonotonicNs();
    try {
      Future<?> completion = instance.observeCalls(reads);
      while (!awaitCompletion(completion, CHECK_INTERVAL_NS)) {
        periodicCheck.run();
        if (getMonotonicNs() - startNs >= READ_TIMEOUT_NS) {
          throw new ServiceException(ServiceException.Kind.UNAVAILABLE, OUTAGE_MESSAGE);
        }
      }
      boolean wereAllHeld = true;
      for (CallFuture<?> read : reads) {
        wereAllHeld &= !instance.joinMiss(read);
      }
      return wereAllHeld;
    } catch (ServiceException e) {
      // The deadline of a probe's call ends just before READ_TIMEOUT_NS.
      if (e.getKind() != ServiceException.Kind.OVERLOADED
          && !isExpiring(deadlineNs)
          && failingSinceNs.compareAndSet(NOT_FAILING, startNs)
          && getMonotonicNs() - startNs >= READ_TIMEOUT_NS / 2) {
        readsPausedUntilNs = getMonotonicNs() + READ_PAUSE_NS;
      }
      throw e;
    }
  }

  /** Returns whether calls with the deadline {@code deadlineNs} may fail for lack of time. */
  public boolean isExpiring(long deadlineNs) {
    return getMonotonicNs() + CHECK_INTERVAL_NS >= deadlineNs;
  }

  /** Starts a call and waits for it, unless the store has been unavailable for too long. */
  @CanIgnoreReturnValue
  public <R> R runCall(Supplier<CallFuture<R>> start) {
    return runBarrier(List.of(), start, () -> {});
  }

  /**
   * Like {@link #runCall}, for a call that blocks {@code keys}.
   *
   * @param cleanup runs when the call completes, if this method has stopped waiting for it
   */
  @CanIgnoreReturnValue
  public <R> R runBarrier(List<Long> keys, Supplier<CallFuture<R>> start, Runnable cleanup) {
    long startNs = getMonotonicNs();
    checkMayWait(stalledCommits.shouldShedKeys(keys, startNs));
    CallFuture<R> call = start.get();
    CompletableFuture<?> completion = instance.observeCalls(List.of(call));
    if (!awaitCompletion(completion, CHECK_INTERVAL_NS)) {
      stalledCommits.addSlowCall(completion, startNs, keys);
      try {
        do {
          nextProbeNs = getMonotonicNs();
          checkMayWait(stalledCommits.isShedding(getMonotonicNs()));
        } while (!awaitCompletion(completion, CHECK_INTERVAL_NS));
      } catch (ServiceException e) {
        var _ = completion.thenRun(cleanup);
        throw e;
      }
    }
    return call.join();
  }

  /** Commits {@code batch} without waiting. The callbacks must not block. */
  public void commitInBackground(Batch batch, Runnable onAnswer, Runnable onFailure) {
    CallFuture<Boolean> call = createBackgroundStore().commitAsync(batch);
    var _ =
        instance
            .observeCalls(List.of(call))
            .thenRunAsync(call::join, Thread::startVirtualThread)
            .whenComplete((_, failure) -> (failure == null ? onAnswer : onFailure).run());
  }

  /** Reads from the shard of {@code sourceId}, to open or close the breaker. */
  public void probeShardIfDue(long sourceId) {
    long nowNs = getMonotonicNs();
    if (!isFailing() && nowNs < nextProbeNs) {
      return;
    }
    nextProbeNs = nowNs + PROBE_INTERVAL_NS;
    try {
      StoreWriter store = createStore(nowNs + READ_TIMEOUT_NS);
      joinReads(
          List.of(store.getAsync(SourceRecord.TABLE.getKey(sourceId))), Long.MAX_VALUE, () -> {});
    } catch (ServiceException e) {
      if (e.getKind() != ServiceException.Kind.OVERLOADED) {
        return;
      }
    }
    failingSinceNs.set(NOT_FAILING);
    if (isOutageLogged.getAndSet(false)) {
      logger.info("The store answers again");
    }
  }

  private void checkMayWait(boolean isShed) {
    if (failingSinceNs.get() < getMonotonicNs() - (isShed ? 0 : OUTAGE_THRESHOLD_NS)) {
      throw reportOutage();
    }
    if (isShed) {
      throw new ServiceException(
          ServiceException.Kind.UNAVAILABLE,
          "the store does not answer yet, and waiting commits hold too many database connections");
    }
  }

  private ServiceException reportOutage() {
    if (!isOutageLogged.getAndSet(true)) {
      logger.warn(
          "The store does not answer, so queries are uncached and tracked commits may fail");
    }
    return new ServiceException(ServiceException.Kind.UNAVAILABLE, OUTAGE_MESSAGE);
  }

  /** Returns whether {@code future} completed, normally or not, within the timeout. */
  @CanIgnoreReturnValue
  public static boolean awaitCompletion(Future<?> future, long timeoutNs) {
    try {
      future.get(timeoutNs, TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new ServiceException(ServiceException.Kind.UNAVAILABLE, "the thread was interrupted");
    } catch (ExecutionException | TimeoutException _) {
      // The state of the future says which.
    }
    return future.isDone();
  }
}
