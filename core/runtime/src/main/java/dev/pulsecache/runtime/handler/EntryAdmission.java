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
 * <p>A request above its endpoint's {@link ConcurrencyLimit} waits in a short queue, so a burst or
 * a fixed number of clients gets no refusal. Once that queue overflows, the excess is refused at
 * once, and admitted requests do not wait. An endpoint whose share of admitted requests falls far
 * below the instance's is admitted regardless, so none is starved.
 */
final class EntryAdmission {
  /** Fewer requests than this overload nothing, however slow the machine is. */
  private static final int MIN_REQUEST_COUNT = 32;

  private static final int MAX_WAITING_COUNT = 256;
  private static final long MAX_WAIT_NS = 1_000_000_000;
  private static final double MIN_RELATIVE_SHARE = 0.65;

  /** The weight that the shares keep from one interval to the next. */
  private static final double SHARE_DECAY = 0.9;

  private final Clock clock;
  private final Consumer<ClientRequest> starter;
  private final Map<HostedEndpoint, EndpointState> states = new LinkedHashMap<>();
  private int requestCount;
  private int waitingCount;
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
    if (hasCapacity(request.endpoint) && state.waitingRequests.isEmpty()) {
      startRequest(request, request.arrivalNs);
    } else if (request.arrivalNs >= refusalEndNs) {
      state.waitingRequests.add(request);
      if (++waitingCount > MAX_WAITING_COUNT) {
        refuseWaitingRequests(request.arrivalNs);
      }
    } else if (state.offeredCount - state.refusedCount - 1
        < MIN_RELATIVE_SHARE * overallShare * state.offeredCount) {
      startRequest(request, request.arrivalNs);
    } else {
      refuseRequest(state, request, request.arrivalNs);
    }
  }

  private boolean hasCapacity(HostedEndpoint endpoint) {
    return requestCount < MIN_REQUEST_COUNT || endpoint.entryLimit.hasCapacity();
  }

  private void startRequest(ClientRequest request, long nowNs) {
    requestCount++;
    request.endpoint.entryLimit.addRequest(request, nowNs);
    starter.accept(request);
  }

  private void refuseRequest(EndpointState state, ClientRequest request, long nowNs) {
    refusalEndNs = nowNs + MAX_WAIT_NS;
    state.refusedCount++;
    request.complete(Failures.SHED);
  }

  void refuseWaitingRequests(long nowNs) {
    for (EndpointState state : List.copyOf(states.values())) {
      while (!state.waitingRequests.isEmpty()) {
        waitingCount--;
        refuseRequest(state, state.waitingRequests.remove(), nowNs);
      }
    }
  }

  void finishRequest(ClientRequest request, Outcome outcome) {
    long nowNs = clock.getMonotonicNs();
    requestCount--;
    request.endpoint.entryLimit.removeRequest(request, outcome, nowNs);
    if (waitingCount > 0) {
      startWaitingRequests(request.endpoint, nowNs);
    }
  }

  private void startWaitingRequests(HostedEndpoint endpoint, long nowNs) {
    Queue<ClientRequest> requests = requireNonNull(states.get(endpoint)).waitingRequests;
    while (!requests.isEmpty() && hasCapacity(endpoint)) {
      waitingCount--;
      startRequest(requests.remove(), nowNs);
    }
  }

  void tick(long nowNs) {
    if (nowNs >= intervalEndNs) {
      intervalEndNs = nowNs + ConcurrencyLimit.INTERVAL_NS;
      finishInterval(nowNs);
    }
    if (waitingCount > 0) {
      List.copyOf(states.keySet()).forEach(endpoint -> startWaitingRequests(endpoint, nowNs));
      if (states.values().stream().anyMatch(state -> hasOverdueRequest(state, nowNs))) {
        refuseWaitingRequests(nowNs);
      }
    }
  }

  private static boolean hasOverdueRequest(EndpointState state, long nowNs) {
    ClientRequest oldest = state.waitingRequests.peek();
    return oldest != null
        && nowNs >= Math.min(oldest.arrivalNs + MAX_WAIT_NS, oldest.getDeadlineNs());
  }

  private void finishInterval(long nowNs) {
    double offeredCount = 0;
    double refusedCount = 0;
    for (Map.Entry<HostedEndpoint, EndpointState> pair : states.entrySet()) {
      pair.getKey().entryLimit.finishInterval(nowNs);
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
