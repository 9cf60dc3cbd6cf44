package dev.pulsecache.scale;

import dev.pulsecache.inmemory.InMemoryProcess;
import dev.pulsecache.inmemory.SimulatedHost;
import dev.pulsecache.protocol.manager.ManagerStats;
import io.micrometer.core.instrument.Meter;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Runs a cluster, and moves its counters into {@link Period}s. Driver only. */
final class Sampler {
  static final String RETRY_METER = "pulse.call.retries";

  private record CounterKey(Object owner, Object name) {}

  private final SimulatedCluster cluster;
  private final List<String> meterNames;
  private final Map<CounterKey, Long> previousTotals = new HashMap<>();

  Sampler(SimulatedCluster cluster, List<String> meterNames) {
    this.cluster = cluster;
    this.meterNames = Stream.concat(Stream.of(RETRY_METER), meterNames.stream()).toList();
  }

  /** Runs for {@code durationNs}, and adds what happened since the last call to {@code periods}. */
  void runAndSample(long durationNs, Period... periods) {
    cluster.simulation.runFor(Duration.ofNanos(durationNs));
    long electionCount = measureIncrease(cluster, "elections", cluster.countElections());
    for (Period period : periods) {
      period.startSample(durationNs);
      period.electionCount += electionCount;
    }
    cluster.getNodes().forEach(node -> node.process.runInspection(() -> sampleNode(node, periods)));
    cluster.getHostsByDescription().forEach((name, host) -> sampleHost(name, host, periods));
  }

  private void sampleNode(Node node, Period... periods) {
    ManagerStats stats = node.process.isStopped() ? null : node.readStats();
    long busyNs = measureIncrease(node, "busy", node.process.getBusyNs());
    long handlerRunCount = measureIncrease(node, "runs", node.countHandlerRuns());
    long revokedCount =
        measureIncrease(node, "revoked", stats == null ? 0 : stats.revokedResultCount());
    long evictionCount =
        measureIncrease(node, "evictions", stats == null ? 0 : stats.evictionCount());
    long suspendedCount =
        measureIncrease(node, "suspended", stats == null ? 0 : stats.suspendedResultCount());
    long migratedCount =
        measureIncrease(node, "migrated", stats == null ? 0 : stats.migratedEntryCount());
    boolean isLeader = node.process.isRunning() && node.store != null && node.store.isLeader();
    int linkCount = node.process.listCallees().size();
    for (Period period : periods) {
      period.addTraffic(node);
      period.busyNsByProcess.merge(node.config.id(), busyNs, Long::sum);
      if (node.config.zone() != null) {
        period.busyNsByZone.merge(node.config.zone(), busyNs, Long::sum);
        period.leaderCountsByZone.merge(node.config.zone(), isLeader ? 1 : 0, Integer::sum);
      }
      period
          .usagesByService
          .computeIfAbsent(node.getServiceName(), _ -> new ServiceUsage())
          .addSample(node.config.id(), busyNs, stats);
      period.handlerRunCount += handlerRunCount;
      period.evictionCountsByService.merge(node.getServiceName(), evictionCount, Long::sum);
      period.revokedResultCount += revokedCount;
      period.suspendedResultCount += suspendedCount;
      period.migratedEntryCount += migratedCount;
      period.linkCount += linkCount;
      if (stats != null) {
        period.recordCount += (long) stats.entryCount() + stats.resultCount();
        period.resultCount += stats.resultCount();
        period.lateLinkCount += stats.lateLinkCount();
      }
    }
    node.traffic.reset();
    if (node.process.isStopped()) {
      return;
    }
    for (Meter meter : node.listMeters(meterNames)) {
      Meter.Id id = meter.getId();
      long total = (long) meter.measure().iterator().next().getValue();
      boolean isGauge = id.getType() == Meter.Type.GAUGE;
      long value = isGauge ? total : measureIncrease(node, id, total);
      for (Period period : periods) {
        (isGauge ? period.gaugeValues : period.counterIncreases)
            .merge(id.getName(), value, Long::sum);
      }
    }
  }

  private void sampleHost(String name, SimulatedHost host, Period... periods) {
    long busyNs = measureIncrease(host, "busy", host.getBusyNs());
    long dropCount = measureIncrease(host, "drops", host.getDroppedPacketCount());
    long packetCount = measureIncrease(host, "packets", host.getSentPacketCount());
    for (Period period : periods) {
      period.busyNsPerCoreByHost.merge(name, busyNs / host.getCapacity().coreCount(), Long::sum);
      period.sentPacketCountsByHost.merge(name, packetCount, Long::sum);
      period.droppedPacketCount += dropCount;
      period.maxPacketQueueNs = Math.max(period.maxPacketQueueNs, host.getQueueDelayNs());
    }
  }

  /** Returns the increase of a counter since the last sample. A replica's restart in each term. */
  private long measureIncrease(Object owner, Object name, long total) {
    Long previous = previousTotals.put(new CounterKey(owner, name), total);
    return Math.max(0, total - Objects.requireNonNullElse(previous, 0L));
  }

  /** Returns the established links by "calling service -> called service". */
  Map<String, Long> countLinksByEdge() {
    Map<String, Long> counts = new TreeMap<>();
    for (Node node : cluster.getNodes()) {
      for (InMemoryProcess callee : node.process.listCallees()) {
        counts.merge(
            node.getServiceName() + " -> " + cluster.getNode(callee).getServiceName(),
            1L,
            Long::sum);
      }
    }
    return counts;
  }
}
