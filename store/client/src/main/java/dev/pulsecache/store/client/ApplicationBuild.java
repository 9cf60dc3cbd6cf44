package dev.pulsecache.store.client;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.api.Key;
import dev.pulsecache.api.StoreWriter;
import dev.pulsecache.api.Table;
import dev.pulsecache.api.internal.RowBuild;
import dev.pulsecache.protocol.Clock;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * The build of the application that an instance runs. The store keeps the time at which each build
 * first ran, so neither a restart nor a rollback changes their order. Thread-safe.
 */
public final class ApplicationBuild {
  /** Bounds the delay that the registration adds to the first write. */
  private static final long TIMEOUT_NS = 2_000_000_000;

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

  ApplicationBuild(StoreClient client, Clock clock, String service, String id) {
    this.client = client;
    this.clock = clock;
    this.service = service;
    this.key = FIRST_STARTS_MS.getKey(service, id);
    this.startMs = clock.getEpochMs();
  }

  /** Waits for the first attempt to register the build, and repeats a failed one without a wait. */
  public void awaitRegistration() {
    startRegistration();
    firstAttempt.join();
  }

  private synchronized void startRegistration() {
    if (firstStartMs == null || firstStartMs.isCompletedExceptionally()) {
      firstStartMs = CompletableFuture.supplyAsync(this::registerBuild, Thread::startVirtualThread);
      var _ = firstStartMs.whenComplete((_, _) -> firstAttempt.complete(true));
    }
  }

  private long registerBuild() {
    StoreWriter store = client.createDetachedStore(TIMEOUT_NS);
    return store
        .get(key)
        .orElseGet(
            () -> store.compareAndSet(key, null, startMs) ? startMs : store.get(key).orElseThrow());
  }

  /** Returns the build of a write. Until it is registered, it counts as earlier than all others. */
  RowBuild getRowBuild() {
    awaitRegistration();
    synchronized (this) {
      if (build == null && requireNonNull(firstStartMs).state() == Future.State.SUCCESS) {
        long registeredMs = firstStartMs.resultNow();
        int overlapMs = Math.clamp(clock.getEpochMs() - registeredMs, 0, MAX_OVERLAP_MS);
        build = new RowBuild(service.hashCode(), registeredMs, overlapMs);
      }
      return build != null ? build : new RowBuild(service.hashCode(), 0, 0);
    }
  }
}
