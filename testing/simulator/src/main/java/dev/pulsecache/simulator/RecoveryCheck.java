package dev.pulsecache.simulator;

import static dev.pulsecache.simulator.InvariantViolation.Kind.LEAK;
import static dev.pulsecache.simulator.InvariantViolation.Kind.LIVENESS;
import static dev.pulsecache.simulator.environment.Scheduler.MILLISECOND_NS;
import static dev.pulsecache.simulator.environment.Scheduler.SECOND_NS;
import static java.util.Objects.requireNonNull;

import dev.pulsecache.protocol.LeaseSettings;
import dev.pulsecache.protocol.manager.ManagerStats;
import dev.pulsecache.simulator.model.CallNode;
import dev.pulsecache.simulator.model.RowUpdate;
import dev.pulsecache.simulator.model.ServiceCall;
import dev.pulsecache.simulator.model.ServiceCall.Trait;
import dev.pulsecache.simulator.model.StoreRead;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;

/** Heals a cluster, and then checks liveness and the absence of leaks. */
final class RecoveryCheck {

  /** Below every lease, so an operation that waits for one fails the check. */
  private static final long OPERATION_TIMEOUT_NS = 90 * MILLISECOND_NS;

  private static final long RETRY_INTERVAL_NS = 230 * MILLISECOND_NS;
  private static final int MAX_LINK_RETRY_COUNT = 16;
  private static final int MAX_HEIGHT = 16;

  /** A release waits for the next clock sample, and that for the next scan of the links. */
  private static final long MAX_RELEASE_DELAY_NS =
      LeaseSettings.VERSION_1_DEFAULT.clockIntervalNs() + 250 * MILLISECOND_NS;

  private final Cluster cluster;
  private final Profile faultProfile;

  RecoveryCheck(Cluster cluster) {
    this.cluster = cluster;
    this.faultProfile = cluster.profile;
  }

  /** One lease for the grants of dead holders, and one for a handover or drain that awaits them. */
  static long getRecoveryTimeNs(Cluster cluster) {
    return 2 * getMaxLeaseNs(cluster);
  }

  private static long getMaxLeaseNs(Cluster cluster) {
    return cluster.profile.hasMixedLeases()
        ? cluster.scenario.maxLeaseNs
        : cluster.scenario.leases.getFirst().leaseDurationNs();
  }

  void run() {
    cluster.scheduler.writeTrace(() -> "healing");
    cluster.profile = faultProfile.toHealed();
    cluster.getProcesses().forEach(process -> process.getClock().setWallClockErrorNs(0));
    cluster.scheduler.runFor(getRecoveryTimeNs(cluster));
    checkBarriersReleased();
    checkLinksAgree();
    checkNothingIsSuspended();
    checkGrantsAgree();
    checkHitsResume();
    Optional<InvariantViolation> lateSurvival = Optional.empty();
    if (cluster.scenario.hasOutages && faultProfile.smallBudgetShare() == 0) {
      lateSurvival =
          new SurvivalCheck(cluster)
              .run(cluster.graph.getServiceCalls().stream().filter(this::isHitRequired).toList());
    }
    checkWriteCompletes(cluster.random.nextElement(cluster.graph.getRows()));
    checkDrainReleasesAllRecords();
    if (lateSurvival.isPresent()) {
      throw lateSurvival.get();
    }
  }

  private void checkBarriersReleased() {
    for (SimulatedShard shard : cluster.shards) {
      int pendingWriteCount = getLeadership(shard).getPendingWriteCount();
      if (pendingWriteCount > 0) {
        throw new InvariantViolation(
            LIVENESS, "%s has %d pending writes", shard.getLeader().process, pendingWriteCount);
      }
    }
  }

  private void checkLinksAgree() {
    for (int retryCount = 0; ; retryCount++) {
      int grantorLinkCount = sumGauge(ManagerStats::grantorLinkCount);
      int holderLinkCount = sumGauge(ManagerStats::holderLinkCount);
      if (grantorLinkCount == holderLinkCount) {
        return;
      } else if (retryCount == MAX_LINK_RETRY_COUNT) {
        throw new InvariantViolation(
            LEAK,
            "the idle cluster has %d upstream links but %d downstream links",
            grantorLinkCount,
            holderLinkCount);
      }
      cluster.scheduler.runFor(SECOND_NS);
    }
  }

  /** A cascade of releases removes a grant per level, so a count that stops falling is a leak. */
  private void checkGrantsAgree() {
    long deadlineNs = cluster.scheduler.getNowNs() + MAX_HEIGHT * SECOND_NS;
    for (int formerCount = Integer.MAX_VALUE; ; ) {
      int grantCount = sumGauge(ManagerStats::grantCount);
      int entryCount = sumGauge(ManagerStats::entryCount);
      if (grantCount == entryCount) {
        return;
      } else if (grantCount >= formerCount || cluster.scheduler.getNowNs() >= deadlineNs) {
        throw new InvariantViolation(
            LEAK, "the idle cluster has %d grants but %d entries", grantCount, entryCount);
      }
      formerCount = grantCount;
      cluster.scheduler.runFor(
          Math.min(MAX_RELEASE_DELAY_NS, deadlineNs - cluster.scheduler.getNowNs()));
    }
  }

