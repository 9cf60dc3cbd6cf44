package dev.pulsecache.http.client;

import dev.pulsecache.transport.ChannelFactory;
import dev.pulsecache.transport.IoLoop;
import io.netty.channel.ChannelFuture;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.IntSupplier;

/**
 * Keep-alive connections to one HTTP/1.1 server. The pool grows whenever a request finds no idle
 * connection; at its size limit, requests wait by priority and then in order. It neither retries
 * nor times out a request. Confined to the event loop, except for the constructor.
 */
public final class ConnectionPool {
  public static final int MAX_HEADER_BYTES = 64 * 1024;

  /** Keeps a burst of requests from overflowing the server's accept queue. */
  private static final int MAX_CONNECTING_COUNT = 32;

  private static final long IDLE_CHECK_INTERVAL_NS = 250_000_000;

  final int maxBodyBytes;

  private final IoLoop loop;
  private final ChannelFactory channelFactory;
  private final InetSocketAddress address;
  private final long idleTimeoutNs;
  private final IntSupplier sizeLimit;
  private final Set<ClientConnection> connections = new HashSet<>();

  /** The most recently used connection is last. */
  private final Deque<ClientConnection> idleConnections = new ArrayDeque<>();

  private final Queue<PooledRequest> waitingRequests =
      new PriorityQueue<>(
          Comparator.comparingInt(PooledRequest::getPriority)
              .reversed()
              .thenComparingLong(request -> request.waitSequence));
  private final IoLoop.Timer timer;
  private int connectingCount;
  private int generation;
  private long waitCount;

  /**
   * Opens no connection.
   *
   * @param idleTimeout below the server's own, so that no request races the server's close
   * @param sizeLimit the greatest number of connections, which may change
   */
  public ConnectionPool(
      IoLoop loop,
      ChannelFactory channelFactory,
      InetSocketAddress address,
      Duration idleTimeout,
      int maxBodyBytes,
      IntSupplier sizeLimit) {
    this.loop = loop;
    this.channelFactory = channelFactory;
    this.address = address;
    this.idleTimeoutNs = idleTimeout.toNanos();
    this.maxBodyBytes = maxBodyBytes;
    this.sizeLimit = sizeLimit;
    this.timer = loop.scheduleWithFixedDelay(this::trimIdleConnections, IDLE_CHECK_INTERVAL_NS);
  }

  public void sendRequest(PooledRequest request) {
    ClientConnection connection = idleConnections.pollLast();
    if (connection != null) {
      connection.sendRequest(request);
    } else {
      request.waitSequence = waitCount++;
      waitingRequests.add(request);
      openConnectionIfNeeded();
    }
  }

  /** Makes later requests use new connections. Requests in progress continue. */
  public void retireConnections() {
    generation++;
    closeIdleConnections();
  }

  public void closeIdleConnections() {
    while (!idleConnections.isEmpty()) {
      idleConnections.removeFirst().close();
    }
  }

  /** Fails every request in progress. */
  public void close() {
    timer.cancel();
    generation++;
    failWaitingRequests(new IOException("the connection pool is closed"));
    List.copyOf(connections).forEach(ClientConnection::close);
  }

  void releaseConnection(ClientConnection connection) {
    removeCancelledRequests();
    if (connection.generation != generation) {
      connection.close();
    } else if (waitingRequests.isEmpty()) {
      connection.idleSinceNs = System.nanoTime();
      idleConnections.addLast(connection);
    } else {
      connection.sendRequest(waitingRequests.remove());
    }
  }

  void removeConnection(ClientConnection connection) {
    connections.remove(connection);
    idleConnections.remove(connection);
    openConnectionIfNeeded();
  }

  private void trimIdleConnections() {
    long nowNs = System.nanoTime();
    while (!idleConnections.isEmpty()
        && (nowNs - idleConnections.getFirst().idleSinceNs > idleTimeoutNs
            || connections.size() > sizeLimit.getAsInt())) {
      idleConnections.removeFirst().close();
    }
  }

  private void openConnectionIfNeeded() {
    removeCancelledRequests();
    if (connectingCount < Math.min(waitingRequests.size(), MAX_CONNECTING_COUNT)
        && connections.size() + connectingCount < sizeLimit.getAsInt()) {
      connectingCount++;
      int connectGeneration = generation;
      ChannelFuture connecting = channelFactory.connect(loop, address, _ -> {});
      var _ = connecting.addListener(_ -> finishConnect(connecting, connectGeneration));
    }
  }

  private void finishConnect(ChannelFuture connecting, int connectGeneration) {
    connectingCount--;
    if (connecting.isSuccess()) {
      var connection = new ClientConnection(this, connecting.channel(), connectGeneration);
      connections.add(connection);
      releaseConnection(connection);
      openConnectionIfNeeded();
    } else {
      failWaitingRequests(connecting.cause());
    }
  }

  private void failWaitingRequests(Throwable cause) {
    List<PooledRequest> requests = List.copyOf(waitingRequests);
    waitingRequests.clear();
    requests.forEach(request -> request.fail(cause));
  }

  private void removeCancelledRequests() {
    while (!waitingRequests.isEmpty() && waitingRequests.element().isDone) {
      waitingRequests.remove();
    }
  }
}
