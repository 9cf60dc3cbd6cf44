package dev.pulsecache.bench.multihost;

import dev.pulsecache.bench.multihost.CoordinatorMessages.Arrival;
import dev.pulsecache.launcher.local.ConcurrentTasks;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;

/**
 * Tests that a participant reaches every server host. Readiness does not show that: a leader that
 * only its followers can reach is ready.
 */
final class ConnectivityProbe implements AutoCloseable {
  private static final int TIMEOUT_MS = 5000;
  private static final int ATTEMPT_COUNT = 3;
  private static final int MAX_CONCURRENT_COUNT = 48;
  private static final int BACKLOG = 1024;
  private static final int MAX_LISTED_HOST_COUNT = 20;

  private final ServerSocket listener = new ServerSocket();

  /** Answers the probes of other participants. */
  ConnectivityProbe(String host, int port) throws IOException {
    try {
      listener.bind(new InetSocketAddress(host, port), BACKLOG);
    } catch (IOException e) {
      listener.close();
      throw new IOException("cannot listen on " + host + ":" + port + ": " + e.getMessage(), e);
    }
    Thread.startVirtualThread(this::acceptConnections);
  }

  /** Passes the barriers before and after probing the plan's hosts. */
  static void probeHosts(Plan plan, CoordinatorClient coordinator)
      throws IOException, InterruptedException {
    coordinator.passBarrier(Stage.LISTENING, List.of());
    coordinator.passBarrier(Stage.PROBED, findUnreachableHosts(plan.hosts(), plan.probePort()));
  }

  static List<String> findUnreachableHosts(List<String> hosts, int port)
      throws IOException, InterruptedException {
    // In a common order, all participants would probe the same host at once.
    List<String> shuffled = new ArrayList<>(hosts);
    Collections.shuffle(shuffled);
    var permits = new Semaphore(MAX_CONCURRENT_COUNT, true);
    List<Optional<String>> failures =
        ConcurrentTasks.runAll(
            shuffled,
            (String host) -> {
              permits.acquire();
              boolean isReachable = isReachable(host, port);
              permits.release();
              return isReachable ? Optional.empty() : Optional.of(host);
            });
    return failures.stream().flatMap(Optional::stream).sorted().toList();
  }

  /** Lists the participants with failed probes, those with the most peers first; empty if none. */
  static String describeFailures(List<Arrival> arrivals) {
    Map<String, List<String>> peersByName = new TreeMap<>();
    for (Arrival arrival : arrivals) {
      for (String host : arrival.problems()) {
        peersByName
            .computeIfAbsent(arrival.sender().name(), _ -> new ArrayList<>())
            .add("to " + host);
        peersByName
            .computeIfAbsent(host, _ -> new ArrayList<>())
            .add("from " + arrival.sender().name());
      }
    }
    return peersByName.entrySet().stream()
        .sorted(Comparator.comparingInt(entry -> -entry.getValue().size()))
        .limit(MAX_LISTED_HOST_COUNT)
        .map(
            entry ->
                "\n  %s, %d failed: %s"
                    .formatted(
                        entry.getKey(),
                        entry.getValue().size(),
                        Barriers.formatNames(entry.getValue())))
        .collect(Collectors.joining());
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private static boolean isReachable(String host, int port) {
    for (int count = 0; count < ATTEMPT_COUNT; count++) {
      try (var socket = new Socket(Proxy.NO_PROXY)) {
        socket.connect(new InetSocketAddress(host, port), TIMEOUT_MS);
        socket.setSoTimeout(TIMEOUT_MS);
        if (socket.getInputStream().read() >= 0) {
          return true;
        }
      } catch (IOException _) {
        // The first packets between two hosts may be delayed or lost.
      }
    }
    return false;
  }

  private void acceptConnections() {
    while (!listener.isClosed()) {
      try (Socket socket = listener.accept()) {
        socket.getOutputStream().write(0);
      } catch (IOException _) {
        // The peer tries again, or the listener was closed.
      }
    }
  }
}
