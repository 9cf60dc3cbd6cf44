package dev.pulsecache.simulator;

import static dev.pulsecache.simulator.InvariantViolation.Kind.SURVIVAL;
import static dev.pulsecache.simulator.environment.Scheduler.SECOND_NS;

import dev.pulsecache.simulator.OutageInjector.Outage;
import dev.pulsecache.simulator.model.CallNode;
import dev.pulsecache.simulator.model.RowUpdate;
import dev.pulsecache.simulator.model.ServiceCall;
import dev.pulsecache.simulator.model.StoreRead;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Injects one outage into a healthy cluster, and checks that it costs no unchanged result. */
final class SurvivalCheck {
  private static final int MAX_REPORTED_DELAY_S = 30;

  private final Cluster cluster;

  SurvivalCheck(Cluster cluster) {
    this.cluster = cluster;
  }

  /**
   * Each of {@code cachedCalls} has a result at its preferred instance. If the results only return
   * late, returns the violation instead of throwing it, so that the remaining checks run first.
   */
  Optional<InvariantViolation> run(List<ServiceCall> cachedCalls) {
    var injector = new OutageInjector(cluster);
    Outage outage = injector.selectOutage();
    long durationNs = injector.selectDurationNs();
    List<ServiceCall> unchangedCalls = new ArrayList<>(cachedCalls);
    // No read follows, since it would hide a loss, so idle leases restart and do not end (R19).
    for (ServiceInstance instance : cluster.getInstances()) {
      instance.manager.setIdleTimeout(Long.MAX_VALUE);
      instance.manager.awaitRenewal(cluster.graph.getRows().getFirst().key(), _ -> {});
    }

    injector.injectOutage(outage, durationNs);
    // A successor that has restored a snapshot taken after a write may refuse every key (R17).
    if (outage != Outage.LOST_MAJORITY && cluster.random.nextBoolean()) {
      StoreRead row = cluster.random.nextElement(cluster.graph.getRows());
      var update = new RowUpdate(row, cluster.freshness.getCommittedState().getValue(row) + 1);
      cluster.scheduler.schedule(
          cluster.random.nextLong(durationNs),
          () -> new TrafficGenerator(cluster).sendWrite(List.of(update)));
      unchangedCalls.removeIf(call -> mayRead(call, row));
    }
    cluster.scheduler.runFor(durationNs + RecoveryCheck.getRecoveryTimeNs(cluster));

    cluster.coverage.add(Coverage.Path.SURVIVING_RESULT, unchangedCalls.size());
    // A result that is too high for its lease is servable for only a part of each round.
    if (cluster.scheduler.runUntil(() -> removeHits(unchangedCalls), 2 * SECOND_NS)) {
      return Optional.empty();
    }
    ServiceCall call = unchangedCalls.getFirst();
    String description =
        "%s misses %s after %s for %d ns"
            .formatted(cluster.getPreferredInstance(call).process, call.key(), outage, durationNs);
    for (int delayS = 1; delayS <= MAX_REPORTED_DELAY_S; delayS++) {
      if (cluster.scheduler.runUntil(() -> removeHits(unchangedCalls), SECOND_NS)) {
        return Optional.of(
            new InvariantViolation(SURVIVAL, "%s, but is at most %d s late", description, delayS));
      }
    }
    throw new InvariantViolation(SURVIVAL, "%s", description);
  }

  /** Returns whether {@code calls} is now empty. */
  private boolean removeHits(List<ServiceCall> calls) {
    calls.removeIf(
        call -> cluster.getPreferredInstance(call).manager.findResult(call.key()) != null);
    return calls.isEmpty();
  }

  private static boolean mayRead(CallNode call, StoreRead row) {
    return switch (call) {
      case StoreRead read -> read.equals(row) || read.scannedRows().contains(row);
      case ServiceCall serviceCall ->
          serviceCall.getPossibleInputs().stream().anyMatch(input -> mayRead(input, row));
    };
  }
}
