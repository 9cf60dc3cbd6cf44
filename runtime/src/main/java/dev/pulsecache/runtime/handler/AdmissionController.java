package dev.pulsecache.runtime.handler;

import dev.pulsecache.protocol.Manager;
import dev.pulsecache.runtime.scheduler.HandlerScheduler;
import java.util.Collection;

/**
 * Detects overload from queueing time. Event loop only.
 *
 * <p>As in CoDel, the signal is the standing delay: the least delay of the event loop and the
 * worker queue over an interval, which bursts, collector pauses and handlers that wait do not
 * raise. Client requests are limited at a much lower delay than calls from other services, for
 * which work has already been spent.
 */
final class AdmissionController {
  /** Bounds the memory of waiting requests and of handlers that never return. */
  static final int MAX_REQUEST_COUNT = 50_000;

  private static final int SAMPLES_PER_INTERVAL = 5;
  private static final long ENTRY_DELAY_LIMIT_NS = 5_000_000;
  private static final long CALL_DELAY_LIMIT_NS = 100_000_000;

  private final HandlerScheduler scheduler;
  private final Collection<HostedEndpoint> endpoints;
  private long lastTickNs;
  private int sampleCount;
  private long minDelayNs = Long.MAX_VALUE;
  private long standingDelayNs;

  AdmissionController(
      HandlerScheduler scheduler, Collection<HostedEndpoint> endpoints, long nowNs) {
    this.scheduler = scheduler;
    this.endpoints = endpoints;
    this.lastTickNs = nowNs;
  }

  /** Returns whether to refuse any request that needs a handler run. */
  boolean shouldShed() {
    return standingDelayNs > CALL_DELAY_LIMIT_NS / 2
        && scheduler.getWorkerDelayNs() > CALL_DELAY_LIMIT_NS;
  }

  long getStandingDelayNs() {
    return standingDelayNs;
  }

  void tick(long nowNs) {
    long loopDelayNs = nowNs - lastTickNs - Manager.TICK_INTERVAL_NS;
    lastTickNs = nowNs;
    minDelayNs = Math.min(minDelayNs, Math.max(loopDelayNs, scheduler.getWorkerDelayNs()));
    if (++sampleCount == SAMPLES_PER_INTERVAL) {
      standingDelayNs = minDelayNs;
      minDelayNs = Long.MAX_VALUE;
      sampleCount = 0;
      for (HostedEndpoint endpoint : endpoints) {
        endpoint.entryLimit.finishInterval(standingDelayNs > ENTRY_DELAY_LIMIT_NS);
      }
    }
  }
}