  private void checkNothingIsSuspended() {
    for (ManagerLoop loop : getLoops()) {
      int suspendedCount = loop.manager.getStats().suspendedResultCount();
      if (suspendedCount > 0) {
        throw new InvariantViolation(
            LIVENESS, "%s has %d suspended results", loop.process, suspendedCount);
      }
    }
  }

  private int sumGauge(ToIntFunction<ManagerStats> gauge) {
    return getLoops().stream().map(loop -> loop.manager.getStats()).mapToInt(gauge).sum();
  }

  /**
   * R6 refuses saves over a new link until its deadline reaches the lease limit, which takes at
   * most one lease. So this retries the reads.
   */
  private void checkHitsResume() {
    long maxRetryCount = Math.ceilDiv(getMaxLeaseNs(cluster), RETRY_INTERVAL_NS);
    List<ServiceCall> missingCalls = new ArrayList<>(cluster.graph.getServiceCalls());
    for (int retryCount = 0; ; retryCount++) {
      if (missingCalls.removeIf(call -> readAndCheckHit(call) || !isHitRequired(call))) {
        retryCount = 0;
      }
      if (missingCalls.isEmpty()) {
        return;
      } else if (retryCount == maxRetryCount) {
        throw new InvariantViolation(
            LIVENESS,
            "%s still misses after %d retries",
            missingCalls.getFirst().key(),
            retryCount);
      }
      cluster.scheduler.runFor(RETRY_INTERVAL_NS);
    }
  }

  private boolean readAndCheckHit(ServiceCall call) {
    ServiceInstance instance = cluster.getPreferredInstance(call);
    awaitOperation("read", call.key(), onDone -> instance.submitRead(call, _ -> onDone.run()));
    boolean isHit = instance.manager.findResult(call.key()) != null;
    cluster.coverage.incrementIf(isHit, Coverage.Path.HIT_AFTER_HEALING);
    return isHit;
  }

  private boolean isHitRequired(CallNode call) {
    return faultProfile.smallBudgetShare() == 0 && isAlwaysCacheable(call);
  }

  private static boolean isAlwaysCacheable(CallNode call) {
    return !(call instanceof ServiceCall serviceCall)
        || (call.height() <= MAX_HEIGHT
            && !serviceCall.traits().contains(Trait.NONDETERMINISTIC)
            && !serviceCall.traits().contains(Trait.EXPIRES)
            && serviceCall.getPossibleInputs().stream().allMatch(RecoveryCheck::isAlwaysCacheable));
  }

  private void checkWriteCompletes(StoreRead row) {
    var update = new RowUpdate(row, cluster.freshness.getCommittedState().getValue(row) + 1);
    boolean usesEarlyCutoff = cluster.random.nextBoolean(faultProfile.probeShare());
    awaitOperation(
        "write",
        update,
        onDone ->
            getLeadership(cluster.shards.get(row.getShardIndex()))
                .submitWrite(
                    List.of(update), usesEarlyCutoff, TrafficGenerator.NO_TIMEOUT_NS, onDone));
  }

  private void checkDrainReleasesAllRecords() {
    for (ServiceInstance instance : cluster.getInstances()) {
      awaitOperation(
          "drain",
          instance.process,
          onDone -> instance.loop.schedule(0, () -> instance.manager.drain(onDone)));
    }
    cluster.scheduler.runFor(OPERATION_TIMEOUT_NS);
    int grantCount = sumGauge(ManagerStats::grantCount);
    if (grantCount > 0) {
      throw new InvariantViolation(LEAK, "%d grants remain after every drain", grantCount);
    }
    // A key whose grant did not fit the budget keeps its result until it is written or evicted.
    cluster.graph.getRows().forEach(this::checkWriteCompletes);
    cluster.scheduler.runFor(MILLISECOND_NS);
    for (ManagerLoop loop : getLoops()) {
      ManagerStats stats = loop.manager.getStats();
      if (stats.resultBytes() != 0
          || stats.dependencyBytes() != loop.initialDependencyBytes
          || stats.revokingResultCount() != 0) {
        throw new InvariantViolation(LEAK, "%s has %s after every drain", loop.process, stats);
      }
    }
  }

  private void awaitOperation(String name, Object target, Consumer<Runnable> operation) {
    var isDone = new AtomicBoolean();
    operation.accept(() -> isDone.set(true));
    if (!cluster.scheduler.runUntil(isDone::get, OPERATION_TIMEOUT_NS)) {
      throw new InvariantViolation(
          LIVENESS, "the %s of %s took more than %d ns", name, target, OPERATION_TIMEOUT_NS);
    }
  }

  private List<ManagerLoop> getLoops() {
    List<ManagerLoop> loops = new ArrayList<>();
    cluster.getInstances().forEach(instance -> loops.add(instance.loop));
    cluster.shards.forEach(shard -> loops.add(getLeadership(shard).loop));
    return loops;
  }

  private static SimulatedLeaderTerm getLeadership(SimulatedShard shard) {
    return requireNonNull(shard.getLeader().leadership);
  }
}
