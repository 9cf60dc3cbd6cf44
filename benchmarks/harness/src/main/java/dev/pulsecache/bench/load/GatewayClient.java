package dev.pulsecache.bench.load;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.bench.service.CallResult;
import dev.pulsecache.checker.history.Event;
import dev.pulsecache.checker.history.Invocation;
import dev.pulsecache.config.Address;
import dev.pulsecache.http.client.ConnectionPool;
import dev.pulsecache.transport.ChannelFactory;
import dev.pulsecache.transport.IoLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP/1.1 client for the entry service, with one request at a time on each connection. Confined
 * to one event loop.
 */
final class GatewayClient {
  private static final long TIMEOUT_CHECK_INTERVAL_NS = 10_000_000;

  private static final int MAX_BODY_BYTES = 1 << 30;
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(60);

  /** A request that was never sent moves to another gateway, as it does in a load balancer. */
  private static final int MAX_CONNECT_FAILURE_COUNT = 3;

  final IoLoop loop;
  final RunClock clock;

  private final ChannelFactory channelFactory;

  private final LoadBalancer balancer;
  private final long timeoutNs;
  private final int maxConnectionCount;
  private final Map<Address, ConnectionPool> pools = new HashMap<>();

  /** In deadline order, because all attempts have the same timeout. */
  private final SequencedSet<Attempt> incompleteAttempts = new LinkedHashSet<>();

  GatewayClient(
      IoLoop loop,
      RunClock clock,
      ChannelFactory channelFactory,
      LoadBalancer balancer,
      Duration timeout,
      int maxConnectionCount) {
    this.loop = loop;
    this.clock = clock;
    this.channelFactory = channelFactory;
    this.balancer = balancer;
    this.timeoutNs = timeout.toNanos();
    this.maxConnectionCount = maxConnectionCount;
    loop.scheduleWithFixedDelay(this::expireAttempts, TIMEOUT_CHECK_INTERVAL_NS);
  }

  /** Sends a request to a gateway other than {@code excludedGateway}, if there is another. */
  void sendRequest(
      Invocation invocation, @Nullable Address excludedGateway, Attempt.Listener listener) {
    var attempt = new Attempt(invocation, listener, clock.getTimeNs() + timeoutNs);
    incompleteAttempts.add(attempt);
    dispatchAttempt(attempt, excludedGateway);
  }

  void completeAttempt(Attempt attempt, CallResult result, Address gateway) {
    if (markComplete(attempt, /* hasFailed= */ false)) {
      var reply =
          new Event.Reply(
              attempt.invocation,
              attempt.sentNs,
              clock.getTimeNs(),
              result.value(),
              result.witness());
      attempt.listener.handleReply(reply, gateway);
    }
  }

  void failAttempt(Attempt attempt, Failure failure) {
    if (markComplete(attempt, /* hasFailed= */ true)) {
      attempt.listener.handleFailure(failure, attempt.sentNs);
    }
  }

  void handleConnectFailure(Address gateway, Attempt attempt) {
    balancer.setHealth(gateway, false);
    if (++attempt.connectFailureCount == MAX_CONNECT_FAILURE_COUNT) {
      failAttempt(attempt, Failure.NOT_SENT);
    } else {
      balancer.selector.releaseGateway(gateway, /* hasFailed= */ true);
      dispatchAttempt(attempt, gateway);
    }
  }

  private void dispatchAttempt(Attempt attempt, @Nullable Address excludedGateway) {
    Address gateway =
        balancer.selector.acquireGateway(
            attempt.invocation, excludedGateway, ThreadLocalRandom.current());
    attempt.request = new GatewayRequest(this, attempt, gateway);
    if (!isUnreachable(gateway)) {
      pools.computeIfAbsent(gateway, this::createPool).sendRequest(attempt.request);
    }
  }

  /** Requests to such a gateway and its responses are lost, so their attempts time out. */
  boolean isUnreachable(Address gateway) {
    return balancer.partitions.isUnreachable(gateway);
  }

  /** At the pool's size limit, requests wait by criticality, and the wait counts as latency. */
  private ConnectionPool createPool(Address gateway) {
    return new ConnectionPool(
        loop,
        channelFactory,
        gateway.toSocketAddress(),
        IDLE_TIMEOUT,
        MAX_BODY_BYTES,
        () -> Math.max(1, maxConnectionCount / balancer.getGatewayCount()));
  }

  private boolean markComplete(Attempt attempt, boolean hasFailed) {
    boolean wasIncomplete = incompleteAttempts.remove(attempt);
    if (wasIncomplete) {
      balancer.selector.releaseGateway(requireNonNull(attempt.request).gateway, hasFailed);
    }
    return wasIncomplete;
  }

  private void expireAttempts() {
    long nowNs = clock.getTimeNs();
    while (!incompleteAttempts.isEmpty() && incompleteAttempts.getFirst().deadlineNs <= nowNs) {
      Attempt attempt = incompleteAttempts.getFirst();
      GatewayRequest request = requireNonNull(attempt.request);
      request.cancel();
      failAttempt(attempt, request.wasSent() ? Failure.TIMEOUT : Failure.NOT_SENT);
    }
  }
}
