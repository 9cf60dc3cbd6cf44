package dev.pulsecache.runtime;

import dev.pulsecache.protocol.manager.CacheManager;
import dev.pulsecache.protocol.manager.Manager;
import dev.pulsecache.runtime.handler.InboundLinks;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** The steps of a stop that fails no request and keeps the callers' results. Event loop only. */
final class Drain {
  /**
   * How long callers may take to move their entries to other instances (R16). The drain of the
   * process's HTTP server counts toward it.
   */
  static final long MIGRATION_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(15);

  /** In the order of their transitions. */
  private enum State {
    /** Callers have been asked to leave. Leases are still renewed. */
    MIGRATING,
    /** The manager revokes its remaining results and releases its entries. */
    RELEASING,
    FINISHING_REQUESTS,
    RETIRING_LINKS,
    FINISHED
  }

  private final CacheManager manager;
  private final InboundLinks inboundLinks;
  private final BooleanSupplier idleCheck;
  private final long startNs;
  private final long migrationTimeoutNs;
  private final long requestTimeoutNs;
  private long migrationEndNs;
  private State state = State.MIGRATING;

  Drain(
      CacheManager manager,
      InboundLinks inboundLinks,
      BooleanSupplier idleCheck,
      long startNs,
      long usedNs,
      long requestTimeoutNs) {
    this.manager = manager;
    this.inboundLinks = inboundLinks;
    this.idleCheck = idleCheck;
    this.startNs = startNs;
    this.migrationTimeoutNs = MIGRATION_TIMEOUT_NS - usedNs;
    this.requestTimeoutNs = requestTimeoutNs;
    inboundLinks.sendGoAway();
  }

  /** Returns whether the instance can stop. */
  boolean advance(long nowNs) {
    long elapsedNs = nowNs - startNs;
    // One tick lets a connection that was accepted last finish its handshake.
    boolean hasNoCallers = inboundLinks.isEmpty() && elapsedNs >= Manager.TICK_INTERVAL_NS;
    if (state == State.MIGRATING && (hasNoCallers || elapsedNs >= migrationTimeoutNs)) {
      state = State.RELEASING;
      migrationEndNs = nowNs;
      manager.drain(() -> state = State.FINISHING_REQUESTS);
    }
    boolean isIdle = hasNoCallers && idleCheck.getAsBoolean();
    if (state == State.FINISHING_REQUESTS && isIdle) {
      state = State.RETIRING_LINKS;
      manager.retireStoreLinks(() -> state = State.FINISHED);
    }
    return (state == State.FINISHED && isIdle)
        || (state.compareTo(State.FINISHING_REQUESTS) >= 0
            && nowNs - migrationEndNs >= requestTimeoutNs);
  }
}
