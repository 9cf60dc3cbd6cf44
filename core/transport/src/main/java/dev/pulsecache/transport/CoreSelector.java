package dev.pulsecache.transport;

import java.util.BitSet;
import java.util.random.RandomGenerator;

/**
 * Chooses an event loop's core from the cores' idle times. The loops of a host do not communicate,
 * so each compares its core with a few random ones, and moves with a probability that grows with
 * the gain. They would otherwise all move to the same core.
 */
record CoreSelector(RandomGenerator random) {
  static final int ANY_CORE = -1;

  private static final int SAMPLE_COUNT = 3;
  private static final double MIN_GAIN = 0.05;

  /** Below this idle share, a core's excess demand is invisible. */
  private static final double SATURATED_IDLE_SHARE = 0.03;

  private static final double SATURATED_MOVE_PROBABILITY = 0.3;

  /**
   * Returns the core for the next interval, or {@link #ANY_CORE} to leave the choice to the kernel.
   *
   * @param utilization the share of a core that the loop used in the last interval
   * @param idleShares indexed by core
   */
  int selectCore(int currentCore, double utilization, BitSet allowedCores, double[] idleShares) {
    int[] cores = allowedCores.stream().toArray();
    double totalIdleShare = 0;
    for (int core : cores) {
      totalIdleShare += idleShares[core];
    }
    if (totalIdleShare < SATURATED_IDLE_SHARE * cores.length) {
      return ANY_CORE;
    }
    int candidate = cores[random.nextInt(cores.length)];
    for (int count = 1; count < SAMPLE_COUNT; count++) {
      int other = cores[random.nextInt(cores.length)];
      candidate = idleShares[other] > idleShares[candidate] ? other : candidate;
    }
    if (currentCore == ANY_CORE || !allowedCores.get(currentCore)) {
      return idleShares[candidate] > utilization / 2 ? candidate : ANY_CORE;
    }
    double gain = idleShares[candidate] - utilization - idleShares[currentCore];
    if (idleShares[currentCore] < SATURATED_IDLE_SHARE) {
      // Light loops leave first. One that fits nowhere is unpinned, which relieves the core too.
      boolean shouldLeave = random.nextDouble() < SATURATED_MOVE_PROBABILITY * (1 - utilization);
      return shouldLeave ? (gain > 0 ? candidate : ANY_CORE) : currentCore;
    }
    return gain > MIN_GAIN && random.nextDouble() < gain ? candidate : currentCore;
  }
}
