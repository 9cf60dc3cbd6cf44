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
      long startNs = random.nextLong(durationNs - burstNs);
      for (int count = random.nextInt(1, 9); count > 0; count--) {
        cluster.scheduler.schedule(
            startNs + random.nextLong(burstNs),
            random.nextBoolean(writeShare) ? this::sendWrite : this::sendRead);
      }
    }
  }

  private void sendRead() {
    ServiceCall call = random.nextElement(cluster.graph.getServiceCalls());
    random.nextElement(cluster.services.get(call.serviceIndex())).submitRead(call, _ -> {});
  }

  private void sendWrite() {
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
    Leadership leadership = cluster.shards.get(firstRow.getShardIndex()).selectReplica().leadership;
    if (leadership != null) {
      long timeoutNs =
          random.nextBoolean(0.2) ? random.nextLogUniform(100_000, SECOND_NS) : NO_TIMEOUT_NS;
      leadership.submitWrite(
          updates, random.nextBoolean(cluster.profile.probeShare()), timeoutNs, () -> {});
    }
  }
}
