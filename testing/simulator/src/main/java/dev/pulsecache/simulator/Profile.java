package dev.pulsecache.simulator;

import static dev.pulsecache.simulator.environment.Scheduler.MILLISECOND_NS;
import static dev.pulsecache.simulator.environment.Scheduler.SECOND_NS;

import dev.pulsecache.protocol.LeaseSettings;
import dev.pulsecache.protocol.MemoryLimits;
import dev.pulsecache.simulator.environment.SeededRandom;
import java.util.List;

/**
 * The conditions of one simulation. Each seed enables a different subset, because one condition can
 * hide another: with tiny budgets, few results live long enough to become stale.
 *
 * @param sliceStepLimit the invalidation steps per slice
 * @param maxSliceDelayNs the longest time between two slices
 * @param maxClockDrift every clock runs at one of two rates that differ by exactly this share
 * @param hasExternalRows whether keys have no content, and handlers read the rows from a database
 * @param probeShare the share of writes that use early cutoff
 * @param guardThreshold the number of dependents from which an entry gets a guard (R15)
 * @param version1Share the share of links whose holder supports only cluster version 1 or 2
 * @param randomRoutingShare the share of calls that ignore routing affinity
 */
record Profile(
    int maxInstanceCount,
    long maxNetworkDelayNs,
    long maxHandlerDelayNs,
    long maxQuorumDelayNs,
    int sliceStepLimit,
    long maxSliceDelayNs,
    double maxClockDrift,
    boolean hasMixedLeases,
    double smallBudgetShare,
    boolean hasExternalRows,
    double probeShare,
    int guardThreshold,
    double version1Share,
    double randomRoutingShare) {

  static final MemoryLimits LARGE_LIMITS = new MemoryLimits(1 << 20, 1 << 18);

  /** One instance per service, short delays and no adverse condition. */
  static final Profile HEALTHY =
      new Profile(
          1,
          200_000,
          200_000,
          500_000,
          4096,
          50_000,
          0.01,
          false,
          0,
          false,
          0,
          Integer.MAX_VALUE,
          0,
          0);

  static Profile generateProfile(Scenario scenario, SeededRandom random) {
    boolean hasMixedLeases = random.nextBoolean(0.4);
    // A lease below 2 s is used up by a drift of 5% at each of 12 levels.
    boolean hasShortLeases =
        hasMixedLeases || scenario.leases.getFirst().leaseDurationNs() < 2 * SECOND_NS;
    double maxClockDrift = hasShortLeases || random.nextBoolean() ? 0.01 : 0.05;
    return new Profile(
        random.nextInt(1, 4),
        random.nextLogUniform(100_000, 30 * MILLISECOND_NS),
        random.nextLogUniform(100_000, 100 * MILLISECOND_NS),
        random.nextLogUniform(500_000, 300 * MILLISECOND_NS),
        random.nextElement(List.of(1, 1, 2, 5, 4096)),
        random.nextLogUniform(50_000, 200 * MILLISECOND_NS),
        maxClockDrift,
        hasMixedLeases,
        random.nextElement(List.of(0.0, 0.0, 0.3, 1.0)),
        random.nextBoolean(0.2),
        random.nextElement(List.of(0.0, 0.7, 1.0)),
        random.nextBoolean() ? Integer.MAX_VALUE : random.nextInt(4),
        random.nextBoolean(0.1) ? 0.4 : 0,
        random.nextElement(List.of(0.0, 0.1, 1.0)));
  }

  /** Returns this profile with the delays and the routing of {@link #HEALTHY}. */
  Profile toHealed() {
    return new Profile(
        maxInstanceCount,
        HEALTHY.maxNetworkDelayNs,
        HEALTHY.maxHandlerDelayNs,
        HEALTHY.maxQuorumDelayNs,
        sliceStepLimit,
        HEALTHY.maxSliceDelayNs,
        maxClockDrift,
        hasMixedLeases,
        smallBudgetShare,
        hasExternalRows,
        probeShare,
        guardThreshold,
        version1Share,
        HEALTHY.randomRoutingShare);
  }

  /** Returns whether holders assume so many shards that the outage of one is narrow (R23). */
  boolean hasNarrowOutages() {
    return maxHandlerDelayNs % 2 == 0;
  }

  /**
   * Returns whether late shards lapse as if the caches were large (R9). It follows from another
   * setting, because a further random number would change every regression seed.
   */
  boolean prefersLapses() {
    return sliceStepLimit == 2 || sliceStepLimit == 4096;
  }

  /**
   * Returns whether tasks scan the results as if these had many edges (R25). With one step per
   * slice, a needless scan for every invalidation could exceed the time limit of a write.
   */
  boolean prefersScans() {
    return sliceStepLimit > 1 && maxQuorumDelayNs % 2 == 0;
  }

  LeaseSettings generateLeaseSettings(Scenario scenario, SeededRandom random) {
    LeaseSettings lease =
        hasMixedLeases ? random.nextElement(scenario.leases) : scenario.leases.getFirst();
    return new LeaseSettings(
        lease.leaseDurationNs(),
        lease.leaseIntervalNs(),
        lease.linkTimeoutNs(),
        lease.clockIntervalNs(),
        maxClockDrift);
  }

  MemoryLimits generateMemoryLimits(SeededRandom random) {
    return random.nextBoolean(smallBudgetShare)
        ? new MemoryLimits(random.nextLogUniform(64, 1024), random.nextLogUniform(400, 8192))
        : LARGE_LIMITS;
  }
}
