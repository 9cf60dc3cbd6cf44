package dev.pulsecache.simulator;

import static dev.pulsecache.simulator.environment.Scheduler.MILLISECOND_NS;
import static dev.pulsecache.simulator.environment.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.simulator.environment.Scheduler;
import dev.pulsecache.simulator.environment.SeededRandom;
import dev.pulsecache.simulator.model.CallGraph;
import dev.pulsecache.simulator.model.RowUpdate;
import dev.pulsecache.simulator.model.ServiceCall;
import dev.pulsecache.simulator.model.StoreRead;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** A schedule that about one seed in a million generates. */
class HandoverRecoveryTest {
  /**
   * A handover waits a lease for a dead holder. The other holder is idle, and its first search for
   * the leader reaches the successor before that leads. Writes must not wait a second lease.
   */
  @Test
  void successorDoesNotWaitASecondLease() {
    var graph = new CallGraph();
    StoreRead row = graph.addRow((byte) 0);
    graph.addServiceCall(0, List.of(row), List.of(), 1, Set.of());
    graph.addServiceCall(1, List.of(row), List.of(), 1, Set.of());
    var scheduler = new Scheduler(null);
    var cluster =
        new Cluster(Scenario.FAULTS, scheduler, new SeededRandom(0), graph, Profile.HEALTHY);
    SimulatedShard shard = cluster.shards.getFirst();
    scheduler.runFor(SECOND_NS);
    for (ServiceCall call : graph.getServiceCalls()) {
      cluster.getPreferredInstance(call).submitRead(call, _ -> {});
    }
    scheduler.runFor(1100 * MILLISECOND_NS);

    long faultNs = scheduler.getNowNs();
    cluster.killProcess(cluster.getInstances().getFirst().process, 0);
    scheduler.runFor(MILLISECOND_NS);
    SimulatedLeaderTerm predecessor = shard.getLeader().leadership;
    predecessor.beginHandover(50 * MILLISECOND_NS);
    scheduler.runUntil(
        () ->
            shard.getLeader().leadership != null
                && !predecessor.equals(shard.getLeader().leadership),
        RecoveryCheck.getRecoveryTimeNs(cluster));
    assertThat(scheduler.getNowNs() - faultNs).isBetween(1500 * MILLISECOND_NS, 3 * SECOND_NS);
    var isAcknowledged = new AtomicBoolean();
    shard
        .getLeader()
        .leadership
        .submitWrite(
            List.of(new RowUpdate(row, 1)),
            false,
            TrafficGenerator.NO_TIMEOUT_NS,
            () -> isAcknowledged.set(true));

    assertThat(scheduler.runUntil(isAcknowledged::get, SECOND_NS)).isTrue();
  }
}
