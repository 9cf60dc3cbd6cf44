package dev.pulsecache.runtime;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.pulsecache.config.Address;
import dev.pulsecache.protocol.manager.CacheManager;
import dev.pulsecache.runtime.handler.InboundLinks;
import dev.pulsecache.transport.Transport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes a running instance out of service and back, for {@code pulse zone drain}. Unlike a {@link
 * Drain} it is reversible, and the instance serves whatever still arrives. Thread-safe.
 */
public final class Cordon {
  /** In the order of a drain. */
  public enum Stage {
    SERVING,
    /** The instance is not ready, so load balancers stop sending requests. */
    UNREADY,
    /** It also accepts no link, and its callers move their entries to other instances (R16). */
    MIGRATING,
    /**
     * Its handlers have returned and it has released its entries, so no write would wait for it
     * after a crash.
     */
    EMPTY
  }

  interface Listener {
    void listen(Address linkAddress) throws IOException;
  }

  private final Transport transport;
  private final CacheManager manager;
  private final InboundLinks inboundLinks;
  private final BooleanSupplier idleCheck;
  private final long requestTimeoutNs;
  private final Listener listener;
  private final Runnable returnListener;
  private volatile Stage stage = Stage.SERVING;
  private volatile @Nullable Address linkAddress;

  @GuardedBy("this")
  private boolean isTerminating;

  /**
   * The stage that the public methods have requested, whether or not the instance is terminating.
   */
  @GuardedBy("this")
  private Stage requestedStage = Stage.SERVING;

  // Confined to the event loop. Each is null until its step begins.
  private @Nullable Long migrationStartNs;
  private @Nullable CompletableFuture<?> release;

  /** {@code returnListener} runs on the event loop, before the instance serves again. */
  Cordon(
      Transport transport,
      CacheManager manager,
      InboundLinks inboundLinks,
      BooleanSupplier idleCheck,
      long requestTimeoutNs,
      Listener listener,
      Runnable returnListener) {
    this.transport = transport;
    this.manager = manager;
    this.inboundLinks = inboundLinks;
    this.idleCheck = idleCheck;
    this.requestTimeoutNs = requestTimeoutNs;
    this.listener = listener;
    this.returnListener = returnListener;
  }

  void setLinkAddress(Address address) {
    linkAddress = address;
  }

  public Stage getStage() {
    return stage;
  }

  /** Advances to {@link Stage#UNREADY}, unless the instance is further. */
  public synchronized void markUnready() {
    if (requestedStage == Stage.SERVING) {
      requestedStage = Stage.UNREADY;
    }
    if (stage == Stage.SERVING) {
      stage = Stage.UNREADY;
    }
  }

  /** Starts to advance to {@link Stage#EMPTY}. Blocks, so it must not be called on the loop. */
  public synchronized void evictCallers() {
    requestedStage = Stage.EMPTY;
    startMigration();
  }

  private void startMigration() {
    if (stage == Stage.SERVING || stage == Stage.UNREADY) {
      runOnLoop(
          () -> {
            stage = Stage.MIGRATING;
            transport.stopListening();
            inboundLinks.sendGoAway();
          });
    }
  }

  /**
   * Returns to {@link Stage#SERVING} unless terminating. Blocks, so it must not be called on the
   * loop.
   */
  public synchronized void resumeServing() throws IOException {
    requestedStage = Stage.SERVING;
    if (!isTerminating) {
      returnToStage(Stage.SERVING);
    }
  }

  private void returnToStage(Stage target) throws IOException {
    if (stage == target) {
      return;
    }
    Address address = linkAddress;
    if (stage != Stage.UNREADY && address != null) {
      runOnLoop(inboundLinks::cancelGoAway);
      listener.listen(address);
    }
    runOnLoop(
        () -> {
          returnListener.run();
          migrationStartNs = null;
          release = null;
          stage = target;
        });
  }

  /** Evicts the callers, or undoes that, if {@code terminationCheck} has changed. Blocks. */
  synchronized void applyTermination(BooleanSupplier terminationCheck) {
    if (isTerminating == terminationCheck.getAsBoolean()) {
      return;
    }
    isTerminating = !isTerminating;
    if (isTerminating) {
      startMigration();
    } else if (requestedStage != Stage.EMPTY) {
      try {
        returnToStage(requestedStage);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private void runOnLoop(Runnable task) {
    transport
        .getLoop()
        .submit(
            () -> {
              task.run();
              return true;
            })
        .join();
  }

  void tick(long nowNs) {
    if (stage != Stage.MIGRATING) {
      return;
    }
    if (migrationStartNs == null) {
      migrationStartNs = nowNs;
    } else if (release != null) {
      if (release.isDone()) {
        stage = Stage.EMPTY;
      }
    } else if (isMigrationFinished(nowNs - migrationStartNs)) {
      var started = new CompletableFuture<Boolean>();
      release = started;
      manager.clear(_ -> true, () -> started.complete(true));
    }
  }

  private boolean isMigrationFinished(long elapsedNs) {
    return idleCheck.getAsBoolean()
        ? inboundLinks.isEmpty() || elapsedNs >= Drain.MIGRATION_TIMEOUT_NS
        : elapsedNs >= Drain.MIGRATION_TIMEOUT_NS + requestTimeoutNs;
  }
}
