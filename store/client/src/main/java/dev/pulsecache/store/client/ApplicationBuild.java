package dev.pulsecache.store.client;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pulsecache.api.Key;
import dev.pulsecache.api.ServiceException;
import dev.pulsecache.api.StoreWriter;
import dev.pulsecache.api.Table;
import dev.pulsecache.api.internal.RowBuild;
import dev.pulsecache.protocol.Clock;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The build of the application that an instance runs. The store keeps the time at which each build
 * first ran, so neither a restart nor a rollback changes their order. Thread-safe.
 */
public final class ApplicationBuild {
  /** Bounds the delay that the registration adds to the first write. */
  private static final long TIMEOUT_NS = 2_000_000_000;

  /** Afterwards, only a write starts another attempt, so a closed client ends its retries. */
  private static final int MAX_RETRY_COUNT = 100;

  /** Builds that start together have no order, unless one has written before the other starts. */
  private static final int MAX_OVERLAP_MS = 10_000;

  /** By service and build id. */
  private static final Table<Long> FIRST_STARTS_MS =
      ReservedTables.declareTable(Table.of("pulse.builds", Long.class));

  private final StoreClient client;
  private final Clock clock;
  private final String service;
  private final Key<Long> key;
  private final long startMs;
  private final CompletableFuture<Boolean> firstAttempt = new CompletableFuture<>();
  private @Nullable CompletableFuture<Long> firstStartMs;
  private @Nullable RowBuild build;
  private int retryCount;

  ApplicationBuild(StoreClient client, Clock clock, String service, String id) {
    this.client = client;
    this.clock = clock;
    this.service = service;
    this.key = FIRST_STARTS_MS.getKey(service, id);
    this.startMs = clock.getEpochMs();
  }

  /** Waits for an attempt to register the build, unless it is registered. Not on an event loop. */
  public void tryRegistration() {
    var _ = startRegistration().exceptionally(_ -> 0L).join();
    firstAttempt.join();
  }

  /** Waits for the first attempt to register the build. */
  void awaitRegistration() {
    firstAttempt.join();
  }

  /** Returns the attempt that is running or has succeeded, or else starts one. */
  @CanIgnoreReturnValue
  synchronized CompletableFuture<Long> startRegistration() {
    if (firstStartMs == null || firstStartMs.isCompletedExceptionally()) {
      firstStartMs = CompletableFuture.supplyAsync(this::registerBuild, Thread::startVirtualThread);
      var _ = firstStartMs.whenComplete((_, failure) -> finishAttempt(failure));
    }
    return firstStartMs;
  }

  private synchronized void finishAttempt(@Nullable Throwable failure) {
    firstAttempt.complete(true);
    if (failure != null
        && failure.getCause() instanceof ServiceException
        && ++retryCount <= MAX_RETRY_COUNT) {
      CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS, Runnable::run)
          .execute(this::startRegistration);
    }
  }

  private long registerBuild() {
    StoreWriter store = client.createInternalStore(TIMEOUT_NS);
    return store.get(key).orElseGet(() -> registerStart(store));
  }

  /** The time also identifies a build, so two builds must not get the same one. */
  private long registerStart(StoreWriter store) {
    long uniqueMs = startMs;
    while (!store.compareAndSet(
        FIRST_STARTS_MS.getKey(service, "at " + uniqueMs), null, uniqueMs)) {
      uniqueMs++;
    }
    return store.compareAndSet(key, null, uniqueMs) ? uniqueMs : store.get(key).orElseThrow();
  }

  /**
   * Returns the build of a write. Only a virtual thread waits for the registration.
   *
   * @throws ServiceException if the build is not registered, so that a row could not name it
   */
  RowBuild getRowBuild() {
    CompletableFuture<Long> registration = startRegistration();
    if (Thread.currentThread().isVirtual()) {
      var _ = registration.exceptionally(_ -> 0L).join();
    }
    RowBuild registered = convertRegistration(registration);
    if (registered == null) {
      throw new ServiceException(
          ServiceException.Kind.UNAVAILABLE,
          "this build cannot write untyped JSON until the store has accepted its row " + key);
    }
    return registered;
  }

  /** Like {@link #getRowBuild}, but returns null at once if the build is not registered. */
  @Nullable RowBuild findRowBuild() {
    return convertRegistration(startRegistration());
  }

  private synchronized @Nullable RowBuild convertRegistration(Future<Long> registration) {
    if (build == null && registration.state() == Future.State.SUCCESS) {
      long registeredMs = registration.resultNow();
      int overlapMs = Math.clamp(clock.getEpochMs() - registeredMs, 0, MAX_OVERLAP_MS);
      build = new RowBuild(service.hashCode(), registeredMs, overlapMs);
    }
    return build;
  }
}
