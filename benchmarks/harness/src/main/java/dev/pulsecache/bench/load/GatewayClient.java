package dev.pulsecache.bench.load;

import dev.pulsecache.bench.service.CallResult;
import dev.pulsecache.checker.history.Event;
import dev.pulsecache.checker.history.Invocation;
import dev.pulsecache.config.Address;
import dev.pulsecache.transport.ChannelFactory;
import dev.pulsecache.transport.IoLoop;
import io.netty.channel.ChannelFuture;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP/1.1 client for the entry service, with one request at a time on each connection. Confined
 * to one event loop.
 */
final class GatewayClient {
  private static final long TIMEOUT_CHECK_INTERVAL_NS = 10_000_000;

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

  private int connectionCount;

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
    loop.scheduleWithFixedDelay(
        () -> pools.values().forEach(ConnectionPool::closeIdleConnections), RunClock.SECOND_NS);
  }

  /** Sends a request to a gateway other than {@code excludedGateway}, if there is another. */
  void sendRequest(
      Invocation invocation, @Nullable Address excludedGateway, Attempt.Listener listener) {
    var attempt = new Attempt(invocation, listener, clock.getTimeNs() + timeoutNs);
    incompleteAttempts.add(attempt);
    dispatchAttempt(attempt, excludedGateway);
  }

  int getPoolSizeLimit() {
    return Math.max(1, maxConnectionCount / balancer.getGatewayCount());
  }

  boolean canOpenConnection() {
    return connectionCount < maxConnectionCount;
  }

  ChannelFuture openConnection(ConnectionPool pool) {
    ChannelFuture connection =
        channelFactory.connect(
            loop,
            pool.address.toSocketAddress(),
            channel -> GatewayConnection.attach(pool, channel));
    connectionCount++;
    var _ = connection.channel().closeFuture().addListener(_ -> connectionCount--);
    return connection;
  }

  void completeAttempt(Attempt attempt, CallResult result, Address gateway) {
    if (markComplete(attempt)) {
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
    if (markComplete(attempt)) {
      attempt.listener.handleFailure(failure, attempt.sentNs);
    }
  }

  void handleConnectFailure(Address gateway, List<Attempt> unsentAttempts) {
    balancer.setHealth(gateway, false);
    for (Attempt attempt : unsentAttempts) {
      if (attempt.isComplete || ++attempt.connectFailureCount == MAX_CONNECT_FAILURE_COUNT) {
        failAttempt(attempt, Failure.NOT_SENT);
      } else {
        dispatchAttempt(attempt, gateway);
      }
    }
  }

  private void dispatchAttempt(Attempt attempt, @Nullable Address excludedGateway) {
    pools
        .computeIfAbsent(
            balancer.chooseGateway(excludedGateway), address -> new ConnectionPool(this, address))
        .submitAttempt(attempt);
  }

  private boolean markComplete(Attempt attempt) {
    attempt.isComplete = true;
    return incompleteAttempts.remove(attempt);
  }

  private void expireAttempts() {
    long nowNs = clock.getTimeNs();
    while (!incompleteAttempts.isEmpty() && incompleteAttempts.getFirst().deadlineNs <= nowNs) {
      Attempt attempt = incompleteAttempts.getFirst();
      GatewayConnection connection = attempt.connection;
      failAttempt(attempt, connection == null ? Failure.NOT_SENT : Failure.TIMEOUT);
      if (connection != null) {
        connection.close();
      }
    }
  }
}
