package dev.pulsecache.bench.load;

import dev.pulsecache.config.Address;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Queue;

/**
 * One event loop's connections to one gateway. The pool grows whenever a request finds no idle
 * connection. At its size limit, requests wait in order, and the wait counts as latency.
 */
final class ConnectionPool {
  /** Below the gateway's own timeout, so that no request races the gateway's close. */
  private static final long IDLE_TIMEOUT_NS = 60 * RunClock.SECOND_NS;

  /** Keeps a burst of requests from overflowing the gateway's accept queue. */
  private static final int MAX_CONNECTING_COUNT = 32;

  final GatewayClient client;
  final Address address;

  /** The most recently used connection is last. */
  private final Deque<GatewayConnection> idleConnections = new ArrayDeque<>();

  private final Queue<Attempt> waitingAttempts = new ArrayDeque<>();
  private int openCount;
  private int connectingCount;

  ConnectionPool(GatewayClient client, Address address) {
    this.client = client;
    this.address = address;
  }

  void submitAttempt(Attempt attempt) {
    GatewayConnection connection = idleConnections.pollLast();
    if (connection != null) {
      connection.sendAttempt(attempt);
    } else {
      waitingAttempts.add(attempt);
      openConnectionIfNeeded();
    }
  }

  void releaseConnection(GatewayConnection connection) {
    removeExpiredAttempts();
    if (waitingAttempts.isEmpty()) {
      connection.idleSinceNs = client.clock.getTimeNs();
      idleConnections.addLast(connection);
    } else {
      connection.sendAttempt(waitingAttempts.remove());
    }
  }

  void removeConnection(GatewayConnection connection) {
    idleConnections.remove(connection);
    openCount--;
    openConnectionIfNeeded();
  }

  /** Also closes those above the size limit, which falls when gateways are added. */
  void closeIdleConnections() {
    long thresholdNs = client.clock.getTimeNs() - IDLE_TIMEOUT_NS;
    while (!idleConnections.isEmpty()
        && (idleConnections.getFirst().idleSinceNs < thresholdNs
            || openCount > client.getPoolSizeLimit())) {
      idleConnections.removeFirst().close();
    }
  }

  private void openConnectionIfNeeded() {
    removeExpiredAttempts();
    if (connectingCount < Math.min(waitingAttempts.size(), MAX_CONNECTING_COUNT)
        && openCount + connectingCount < client.getPoolSizeLimit()
        && client.canOpenConnection()) {
      connectingCount++;
      client.openConnection(this).addListener(future -> finishConnect(future.isSuccess()));
    }
  }

  private void finishConnect(boolean isConnected) {
    connectingCount--;
    if (isConnected) {
      openCount++;
      // Deferred until the new connection has taken a waiting attempt.
      client.loop.execute(this::openConnectionIfNeeded);
    } else {
      List<Attempt> unsentAttempts = List.copyOf(waitingAttempts);
      waitingAttempts.clear();
      client.handleConnectFailure(address, unsentAttempts);
    }
  }

  private void removeExpiredAttempts() {
    while (!waitingAttempts.isEmpty() && waitingAttempts.element().isComplete) {
      waitingAttempts.remove();
    }
  }
}
