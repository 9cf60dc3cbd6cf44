package dev.pulsecache.http.server;

import dev.pulsecache.transport.IoLoop;
import dev.pulsecache.transport.SystemClock;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** The connections of an {@link HttpServer} on one event loop. Confined to that loop. */
@SuppressWarnings("FutureReturnValueIgnored") // Netty reports these failures through the channel.
final class ConnectionGroup {
  static final long TIMER_INTERVAL_MS = 250;

  final IoLoop loop;
  private final Set<HttpConnection> connections = new HashSet<>();
  private final IoLoop.Timer timer;
  private long lastTimerNs = System.nanoTime();
  private long lastCpuNs = Long.MAX_VALUE;
  private boolean isClosed;

  /** The share of a core that the loop used during the last interval, for any work. */
  private volatile double utilization;

  /** Creates a group whose timer ends with {@code timerListener}. Callable on any thread. */
  ConnectionGroup(IoLoop loop, Runnable timerListener) {
    this.loop = loop;
    this.timer =
        loop.scheduleWithFixedDelay(
            () -> {
              handleTimer();
              timerListener.run();
            },
            TimeUnit.MILLISECONDS.toNanos(TIMER_INTERVAL_MS));
  }

  /** Thread-safe. */
  double getUtilization() {
    return utilization;
  }

  void addConnection(HttpConnection connection) {
    if (isClosed || !connection.getChannel().isOpen()) {
      connection.getChannel().close();
    } else {
      connections.add(connection);
    }
  }

  void removeConnection(HttpConnection connection) {
    connections.remove(connection);
  }

  void resetIdleTimes() {
    connections.forEach(HttpConnection::resetIdleTime);
  }

  void close() {
    isClosed = true;
    timer.cancel();
    List.copyOf(connections).forEach(HttpConnection::abort);
  }

  private void handleTimer() {
    long nowNs = System.nanoTime();
    long cpuNs = SystemClock.INSTANCE.getThreadCpuNs();
    // The CPU clock restarts when the loop moves to another thread.
    if (cpuNs >= lastCpuNs) {
      utilization = (double) (cpuNs - lastCpuNs) / (double) (nowNs - lastTimerNs);
    }
    lastTimerNs = nowNs;
    lastCpuNs = cpuNs;
    List.copyOf(connections).forEach(connection -> connection.checkTimeout(TIMER_INTERVAL_MS));
  }
}
