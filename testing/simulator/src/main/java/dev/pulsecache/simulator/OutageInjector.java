package dev.pulsecache.simulator;

import static dev.pulsecache.simulator.environment.Scheduler.MILLISECOND_NS;
import static dev.pulsecache.simulator.environment.Scheduler.SECOND_NS;

import dev.pulsecache.simulator.environment.Network;
import dev.pulsecache.simulator.environment.SeededRandom;
import dev.pulsecache.simulator.environment.SimulatedProcess;
import java.util.List;

/** Injects faults that make links late for several leases, and in which no process loses state. */
final class OutageInjector {
  enum Outage {
    LONG_PAUSE,
    LONG_PARTITION,
    /** The queued invalidations are lost, so stale entries must migrate. */
    PARTITION_WITH_RESET,
    MASS_PAUSE,
    NETWORK_STALL,
    /** Partitions of about a lease, between which a link may not finish its recovery. */
    INTERMITTENT_PARTITION,
    /** The leader keeps its term and its links. */
    STALLED_QUORUM,
    /** The leader steps down, and its successor starts when the outage ends. */
    LOST_MAJORITY
  }

  private static final long MAX_CACHE_FILL_NS = 1500 * MILLISECOND_NS;

  private final Cluster cluster;
  private final SeededRandom random;

  OutageInjector(Cluster cluster) {
    this.cluster = cluster;
    this.random = cluster.random;
  }

  /** Schedules outages that may overlap, and that end by {@code endNs}. */
  void scheduleOutages(TrafficGenerator traffic, long endNs) {
    for (int count = random.nextInt(1, 5); count > 0; count--) {
      Outage outage = selectOutage();
      long durationNs = selectDurationNs();
      long startNs = random.nextLong(MAX_CACHE_FILL_NS, endNs - durationNs);
      cluster.scheduler.schedule(startNs, () -> injectOutage(outage, durationNs));
      traffic.scheduleCacheFill(startNs - random.nextLong(MAX_CACHE_FILL_NS));
      traffic.scheduleRevertedWrite(startNs, durationNs);
      // Reads and writes that race with the recovery.
      long recoveryNs = random.nextLong(Math.min(SECOND_NS, endNs - startNs - durationNs));
      traffic.scheduleBurst(startNs + durationNs, recoveryNs + 1, 0.4);
      traffic.scheduleCacheFill(startNs + durationNs + recoveryNs);
    }
  }

  Outage selectOutage() {
    return random.nextElement(List.of(Outage.values()));
  }

  long selectDurationNs() {
    return random.nextLogUniform(SECOND_NS, 9 * cluster.scenario.maxLeaseNs / 2);
  }

  void injectOutage(Outage outage, long durationNs) {
    cluster.scheduler.writeTrace(() -> "outage " + outage + " for " + durationNs + " ns");
    cluster.coverage.increment(outage);
    SimulatedShard shard = random.nextElement(cluster.shards);
    switch (outage) {
      case LONG_PAUSE -> cluster.selectProcess().pause(durationNs);
      case LONG_PARTITION -> cluster.network.addPartition(cluster.selectRoute(), durationNs);
      case PARTITION_WITH_RESET -> {
        Network.Route route = cluster.selectRoute();
        cluster.network.addPartition(route, durationNs);
        cluster.scheduler.schedule(
            random.nextLong(durationNs),
            () ->
                cluster.network.resetConnections(
                    (client, server) -> route.test(server, client), 0));
      }
      case MASS_PAUSE -> {
        for (SimulatedProcess process : cluster.getProcesses()) {
          if (random.nextBoolean(0.3)) {
            process.pause(durationNs);
          }
        }
      }
      case NETWORK_STALL -> cluster.network.addPartition((_, _) -> true, durationNs);
      case INTERMITTENT_PARTITION -> schedulePartitions(cluster.selectRoute(), durationNs);
      case STALLED_QUORUM -> shard.stallQuorum(durationNs);
      case LOST_MAJORITY -> {
        shard.stallQuorum(durationNs);
        shard.electLeader(cluster.nextDelayNs(durationNs));
      }
    }
  }

  private void schedulePartitions(Network.Route route, long durationNs) {
    for (long startNs = 0; startNs < durationNs; ) {
      long partitionNs =
          Math.min(
              durationNs - startNs,
              random.nextLong(300 * MILLISECOND_NS, 3 * cluster.scenario.maxLeaseNs / 2));
      cluster.scheduler.schedule(startNs, () -> cluster.network.addPartition(route, partitionNs));
      startNs += partitionNs + random.nextLogUniform(MILLISECOND_NS, SECOND_NS);
    }
  }
}
