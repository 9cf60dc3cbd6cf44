package dev.pulsecache.postgres;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pulsecache.api.CallFuture;
import dev.pulsecache.api.ServiceException;
import dev.pulsecache.api.StoreWriter;
import dev.pulsecache.runtime.call.ExternalReads;
import dev.pulsecache.runtime.store.StoreClient;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Waits for the store with a circuit breaker, so that an outage of the store holds no database
 * connection for long. While it is open, reads skip the store. Commits still wait for the time that
 * an election takes, and then fail at once. A probe closes it. Thread-safe.
 */
final class StoreAccess {
  static final long READ_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);

  private static final long OUTAGE_THRESHOLD_NS = TimeUnit.SECONDS.toNanos(3);
  private static final long BACKGROUND_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(10);
  private static final long CHECK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long NOT_FAILING = Long.MAX_VALUE;

  final ExternalReads instance;

  private final StoreClient client;

  /** The start of the first read that failed since the last successful probe. */
  private final AtomicLong failingSinceNs = new AtomicLong(NOT_FAILING);

  StoreAccess(StoreClient client) {
    this.client = client;
    this.instance = client.getExternalReads();
  }

  long getMonotonicNs() {
    return instance.getMonotonicNs();
  }

  boolean isFailing() {
    return failingSinceNs.get() != NOT_FAILING;
  }

  StoreWriter createStore(long deadlineNs) {
    return client.createDetachedStore(deadlineNs - getMonotonicNs());
  }

  StoreWriter createBackgroundStore() {
    return client.createDetachedStore(BACKGROUND_TIMEOUT_NS);
  }

  /** Waits for grants, or opens the breaker and throws {@link ServiceException}. */
  void joinReads(List<? extends CallFuture<?>> reads) {
    long startNs = getMonotonicNs();
    try {
      if (!awaitCompletion(instance.observeCalls(reads), READ_TIMEOUT_NS)) {
        throw createUnavailableException();
      }
      reads.forEach(ExternalReads::joinMiss);
    } catch (ServiceException e) {
      if (e.getKind() != ServiceException.Kind.OVERLOADED) {
        failingSinceNs.compareAndSet(NOT_FAILING, startNs);
      }
      throw e;
    }
  }

  /** Starts a call and waits for it, unless the store has been unavailable for too long. */
  @CanIgnoreReturnValue
  <R> R runCall(Supplier<CallFuture<R>> start) {
    checkNoOutage();
    CallFuture<R> call = start.get();
    Future<?> completion = instance.observeCalls(List.of(call));
    while (!awaitCompletion(completion, CHECK_INTERVAL_NS)) {
      checkNoOutage();
    }
    return call.join();
  }

  /** Reads from the shard of {@code sourceId}, to open or close the breaker. */
  void probeShard(long sourceId) {
    try {
      StoreWriter store = createStore(getMonotonicNs() + READ_TIMEOUT_NS);
      joinReads(List.of(store.getAsync(SourceRecord.TABLE.getKey(sourceId))));
    } catch (ServiceException e) {
      if (e.getKind() != ServiceException.Kind.OVERLOADED) {
        return;
      }
    }
    failingSinceNs.set(NOT_FAILING);
  }

  private void checkNoOutage() {
    if (failingSinceNs.get() < getMonotonicNs() - OUTAGE_THRESHOLD_NS) {
      throw createUnavailableException();
    }
  }

  static ServiceException createUnavailableException() {
    return new ServiceException(
        ServiceException.Kind.UNAVAILABLE,
        "the store does not answer; to commit without it, run \"pulse postgres detach\"");
  }

  /** Returns whether {@code future} completed, normally or not, within the timeout. */
  @CanIgnoreReturnValue
  static boolean awaitCompletion(Future<?> future, long timeoutNs) {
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
