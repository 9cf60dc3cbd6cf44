package dev.pulsecache.sidecar;

import dev.pulsecache.bridge.ApplicationClient;
import dev.pulsecache.runtime.ServiceNode;
import dev.pulsecache.transport.IoLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drops the cached results whenever the application's listening sockets change, since a restart may
 * have changed its code. Polls on its own thread. Thread-safe.
 */
final class ApplicationMonitor implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(ApplicationMonitor.class);

  /** Shorter than the start-up of an application, so the old results go before it listens. */
  private static final long POLL_INTERVAL_MS = 20;

  private final IoLoop loop;
  private final ServiceNode node;
  private final ApplicationClient client;
  private final InetSocketAddress address;
  private final ListeningSockets sockets;
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("pulse-application-monitor").daemon().factory());

  /** Confined to the executor. */
  private Set<Long> lastCookies;

  private volatile boolean isListening;

  ApplicationMonitor(
      IoLoop loop, ServiceNode node, ApplicationClient client, InetSocketAddress address)
      throws IOException {
    this.loop = loop;
    this.node = node;
    this.client = client;
    this.address = address;
    this.sockets = new ListeningSockets(address);
    lastCookies = sockets.listCookies();
    isListening = !lastCookies.isEmpty();
    var _ =
        executor.scheduleWithFixedDelay(
            this::pollSockets, POLL_INTERVAL_MS, POLL_INTERVAL_MS, TimeUnit.MILLISECONDS);
  }

  /** If false, the monitor would not notice that the process which responded has ended. */
  boolean isListening() {
    return isListening;
  }

  @Override
  public void close() {
    executor.close();
    try {
      sockets.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void pollSockets() {
    Set<Long> cookies = listCookies();
    if (!cookies.equals(lastCookies)) {
      lastCookies = cookies;
      logger.info("{} sockets now listen on {}; dropping the results", cookies.size(), address);
      loop.execute(() -> handleChange(!cookies.isEmpty()));
    }
  }

  private Set<Long> listCookies() {
    try {
      return sockets.listCookies();
    } catch (IOException e) {
      if (!lastCookies.isEmpty()) {
        logger.error("Cannot list the application's sockets; treating it as down", e);
      }
      return Set.of();
    }
  }

  /** A handler that starts after the clear uses a new connection, and no earlier one is saved. */
  private void handleChange(boolean hasListener) {
    isListening = hasListener;
    client.retireConnections();
    var _ = node.clearCache(_ -> true);
  }
}
