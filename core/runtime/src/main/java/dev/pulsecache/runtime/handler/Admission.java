package dev.pulsecache.runtime.handler;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pulsecache.config.HeapShare;
import dev.pulsecache.protocol.Clock;
import dev.pulsecache.protocol.manager.Outcome;
import dev.pulsecache.runtime.admission.QueueDelayMonitor;
import dev.pulsecache.runtime.call.Failures;
import dev.pulsecache.runtime.scheduler.HandlerScheduler;
import java.util.Collection;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether this instance takes on the work of a request, and whether it can serve at all.
 * Each endpoint has its own queue and limits. Event loop only, unless a method says otherwise.
 */
public final class Admission {
  private static final Logger logger = LoggerFactory.getLogger(Admission.class);

  /** Shedding does not shorten a queue of fewer requests than this by much. */
  private static final int MIN_SHEDDING_HANDLER_COUNT = 32;

  /** A rank whose slices wait for less has no backlog of its own. */
  private static final long MIN_RANK_DELAY_NS = 100_000_000;

  /** An event loop or a worker queue that does not move for this long is stuck. */
  private static final long STALL_TIMEOUT_NS = 5_000_000_000L;

  final RunningHandlers runningHandlers;
  private final Collection<HostedEndpoint> endpoints;
  private final HandlerScheduler scheduler;
  private final Clock clock;
  private final AtomicBoolean wasServing = new AtomicBoolean(true);
  private volatile long lastTickNs;
  private volatile boolean areAllEndpointsStuck;
  private long standingDelayNs;

  Admission(Collection<HostedEndpoint> endpoints, HandlerScheduler scheduler, Clock clock) {
    this.scheduler = scheduler;
    this.endpoints = endpoints;
    this.clock = clock;
    this.runningHandlers = new RunningHandlers(clock, HeapShare.HANDLER_THREADS.getBytes());
    this.lastTickNs = clock.getMonotonicNs();
  }

  public int getStalledHandlerCount() {
    return runningHandlers.stalls.getStalledCount();
  }

  public int getRunningHandlerCount() {
    return runningHandlers.getRunCount();
  }

  /** Returns the longest standing delay of any endpoint. */
  public long getStandingDelayNs() {
    return standingDelayNs;
  }

  /** Returns why {@code request} may not run here, or null. */
  @Nullable Outcome findRefusal(IncomingRequest request) {
    QueueDelayMonitor queueDelay = request.endpoint.queueDelay;
    // A client's request has just been admitted, with this delay taken into account.
    if (queueDelay.isOverloaded(request.getCriticalityRank())
        && !(request instanceof ClientRequest)
        && request.endpoint.runningHandlerCount >= MIN_SHEDDING_HANDLER_COUNT
        && queueDelay.isSheddable(request.frame)
        && !overtakesBacklog(request)) {
      return Failures.SHED;
    }
    return runningHandlers.findRefusal(request);
  }

  /** Returns whether the standing delay is that of lower ranks, which {@code request} avoids. */
  private boolean overtakesBacklog(IncomingRequest request) {
    int rank = request.getCriticalityRank();
    return rank > 0 && scheduler.getDelayNs(request.endpoint.schedule, rank) < MIN_RANK_DELAY_NS;
  }

  void tick(long nowNs, long loopDelayNs) {
    lastTickNs = nowNs;
    runningHandlers.tick(nowNs);
    long maxDelayNs = 0;
    boolean areAllStuck = !endpoints.isEmpty();
    for (HostedEndpoint endpoint : endpoints) {
      long workerDelayNs = endpoint.schedule.checkWorkerDelayNs();
      endpoint.queueDelay.tick(nowNs, Math.max(workerDelayNs, loopDelayNs));
      maxDelayNs = Math.max(maxDelayNs, endpoint.queueDelay.getStandingDelayNs());
      areAllStuck &=
          endpoint.overdueHandlerCount > 0
              && (runningHandlers.isAtLimit(endpoint) || workerDelayNs > STALL_TIMEOUT_NS);
    }
    standingDelayNs = maxDelayNs;
    if (areAllStuck != areAllEndpointsStuck) {
      areAllEndpointsStuck = areAllStuck;
      checkServing();
    }
  }

  /** Returns whether any endpoint can serve, and logs each change. Thread-safe. */
  @CanIgnoreReturnValue
  public boolean checkServing() {
    boolean isLoopStuck = clock.getMonotonicNs() - lastTickNs > STALL_TIMEOUT_NS;
    boolean isServing = !isLoopStuck && !areAllEndpointsStuck;
    if (wasServing.getAndSet(isServing) != isServing) {
      if (isServing) {
        logger.info("The instance is ready again");
      } else {
        logger.error(
            "The instance is not ready: {}",
            isLoopStuck
                ? "its event loop is stalled"
                : "handlers that do not return block every endpoint");
      }
    }
    return isServing;
  }
}
