package dev.pulsecache.sidecar;

import dev.pulsecache.bridge.ApplicationConnections;
import dev.pulsecache.config.ServiceConfig;
import dev.pulsecache.runtime.ServiceNode;
import dev.pulsecache.runtime.integration.ApplicationDownException;
import dev.pulsecache.transport.IoLoop;
import java.io.IOException;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether the application is ready: whether it listens, and whether it responds. A slow
 * route and a paused process look alike, so an application that answers nothing is pinged. The
 * checks run on the event loop; the getters are thread-safe.
 */
final class ApplicationMonitor implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(ApplicationMonitor.class);

  private static final long PING_DELAY_NS = 500_000_000;
  private static final long PING_TIMEOUT_NS = 1_000_000_000;
  private static final long TIMER_INTERVAL_NS = 100_000_000;

  private final IoLoop.Timer timer;
  private final ServiceNode node;
  private final ApplicationConnections client;
  private final InetSocketAddress address;
  private final SocketTable sockets;

  /** When the outstanding ping was sent, or null. Confined to the event loop. */
  private @Nullable Long pingSentNs;

  /** When the application stopped listening, or null if it listens or never did. */
  private volatile @Nullable Long listenerCloseNs;

  private volatile long lastOutboundNs = System.nanoTime();
  private volatile boolean isListening;
  private volatile boolean isResponsive = true;

  ApplicationMonitor(
      IoLoop loop,
      ServiceNode node,
      ApplicationConnections client,
      SocketTable sockets,
      InetSocketAddress address)
      throws IOException {
    this.node = node;
    this.client = client;
    this.address = address;
    this.sockets = sockets;
    isListening = !sockets.listListenerUserIds().isEmpty();
    timer = loop.scheduleWithFixedDelay(this::checkApplication, TIMER_INTERVAL_NS);
  }

  boolean isListening() {
    return isListening;
  }

  void recordOutboundRequest() {
    lastOutboundNs = System.nanoTime();
  }

  /** See {@link Sidecar#isApplicationStopping}. */
  boolean isStopping(long idleNs) {
    Long closeNs = listenerCloseNs;
    long nowNs = System.nanoTime();
    return closeNs != null && Math.min(nowNs - closeNs, nowNs - lastOutboundNs) < idleNs;
  }

  /** Returns false while the application answers neither requests nor a ping. */
  boolean isResponsive() {
    return isResponsive;
  }

  /** Refuses a request that would only wait, if another instance of the service can take it. */
  void checkResponsive(String serviceName) {
    if (!isResponsive && hasOtherInstances(serviceName)) {
      throw new ApplicationDownException();
    }
  }

  boolean hasOtherInstances(String serviceName) {
    ServiceConfig service = node.getConfig().services().get(serviceName);
    return service != null && (service.discovery() != null || service.instances().size() > 1);
  }

  @Override
  public void close() {
    timer.cancel();
  }

  private void checkApplication() {
    boolean wasListening = isListening;
    isListening = hasListener();
    if (isListening) {
      listenerCloseNs = null;
    } else if (wasListening) {
      listenerCloseNs = System.nanoTime();
      // An instance that stays down would otherwise keep its version in its callers' caches.
      logger.info("The application has stopped listening on {}; dropping the results", address);
      client.retireConnections();
      var _ = node.clearCache(_ -> true);
    }
    checkProgress();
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

  private boolean hasListener() {
    try {
      return !sockets.listListenerUserIds().isEmpty();
    } catch (IOException e) {
      if (isListening) {
        logger.error("Cannot list the application's sockets; treating it as down", e);
      }
      return false;
    }
  }
}
