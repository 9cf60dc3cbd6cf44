package dev.pulsecache.simulator;

import static dev.pulsecache.simulator.environment.Scheduler.MILLISECOND_NS;
import static dev.pulsecache.simulator.environment.Scheduler.SECOND_NS;

import dev.pulsecache.protocol.LeaseSettings;
import dev.pulsecache.simulator.environment.SeededRandom;
import dev.pulsecache.simulator.model.StoreRead;
import java.util.ArrayList;
import java.util.List;

/** Injects random faults of a few kinds. All but wall-clock steps end with the fault period. */
final class RandomFaultInjector {
  enum Fault {
    CRASH,
    DRAIN,
    CACHE_CLEAR,
    SHORT_IDLE_TIMEOUT,
    SHORT_RETENTION,
    HANDLER_STALL,
    EXCEPTION,
    PAUSE,
    PARTITION,
    DELAY,
    RESET,
    WALL_CLOCK_STEP,
    LEADER_CRASH,
    LEADER_FLAPPING,
    HANDOVER,
    BULK_REVOCATION
  }

  private static final long MAX_FOLLOW_UP_DELAY_NS = 1500 * MILLISECOND_NS;

  private final Cluster cluster;
  private final SeededRandom random;
  private final long endNs;

  /** Creates an injector for the period from time zero to {@code endNs}. */
  RandomFaultInjector(Cluster cluster, long endNs) {
    this.cluster = cluster;
    this.random = cluster.random;
    this.endNs = endNs;
  }

  void scheduleFaults() {
    List<Fault> enabledFaults = new ArrayList<>();
    for (int count = random.nextInt(1, 8); count > 0; count--) {
      enabledFaults.add(random.nextElement(List.of(Fault.values())));
    }
    for (int count = random.nextInt(14); count > 0; count--) {
      Fault fault = random.nextElement(enabledFaults);
      long startNs = random.nextLong(endNs - MAX_FOLLOW_UP_DELAY_NS);
      cluster.scheduler.schedule(startNs, () -> injectFault(fault));
      // A lease that is too long causes a stale read only if the invalidation is lost as well.
      if (random.nextBoolean(0.2)) {
        cluster.scheduler.schedule(
            startNs + random.nextLong(MAX_FOLLOW_UP_DELAY_NS), () -> injectFault(Fault.PARTITION));
      }
    }
  }

  private void injectFault(Fault fault) {
    // Half of the faults are near the lease duration or above it.
    long durationNs =
        Math.min(
            endNs - cluster.scheduler.getNowNs(),
            random.nextBoolean()
                ? random.nextLogUniform(MILLISECOND_NS, SECOND_NS)
                : random.nextLong(SECOND_NS, 2 * cluster.scenario.maxLeaseNs));
    cluster.scheduler.writeTrace(() -> "fault " + fault + " for " + durationNs + " ns");
    cluster.coverage.increment(fault);
    ServiceInstance instance = random.nextElement(cluster.getInstances());
    SimulatedShard shard = random.nextElement(cluster.shards);
    switch (fault) {
      case CRASH -> crashInstance(instance, durationNs);
      case DRAIN -> instance.drain(durationNs, () -> finishDrain(instance));
      case CACHE_CLEAR -> clearCache(instance);
      case SHORT_IDLE_TIMEOUT ->
          shortenIdleTimeouts(random.nextLogUniform(MILLISECOND_NS, SECOND_NS));
      case SHORT_RETENTION -> shortenRetention(random.nextLong(SECOND_NS, 5 * SECOND_NS));
      case HANDLER_STALL -> instance.stallHandlers(durationNs);
      case EXCEPTION -> {
        StoreReplica leader = shard.getLeader();
        SimulatedLeaderTerm leadership = leader.leadership;
        if (leadership != null && random.nextBoolean(0.25)) {
          injectException(leadership.loop, durationNs, () -> shard.restartReplica(leader, 0));
        } else {
          injectException(instance.loop, durationNs, () -> crashInstance(instance, 0));
        }
      }
      case PAUSE -> cluster.selectProcess().pause(durationNs);
      case PARTITION -> cluster.network.addPartition(cluster.selectRoute(), durationNs);
      case DELAY ->
          cluster.network.addDelay(cluster.selectRoute(), random.nextLong(SECOND_NS), durationNs);
      case RESET ->
          cluster.network.resetConnections(cluster.selectRoute(), cluster.nextDelayNs(durationNs));
      case WALL_CLOCK_STEP ->
          cluster
              .selectProcess()
              .getClock()
              .setWallClockErrorNs(random.nextLong(-10 * SECOND_NS, 10 * SECOND_NS));
      case LEADER_CRASH -> shard.restartReplica(shard.getLeader(), durationNs);
      case LEADER_FLAPPING -> {
        for (int count = random.nextInt(1, 4); count > 0; count--) {
          long delayNs = cluster.nextDelayNs(durationNs);
          cluster.scheduler.schedule(delayNs, () -> shard.electLeader(durationNs - delayNs));
        }
      }
      case BULK_REVOCATION -> {
        StoreRead row = random.nextElement(cluster.graph.getRows());
        SimulatedLeaderTerm leadership =
            cluster.shards.get(row.getShardIndex()).getLeader().leadership;
        if (leadership != null) {
          leadership.revokeByFilter(row);
        }
      }
      case HANDOVER -> {
        SimulatedLeaderTerm leadership = shard.selectReplica().leadership;
        if (leadership != null) {
          leadership.beginHandover(0);
        }
      }
    }
  }

  private void crashInstance(ServiceInstance instance, long durationNs) {
    if (instance.process.isAlive()) {
      cluster.killProcess(instance.process, random.nextBoolean() ? 0 : durationNs);
      cluster.scheduler.schedule(
          cluster.nextDelayNs(durationNs), () -> cluster.restartInstance(instance));
    }
  }

  private void injectException(ManagerLoop loop, long durationNs, Runnable restart) {
    loop.injectException((int) random.nextLogUniform(1, 100) - 1);
    cluster.scheduler.schedule(
        durationNs,
        () -> {
          if (loop.endExceptionFault()) {
            restart.run();
          }
        });
  }

  private void shortenIdleTimeouts(long timeoutNs) {
    for (ServiceInstance instance : cluster.getInstances()) {
      instance.manager.setIdleTimeout(timeoutNs);
      cluster.scheduler.schedule(
          endNs - cluster.scheduler.getNowNs(),
          () ->
              instance.manager.setIdleTimeout(LeaseSettings.VERSION_1_DEFAULT.getIdleTimeoutNs()));
    }
  }

  private void shortenRetention(long retentionNs) {
    for (ServiceInstance instance : cluster.getInstances()) {
      instance.manager.setRetention(retentionNs);
      cluster.scheduler.schedule(
          endNs - cluster.scheduler.getNowNs(),
          () -> instance.manager.setRetention(instance.manager.getSettings().getRetentionNs()));
    }
  }

  private void finishDrain(ServiceInstance instance) {
    cluster.coverage.increment(Coverage.Path.COMPLETED_DRAIN);
    instance.process.schedule(MILLISECOND_NS, () -> crashInstance(instance, 0));
  }

  private void clearCache(ServiceInstance instance) {
    int divisor = random.nextInt(1, 4);
    instance.loop.schedule(
        0, () -> instance.manager.clear(key -> key.hashCode() % divisor == 0, () -> {}));
  }
}
