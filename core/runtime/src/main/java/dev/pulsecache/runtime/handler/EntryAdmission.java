package dev.pulsecache.runtime.handler;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.protocol.Clock;
import dev.pulsecache.protocol.Outcome;
import dev.pulsecache.runtime.call.Failures;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Admits the requests of local clients, before any work is spent on them. Event loop only.
 *
 * <p>A burst or a failover ends by itself, so overload is at first taken to be transient: many
 * requests may run whatever their endpoint's {@link ConcurrencyLimit}, and the rest wait. Once that
 * queue overflows or has not been empty for some seconds, the overload is sustained: the limits
 * apply in full, the excess is refused at once, and admitted requests do not wait. An endpoint
 * whose share of admitted requests falls far below the instance's is admitted regardless, so none
 * is starved.
 */
final class EntryAdmission {
  /** Fewer requests than this overload nothing, however slow the machine is. */
  private static final int MIN_REQUEST_COUNT = 32;

  /** The same while overload may be transient. */
  private static final int MIN_TRANSIENT_REQUEST_COUNT = 1024;

  /** And for each endpoint, because slow requests of another may take all of those. */
  private static final int MIN_TRANSIENT_SLOT_COUNT = 128;

  private static final int MAX_WAITING_COUNT = 8192;

  /** The queue must empty within this share of a request's timeout, and {@link #MAX_WAIT_NS}. */
  private static final double MAX_WAIT_SHARE = 0.6;

  private static final long MAX_WAIT_NS = 3_000_000_000L;

  /** Sustained overload ends this long after the last request above a limit. */
  private static final long RECOVERY_PERIOD_NS = 5_000_000_000L;

  private static final double MIN_RELATIVE_SHARE = 0.6;

  /** The weight that the shares keep from one interval to the next. */
  private static final double SHARE_DECAY = 0.9;

  private final Clock clock;
  private final Consumer<ClientRequest> starter;
  private final Map<HostedEndpoint, EndpointState> states = new LinkedHashMap<>();
  private int requestCount;
  private int waitingCount;

  /** When the queue, which is not empty, must be empty again. */
  private long queueDeadlineNs;

  private boolean isStartingWaitingRequests;
  private long intervalEndNs = Long.MIN_VALUE;

  /** Until this time, requests are refused instead of queued. */
  private long refusalEndNs = Long.MIN_VALUE;

  private double overallShare = 1;

  /** The state of one endpoint. Its counts include hits. */
  private static final class EndpointState {
    final Queue<ClientRequest> waitingRequests = new ArrayDeque<>();
    double offeredCount;
    double refusedCount;
    long lastHitCount;
  }

  EntryAdmission(Clock clock, Consumer<ClientRequest> starter) {
    this.clock = clock;
    this.starter = starter;
  }

  /** Starts {@code request} now or later, or refuses it. */
  void admitRequest(ClientRequest request) {
    EndpointState state = states.computeIfAbsent(request.endpoint, _ -> new EndpointState());
    state.offeredCount++;
    if (hasCapacity(request.endpoint, request.arrivalNs) && state.waitingRequests.isEmpty()) {
      startRequest(request, request.arrivalNs);
    } else if (request.arrivalNs >= refusalEndNs) {
      long maxWaitNs =
          Math.min(MAX_WAIT_NS, (long) (MAX_WAIT_SHARE * (double) request.frame.timeoutNs()));
      queueDeadlineNs =
          Math.min(
              waitingCount == 0 ? Long.MAX_VALUE : queueDeadlineNs, request.arrivalNs + maxWaitNs);
      state.waitingRequests.add(request);
      if (++waitingCount > MAX_WAITING_COUNT) {
        refuseWaitingRequests(request.arrivalNs);
      }
    } else {
      refusalEndNs = request.arrivalNs + RECOVERY_PERIOD_NS;
      double admittedCount = state.offeredCount - state.refusedCount - 1;
      if (admittedCount < MIN_RELATIVE_SHARE * overallShare * state.offeredCount) {
        startRequest(request, request.arrivalNs);
      } else {
        state.refusedCount++;
        request.complete(Failures.SHED);
      }
    }
  }

  private boolean hasCapacity(HostedEndpoint endpoint, long nowNs) {
    return endpoint.entryLimit.hasCapacity()
        || (nowNs < refusalEndNs
            ? requestCount < MIN_REQUEST_COUNT
            : requestCount < MIN_TRANSIENT_REQUEST_COUNT
                || endpoint.entryLimit.getSlotCount() < MIN_TRANSIENT_SLOT_COUNT);
  }

  private void startRequest(ClientRequest request, long nowNs) {
    requestCount++;
    request.endpoint.entryLimit.addRequest(request, nowNs);
    starter.accept(request);
  }

  /** These refusals do not count in the shares, which would then admit everything for a while. */
  void refuseWaitingRequests(long nowNs) {
    refusalEndNs = nowNs + RECOVERY_PERIOD_NS;
    for (EndpointState state : List.copyOf(states.values())) {
      while (!state.waitingRequests.isEmpty()) {
        waitingCount--;
        state.waitingRequests.remove().complete(Failures.SHED);
      }
    }
  }

  void finishRequest(ClientRequest request, Outcome outcome) {
    long nowNs = clock.getMonotonicNs();
    requestCount--;
    request.endpoint.entryLimit.removeRequest(request, outcome, nowNs);
    // A request that is refused as it starts would otherwise recurse through the whole queue.
    if (waitingCount > 0 && !isStartingWaitingRequests) {
      startWaitingRequests(request.endpoint, nowNs);
    }
  }

  private void startWaitingRequests(HostedEndpoint endpoint, long nowNs) {
    Queue<ClientRequest> requests = requireNonNull(states.get(endpoint)).waitingRequests;
    isStartingWaitingRequests = true;
    while (!requests.isEmpty() && hasCapacity(endpoint, nowNs)) {
      waitingCount--;
      startRequest(requests.remove(), nowNs);
    }
    isStartingWaitingRequests = false;
  }

  void tick(long nowNs) {
    if (nowNs >= intervalEndNs) {
      intervalEndNs = nowNs + ConcurrencyLimit.INTERVAL_NS;
      finishInterval(nowNs);
    }
    if (waitingCount > 0) {
      List.copyOf(states.keySet()).forEach(endpoint -> startWaitingRequests(endpoint, nowNs));
      if (waitingCount > 0 && nowNs >= queueDeadlineNs) {
        refuseWaitingRequests(nowNs);
      }
    }
  }

  private void finishInterval(long nowNs) {
    // Latency that remains at the lowest concurrency is not caused by this instance.
    boolean isLoaded = requestCount > MIN_REQUEST_COUNT * 5 / 4;
    double offeredCount = 0;
    double refusedCount = 0;
    for (Map.Entry<HostedEndpoint, EndpointState> pair : states.entrySet()) {
      pair.getKey().entryLimit.finishInterval(nowNs, isLoaded);
      EndpointState state = pair.getValue();
      long hitCount = pair.getKey().counters.getHitCount();
      state.offeredCount =
          SHARE_DECAY * (state.offeredCount + (double) (hitCount - state.lastHitCount));
      state.refusedCount *= SHARE_DECAY;
      state.lastHitCount = hitCount;
      offeredCount += state.offeredCount;
      refusedCount += state.refusedCount;
    }
    overallShare = offeredCount < 1 ? 1 : 1 - refusedCount / offeredCount;
  }
}
