package dev.pulsecache.scale;

import dev.pulsecache.inmemory.SimulatedHost;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * Makes a share of the hosts as slow as the slowest 6% of 270 real machines, which lost half of
 * their CPU time and had round trips of 77 ms. The severity varies from second to second, and a
 * slow host is replaced by another after a minute on average. Driver only.
 */
final class SlowHosts {
  private static final long INTERVAL_NS = 1_000_000_000;
  private static final double REPLACEMENT_PROBABILITY = 1.0 / 60;
  private static final double MEDIAN_STEAL_RATIO = 1.1;
  private static final double MEDIAN_SEND_DELAY_NS = 50e6;

  /** The standard deviation of the logarithm of the severity. */
  private static final double SEVERITY_DEVIATION = 0.4;

  private record Host(SimulatedHost host, double normalStealRatio) {}

  /** The first {@link #slowCount} are slow. */
  private final List<Host> hosts = new ArrayList<>();

  private final int slowCount;
  private final RandomGenerator random;

  private SlowHosts(SimulatedCluster cluster, double share, long seed) {
    cluster
        .getHostsByDescription()
        .values()
        .forEach(host -> hosts.add(new Host(host, host.getCapacity().stealRatio())));
    this.slowCount = (int) Math.ceil(share * hosts.size());
    this.random = new SplittableRandom(seed);
    Collections.shuffle(hosts, random);
  }

  /** Slows {@code share} of the hosts, from {@code delayNs} after now. */
  static void scheduleContention(SimulatedCluster cluster, double share, long seed, long delayNs) {
    var slowHosts = new SlowHosts(cluster, share, seed);
    cluster.simulation.scheduleAction(
        () -> cluster.simulation.repeatAction(slowHosts::updateHosts, INTERVAL_NS), delayNs);
  }

  private void updateHosts() {
    for (int index = 0; index < slowCount; index++) {
      if (random.nextDouble() < REPLACEMENT_PROBABILITY) {
        hosts.get(index).host.setContention(hosts.get(index).normalStealRatio, 0);
        Collections.swap(hosts, index, random.nextInt(slowCount, hosts.size()));
      }
      double severity = StrictMath.exp(SEVERITY_DEVIATION * random.nextGaussian());
      hosts
          .get(index)
          .host
          .setContention(
              MEDIAN_STEAL_RATIO * severity, Math.round(MEDIAN_SEND_DELAY_NS * severity));
    }
  }
}
