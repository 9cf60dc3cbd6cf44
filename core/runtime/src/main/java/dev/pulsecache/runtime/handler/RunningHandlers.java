package dev.pulsecache.runtime.handler;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Clock;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.manager.Outcome;
import dev.pulsecache.runtime.call.DeadlineList;
import dev.pulsecache.runtime.call.Failures;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Counts the handlers that have not returned, and keeps those of one endpoint or one request from
 * exhausting the instance. A thread cannot be stopped, so these limits refuse new runs. Event loop
 * only.
 */
final class RunningHandlers {
  private static final Logger logger = LoggerFactory.getLogger(RunningHandlers.class);
  private static final int HEAP_BYTES_PER_HANDLER = 8192;
  private static final long LOG_INTERVAL_NS = 10_000_000_000L;

  final StallCounter stalls = new StallCounter();
  private final long limit;
  private final Clock clock;
  private final DeadlineList deadlines = new DeadlineList();

  /** The newest overdue run of each call. */
  private final Map<CallKey, HandlerRun> overdueRuns = new HashMap<>();

  private int runCount;

  RunningHandlers(Clock clock, long heapBytes) {
    this.clock = clock;
    this.limit = heapBytes / HEAP_BYTES_PER_HANDLER;
  }

  int getRunCount() {
    return runCount;
  }

  /** An endpoint may take as many slots as remain free, so it always leaves some for others. */
  boolean isAtLimit(HostedEndpoint endpoint) {
    return endpoint.runningHandlerCount >= limit - runCount;
  }

  /** Returns why no further handler may run for {@code request}, or null. */
  @Nullable Outcome findRefusal(IncomingRequest request) {
    HostedEndpoint endpoint = request.endpoint;
    if (isAtLimit(endpoint)) {
      String reason =
          "%s is at its limit of %d running handlers, of which %d are past their deadline"
              .formatted(
                  endpoint.getName(), endpoint.runningHandlerCount, endpoint.overdueHandlerCount);
      if (request.arrivalNs >= endpoint.nextRefusalLogNs) {
        endpoint.nextRefusalLogNs = request.arrivalNs + LOG_INTERVAL_NS;
        logger.error("Refusing requests: {}", reason);
      }
      return Failures.createShed(reason);
    }
    HandlerRun overdue = overdueRuns.isEmpty() ? null : overdueRuns.get(request.frame.key());
    return overdue != null && overdue.isComputing()
        ? Failures.create(
            Status.UNAVAILABLE,
            "an identical request to %s is still computing after its deadline"
                .formatted(endpoint.getName()))
        : null;
  }

  void addRun(HandlerRun run) {
    runCount++;
    run.endpoint.runningHandlerCount++;
    run.endpoint.handlerRunCount++;
    run.startPeriod = stalls.recordStart();
    deadlines.add(run);
  }

  void removeRun(HandlerRun run, boolean isOverdue) {
    runCount--;
    stalls.recordEnd(run.startPeriod);
    run.endpoint.runningHandlerCount--;
    if (isOverdue) {
      run.endpoint.overdueHandlerCount--;
      overdueRuns.remove(run.key, run);
    }
  }

  void markOverdue(HandlerRun run) {
    HostedEndpoint endpoint = run.endpoint;
    endpoint.overdueHandlerCount++;
    overdueRuns.put(run.key, run);
    long nowNs = clock.getMonotonicNs();
    if (nowNs >= endpoint.nextOverdueLogNs) {
      endpoint.nextOverdueLogNs = nowNs + LOG_INTERVAL_NS;
      var location = new TimeoutException("the stack of the newest one");
      location.setStackTrace(run.getStackTrace());
      logger.warn(
          "Handlers of {} that have not returned after their deadline: {}",
          endpoint.getName(),
          endpoint.overdueHandlerCount,
          location);
    }
  }

  void tick(long nowNs) {
    stalls.tick(nowNs);
    deadlines.expireOverdue(nowNs);
  }
}
