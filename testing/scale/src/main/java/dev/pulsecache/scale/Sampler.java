package dev.pulsecache.scale;

import dev.pulsecache.inmemory.SimulatedProcess;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Runs a cluster, and moves its counters into {@link Period}s. Driver only. */
final class Sampler {
  /** A node answers a request for statistics on its loop, so the request precedes the sample. */
  private static final Duration STATS_DELAY = Duration.ofMillis(2);

  private record Totals(
      long busyNs, long handlerRunCount, long revokedResultCount, long evictionCount) {
    static final Totals ZERO = new Totals(0, 0, 0, 0);
  }

  private final SimulatedCluster cluster;
  private final List<Client> clients;
  private final Map<Node, Totals> previousTotals = new HashMap<>();

  Sampler(SimulatedCluster cluster, List<Client> clients) {
    this.cluster = cluster;
    this.clients = clients;
  }

  /** Runs for {@code durationNs}, and adds what happened since the last call to {@code periods}. */
  void runAndSample(long durationNs, Period... periods) {
    long statsDelayNs = Math.min(durationNs, STATS_DELAY.toNanos());
    cluster.simulation.runFor(Duration.ofNanos(durationNs - statsDelayNs));
    cluster.getNodes().forEach(Node::requestStats);
    cluster.simulation.runFor(Duration.ofNanos(statsDelayNs));
    for (Node node : cluster.getNodes()) {
      var totals =
          new Totals(
              node.process.getBusyNs(),
              node.countHandlerRuns(),
              node.stats == null ? 0 : node.stats.revokedResultCount(),
              node.stats == null ? 0 : node.stats.evictionCount());
      Totals previous = Objects.requireNonNullElse(previousTotals.put(node, totals), Totals.ZERO);
      for (Period period : periods) {
        period.addTraffic(node);
        period.busyNsByProcess.merge(node.config.id(), totals.busyNs - previous.busyNs, Long::sum);
        period.handlerRunCount += totals.handlerRunCount - previous.handlerRunCount;
        // A replica's counts restart with each term.
        period.evictionCountsByService.merge(
            node.getServiceName(),
            Math.max(0, totals.evictionCount - previous.evictionCount),
            Long::sum);
        period.revokedResultCount +=
            Math.max(0, totals.revokedResultCount - previous.revokedResultCount);
      }
      node.traffic.reset();
    }
    for (Period period : periods) {
      period.durationNs += durationNs;
      clients.forEach(period::addClient);
    }
    for (Client client : clients) {
      client.readLatenciesUs.reset();
      client.writeLatenciesUs.reset();
      client.errorCount = 0;
    }
  }

  /** Returns the established links by "calling service -> called service". */
  Map<String, Long> countLinksByEdge() {
    Map<String, Long> counts = new TreeMap<>();
    for (Node node : cluster.getNodes()) {
      for (SimulatedProcess callee : node.process.listCallees()) {
        counts.merge(
            node.getServiceName() + " -> " + cluster.getNode(callee).getServiceName(),
            1L,
            Long::sum);
      }
    }
    return counts;
  }

  long countLinks() {
    return cluster.getNodes().stream().mapToLong(node -> node.process.listCallees().size()).sum();
  }

  /** Returns the entries and results of all running nodes. */
  long countRecords() {
    return cluster.getNodes().stream()
        .filter(node -> !node.process.isStopped())
        .mapToLong(
            node ->
                node.stats == null ? 0 : (long) node.stats.entryCount() + node.stats.resultCount())
        .sum();
  }
}
