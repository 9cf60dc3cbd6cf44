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
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Watches the application. Whenever its listening sockets change, the cached results are dropped,
 * since a restart may have changed its code. A slow route and a paused process look alike, so an
 * application that answers nothing is pinged. Sockets are polled on a separate thread. Thread-safe.
 */
final class ApplicationMonitor implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(ApplicationMonitor.class);

  /** Shorter than the start-up of an application, so the old results go before it listens. */
  private static final long POLL_INTERVAL_MS = 20;

  private static final long PING_DELAY_NS = 500_000_000;
  private static final long PING_TIMEOUT_NS = 1_000_000_000;
  private static final long TIMER_INTERVAL_NS = 100_000_000;

  private final IoLoop.Timer timer;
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

  /** When the outstanding ping was sent, or null. Confined to the event loop. */
  private @Nullable Long pingSentNs;

  private volatile boolean isListening;
  private volatile boolean isResponsive = true;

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
    timer = loop.scheduleWithFixedDelay(this::checkProgress, TIMER_INTERVAL_NS);
    var _ =
        executor.scheduleWithFixedDelay(
            this::pollSockets, POLL_INTERVAL_MS, POLL_INTERVAL_MS, TimeUnit.MILLISECONDS);
  }

  /** If false, the monitor would not notice that the process which responded has ended. */
  boolean isListening() {
    return isListening;
  }

  /** Returns false while the application answers neither requests nor a ping. */
  boolean isResponsive() {
    return isResponsive;
  }

  @Override
  public void close() {
    timer.cancel();
    executor.close();
    try {
      sockets.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void checkProgress() {
    long nowNs = System.nanoTime();
    if (pingSentNs != null) {
      if (nowNs - pingSentNs >= PING_TIMEOUT_NS) {
        setResponsive(client.getSilenceNs() < PING_TIMEOUT_NS);
      }
    } else if (!isResponsive || client.getSilenceNs() >= PING_DELAY_NS) {
      pingSentNs = nowNs;
      var _ =
          client
              .sendPing()
              .thenAccept(
                  hasReacted -> {
                    pingSentNs = null;
                    if (hasReacted) {
                      setResponsive(true);
                    }
                  });
    }
  }

  private void setResponsive(boolean newValue) {
    if (isResponsive != newValue) {
      isResponsive = newValue;
      logger.warn("The application on {} is {}", address, newValue ? "responsive" : "unresponsive");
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
