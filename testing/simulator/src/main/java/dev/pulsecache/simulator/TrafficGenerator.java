package dev.pulsecache.simulator;

import static dev.pulsecache.simulator.environment.Scheduler.MILLISECOND_NS;
import static dev.pulsecache.simulator.environment.Scheduler.SECOND_NS;

import dev.pulsecache.simulator.environment.SeededRandom;
import dev.pulsecache.simulator.model.RowUpdate;
import dev.pulsecache.simulator.model.ServiceCall;
import dev.pulsecache.simulator.model.StoreRead;
import java.util.ArrayList;
import java.util.List;

/** Sends random reads and writes. They come in bursts, so that they race even at low rates. */
final class TrafficGenerator {
  /** Longer than any simulation. */
  static final long NO_TIMEOUT_NS = 3600 * SECOND_NS;

  private final Cluster cluster;
  private final SeededRandom random;

  TrafficGenerator(Cluster cluster) {
    this.cluster = cluster;
    this.random = cluster.random;
  }

  void scheduleTraffic(long durationNs) {
    double writeShare = random.nextDouble(0.05, 0.4);
    for (long burstCount = random.nextLogUniform(10, 80); burstCount > 0; burstCount--) {
      long burstNs = random.nextLogUniform(MILLISECOND_NS, 300 * MILLISECOND_NS);
      scheduleBurst(random.nextLong(durationNs - burstNs), burstNs, writeShare);
    }
  }

  void scheduleBurst(long startNs, long durationNs, double writeShare) {
    for (int count = random.nextInt(1, 9); count > 0; count--) {
      cluster.scheduler.schedule(
          startNs + random.nextLong(durationNs),
          random.nextBoolean(writeShare) ? this::sendRandomWrite : this::sendRandomRead);
    }
  }

  /** Schedules a read of every call. */
  void scheduleCacheFill(long startNs) {
    for (ServiceCall call : cluster.graph.getServiceCalls()) {
      cluster.scheduler.schedule(
          startNs, () -> cluster.getPreferredInstance(call).submitRead(call, _ -> {}));
    }
  }

  /** Schedules a write, and one that restores the row, so that stale results are current again. */
  void scheduleRevertedWrite(long startNs, long durationNs) {
    StoreRead row = random.nextElement(cluster.graph.getRows());
    long offsetNs = cluster.nextDelayNs(durationNs);
    cluster.scheduler.schedule(
        startNs + offsetNs,
        () -> {
          long value = cluster.freshness.getCommittedState().getValue(row);
          sendWrite(List.of(new RowUpdate(row, value + 1)));
          cluster.scheduler.schedule(
              random.nextLong(durationNs - offsetNs),
              () -> sendWrite(List.of(new RowUpdate(row, value))));
        });
  }

  private void sendRandomRead() {
    ServiceCall call = random.nextElement(cluster.graph.getServiceCalls());
    random.nextElement(cluster.services.get(call.serviceIndex())).submitRead(call, _ -> {});
  }

  private void sendRandomWrite() {
    StoreRead firstRow = random.nextElement(cluster.graph.getRows());
    List<RowUpdate> updates = new ArrayList<>();
    for (StoreRead row : cluster.graph.getRows()) {
      if (row.equals(firstRow)
          || (row.getShardIndex() == firstRow.getShardIndex() && random.nextBoolean(0.15))) {
        // Small increments often leave the output of a handler unchanged.
        long value =
            cluster.freshness.getCommittedState().getValue(row) + random.nextLogUniform(1, 64);
        updates.add(new RowUpdate(row, random.nextBoolean(0.1) ? StoreRead.ABSENT : value));
      }
    }
    sendWrite(updates);
  }

  /** Sends {@code updates}, which belong to one shard, to a replica that believes that it leads. */
  void sendWrite(List<RowUpdate> updates) {
    SimulatedShard shard = cluster.shards.get(updates.getFirst().row().getShardIndex());
    SimulatedLeaderTerm leadership = shard.selectReplica().leadership;
    if (leadership != null) {
      long timeoutNs =
          random.nextBoolean(0.2) ? random.nextLogUniform(100_000, SECOND_NS) : NO_TIMEOUT_NS;
      leadership.submitWrite(
          updates, random.nextBoolean(cluster.profile.probeShare()), timeoutNs, () -> {});
    }
  }
}
