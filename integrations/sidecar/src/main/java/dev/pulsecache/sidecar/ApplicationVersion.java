package dev.pulsecache.sidecar;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.api.Batch;
import dev.pulsecache.api.Key;
import dev.pulsecache.api.ServiceException;
import dev.pulsecache.api.StoreWriter;
import dev.pulsecache.api.Table;
import dev.pulsecache.config.InstanceConfig;
import dev.pulsecache.protocol.Clock;
import dev.pulsecache.protocol.LeaseSettings;
import dev.pulsecache.runtime.ServiceNode;
import dev.pulsecache.store.client.ApplicationBuild;
import dev.pulsecache.store.client.ReservedTables;
import dev.pulsecache.store.client.StoreClient;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The version that the application has declared last. Only a response that is marked with it may be
 * saved. Independent of the application's protocol. Thread-safe.
 *
 * <p>A declaration replaces the version and then drops every result, including those being
 * computed. So a run that compared its marker with an earlier version is never saved.
 *
 * <p>A declaration is acknowledged only when the store has it, and a restarted sidecar reads it
 * from there. It never adopts the version of a response, which may come from an outdated worker.
 */
final class ApplicationVersion implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(ApplicationVersion.class);
  private static final Pattern VERSION_PATTERN = Pattern.compile("[A-Za-z0-9._+:@=-]{1,128}");
  private static final long LOAD_RETRY_DELAY_MS = 500;

  /** {@code sequence} makes a write that timed out fail if it arrives after a later one. */
  record Declaration(String version, long sequence) {}

  /** By service and instance id. */
  private static final Table<Declaration> DECLARATIONS =
      ReservedTables.declareTable(Table.of("pulse.sidecar_versions", Declaration.class));

  /** Why a response's markers do not permit a save, with the remedy. */
  enum Mismatch {
    UNDECLARED("the application must send PUT /version/V to the sidecar before it serves"),
    UNMARKED("the application must add the header Pulse-Cacheable: V, with its declared version"),
    OTHER_VERSION(
        "Pulse-Cacheable is not the version of the last PUT /version/V; outside a deploy, declare"
            + " the version that is running");

    final String detail;

    Mismatch(String detail) {
      this.detail = detail;
    }
  }

  private final ServiceNode node;
  private final String service;
  private final Key<Declaration> key;
  private final Runnable declarationListener;
  private final AtomicReference<@Nullable String> currentVersion = new AtomicReference<>();

  /** Completes when no caller serves a result of an earlier process with this instance's id. */
  private final CompletableFuture<Boolean> predecessorLeaseExpiry = new CompletableFuture<>();

  /** Completes when the client has the declared version's build, or no version is declared. */
  private final CompletableFuture<Boolean> buildLoad = new CompletableFuture<>();

  /** Runs the store operations, in order. */
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("pulse-application-version").daemon().factory());

  /** The version that the store is known to have. Confined to the executor. */
  private @Nullable String storedVersion;

  private @Nullable ApplicationBuild build;
  private @Nullable String buildVersion;

  /** {@code declarationListener} runs at each declaration, before the results are dropped. */
  ApplicationVersion(
      ServiceNode node,
      InstanceConfig instance,
      LeaseSettings lease,
      Clock clock,
      Runnable declarationListener) {
    this.node = node;
    this.service = instance.service();
    this.key = DECLARATIONS.getKey(instance.service(), instance.id());
    this.declarationListener = declarationListener;
    long leaseNs = (long) ((double) lease.getPredecessorLeaseNs() * (1 + lease.maxClockDrift()));
    awaitPredecessorLease(clock, clock.getMonotonicNs() + leaseNs);
    if (hasStore()) {
      executor.execute(this::loadVersion);
    } else {
      buildLoad.complete(true);
    }
  }

  /**
   * Completes when a write can name the application's build. A write without it could erase the
   * members of a later version. Fails with a {@link ServiceException} after a timeout.
   */
  CompletableFuture<?> awaitBuild() {
    return buildLoad.isDone()
        ? buildLoad
        : buildLoad
            .copy()
            .orTimeout(node.getConfig().requestTimeout().toNanos(), TimeUnit.NANOSECONDS)
            .exceptionally(
                _ -> {
                  throw new ServiceException(
                      ServiceException.Kind.UNAVAILABLE,
                      "the sidecar has not read the application's version from the store yet");
                });
  }

  /**
   * Completes when no caller at any level serves an earlier result. That includes the results of
   * the same version, since a restart may also have changed the application's settings or memory.
   * Fails with a {@link ServiceException} if the store has not confirmed the version.
   */
  CompletableFuture<?> declareVersion(String version) {
    return replaceVersion(version)
        .thenCompose(_ -> node.awaitRevocations())
        .thenCompose(_ -> predecessorLeaseExpiry);
  }

  /** The part of {@link #declareVersion} that does not wait for callers. */
  CompletableFuture<?> replaceVersion(String version) {
    if (!VERSION_PATTERN.matcher(version).matches()) {
      throw new IllegalArgumentException(
          "The version must have 1 to 128 characters of A-Z, a-z, 0-9 and ._+:@=-, not \"%.200s\""
              .formatted(version));
    }
    currentVersion.set(version);
    declarationListener.run();
    logger.info("The application declares version {}; dropping the results", version);
    return node.clearCache(_ -> true).thenRunAsync(this::storeVersion, executor);
  }

  /** Returns null if a response with {@code markers} may be saved. Call it within the run. */
  @Nullable Mismatch findMismatch(List<String> markers) {
    String version = currentVersion.get();
    if (version == null) {
      return Mismatch.UNDECLARED;
    } else if (markers.isEmpty()) {
      return Mismatch.UNMARKED;
    }
    return markers.stream().allMatch(version::equals) ? null : Mismatch.OTHER_VERSION;
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  /** A time daemon can speed the timer up, but not {@code clock}, which measures leases. */
  private void awaitPredecessorLease(Clock clock, long endNs) {
    long remainingNs = endNs - clock.getMonotonicNs();
    if (remainingNs <= 0) {
      predecessorLeaseExpiry.complete(true);
    } else {
      CompletableFuture.delayedExecutor(remainingNs, TimeUnit.NANOSECONDS)
          .execute(() -> awaitPredecessorLease(clock, endNs));
    }
  }

  private boolean hasStore() {
    return node.getConfig().store().shardCount() > 0;
  }

  private void loadVersion() {
    try {
      node.createDetachedContext()
          .getStore()
          .get(key)
          .ifPresent(declaration -> currentVersion.compareAndSet(null, declaration.version()));
      Optional.ofNullable(currentVersion.get()).ifPresent(this::setBuild);
      buildLoad.complete(true);
    } catch (ServiceException _) {
      if (currentVersion.get() == null) {
        var _ = executor.schedule(this::loadVersion, LOAD_RETRY_DELAY_MS, TimeUnit.MILLISECONDS);
      }
    }
  }

  /** Registers the build first, because the event loop that starts a write must not wait. */
  private void setBuild(String version) {
    StoreClient client = StoreClient.fromNode(node);
    // A declaration that is repeated keeps its first time, which decides the order of builds.
    if (build == null || !version.equals(buildVersion)) {
      build = client.createBuild(service, version);
      buildVersion = version;
    }
    build.tryRegistration();
    client.setBuild(build);
    buildLoad.complete(true);
  }

  private void storeVersion() {
    String version = requireNonNull(currentVersion.get());
    if (!hasStore() || version.equals(storedVersion)) {
      return;
    }
    storedVersion = null;
    setBuild(version);
    StoreWriter store = node.createDetachedContext().getStore();
    try {
      Declaration previous;
      Declaration next;
      do {
        previous = store.get(key).orElse(null);
        next = new Declaration(version, previous == null ? 0 : previous.sequence() + 1);
      } while (!store.commit(new Batch().expect(key, previous).put(key, next)));
    } catch (ServiceException e) {
      throw new ServiceException(
          ServiceException.Kind.UNAVAILABLE,
          "the store has not confirmed version %s, so repeat the request: %s"
              .formatted(version, e.getMessage()));
    }
    storedVersion = version;
  }
}
