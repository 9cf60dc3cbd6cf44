package dev.pulsecache.sidecar;

import dev.pulsecache.bridge.ApplicationClient;
import dev.pulsecache.runtime.ServiceNode;
import dev.pulsecache.sidecar.ListeningSockets.Listener;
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
 * Watches the application. Whenever its listening sockets or its processes change, the cached
 * results are dropped, since a restart or a reload may have changed its code. A slow route and a
 * paused process look alike, so an application that answers nothing is pinged. The kernel is polled
 * on a separate thread. Thread-safe.
 */
final class ApplicationMonitor implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(ApplicationMonitor.class);

  /** Shorter than the start-up of an application, so the old results go before it listens. */
  private static final long POLL_INTERVAL_MS = 20;

  /**
   * Listing the processes costs most of a poll, so only every fifth poll does. A reload begins with
   * a start or an exit, after which every poll does for 30 s.
   */
  private static final int PROCESS_POLL_PERIOD = 5;

  private static final int RELOAD_POLL_COUNT = 1500;

  /** About a second, in which an application starts its workers or replaces one that exited. */
  private static final int STABLE_POLL_COUNT = 50;

  private static final long PING_DELAY_NS = 500_000_000;
  private static final long PING_TIMEOUT_NS = 1_000_000_000;
  private static final long TIMER_INTERVAL_NS = 100_000_000;

  private final IoLoop.Timer timer;
  private final IoLoop loop;
  private final ServiceNode node;
  private final ApplicationClient client;
  private final ClientProcesses clientProcesses;
  private final InetSocketAddress address;
  private final ListeningSockets sockets;
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("pulse-application-monitor").daemon().factory());

  /** Confined to the executor. */
  private Set<Listener> lastListeners;

  private ApplicationProcesses processes;
  private Set<String> lastPids;
  private long unchangedPollCount;

  /** The number of processes outside a reload, or 0 until the application has started them. */
  private int stableProcessCount;

  /** When the outstanding ping was sent, or null. Confined to the event loop. */
  private @Nullable Long pingSentNs;

  private volatile boolean isListening;
  private volatile boolean isObservable;
  private volatile boolean isResponsive = true;

  ApplicationMonitor(
      IoLoop loop,
      ServiceNode node,
      ApplicationClient client,
      ClientProcesses clientProcesses,
      InetSocketAddress address)
      throws IOException {
    this.loop = loop;
    this.node = node;
    this.client = client;
    this.clientProcesses = clientProcesses;
    this.address = address;
    this.sockets = new ListeningSockets(address);
    lastListeners = sockets.listListeners();
    processes = new ApplicationProcesses(lastListeners);
    lastPids = processes.pollPids();
    clientProcesses.restartSampling(lastPids);
    stableProcessCount = lastPids.size();
    isListening = !lastListeners.isEmpty();
    isObservable = !lastPids.isEmpty();
    timer = loop.scheduleWithFixedDelay(this::checkProgress, TIMER_INTERVAL_NS);
    var _ =
        executor.scheduleWithFixedDelay(
            this::pollKernel, POLL_INTERVAL_MS, POLL_INTERVAL_MS, TimeUnit.MILLISECONDS);
  }

  /** If false, the monitor would not notice that the process which responded has ended. */
  boolean isObservable() {
    return isObservable;
  }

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

  private void pollKernel() {
    if (clientProcesses.pollExits()) {
      reportChange(lastPids);
    }
    Set<Listener> listeners = listListeners();
    if (!listeners.equals(lastListeners)) {
      lastListeners = listeners;
      processes = new ApplicationProcesses(listeners);
      if (listeners.isEmpty()) {
        stableProcessCount = 0;
      }
      reportChange(Set.of()); // Before the inspection of every process, which is slow.
    }
    if (++unchangedPollCount > RELOAD_POLL_COUNT && unchangedPollCount % PROCESS_POLL_PERIOD != 0) {
      return;
    }
    Set<String> pids = processes.pollPids();
    if (!pids.equals(lastPids)) {
      reportChange(pids);
    } else if (hasAdditionalProcesses()) {
      if (unchangedPollCount >= RELOAD_POLL_COUNT) {
        stableProcessCount = pids.size();
        reportChange(pids);
      }
    } else if (unchangedPollCount >= STABLE_POLL_COUNT) {
      stableProcessCount = pids.size();
    }
  }

  /**
   * An old worker may then hand over at any time and stay alive, which the kernel does not show.
   */
  private boolean hasAdditionalProcesses() {
    return stableProcessCount > 0 && lastPids.size() > stableProcessCount;
  }

  private void reportChange(Set<String> pids) {
    lastPids = pids;
    clientProcesses.restartSampling(pids);
    unchangedPollCount = 0;
    int listenerCount = lastListeners.size();
    logger.info(
        "{} now has {} listening sockets and the pids {}; dropping the results",
        address,
        listenerCount,
        pids);
    boolean hasStableProcesses = !pids.isEmpty() && !hasAdditionalProcesses();
    loop.execute(() -> handleChange(listenerCount > 0, hasStableProcesses));
  }

  private Set<Listener> listListeners() {
    try {
      return sockets.listListeners();
    } catch (IOException e) {
      if (!lastListeners.isEmpty()) {
        logger.error("Cannot list the application's sockets; treating it as down", e);
      }
      return Set.of();
    }
  }

  /** A handler that starts after the clear uses a new connection, and no earlier one is saved. */
  private void handleChange(boolean hasListener, boolean hasStableProcesses) {
    isListening = hasListener;
    isObservable = hasStableProcesses;
    client.retireConnections();
    var _ = node.clearCache(_ -> true);
  }
}
