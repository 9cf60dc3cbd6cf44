package dev.pulsecache.scale;

import dev.pulsecache.bench.WorkloadOptions;
import dev.pulsecache.config.ShardConfig;
import dev.pulsecache.inmemory.HostCapacity;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The simulated machines. The defaults are those of the measured cluster. */
final class HostOptions {
  private static final int PROCESSES_PER_HOST = 7;

  /** One host in this many loses part of its CPU time to other tenants. */
  private static final int HOSTS_PER_SLOW_HOST = 45;

  private static final double SLOW_HOST_SPEED = 0.65;

  // The steal time per unit of CPU time is log-logistic, fitted to 450 machines.
  private static final double MEDIAN_STEAL_RATIO = 0.13;
  private static final double STEAL_RATIO_EXPONENT = 0.6;
  private static final double MAX_STEAL_RATIO = 2.4;

  // Some of those machines were slow without any steal time.
  private static final int HOSTS_PER_VERY_SLOW_HOST = 150;
  private static final double VERY_SLOW_HOST_SPEED = 1.0 / 3;

  @Option(
      names = "--hosts",
      paramLabel = "N",
      description = "Default: one per " + PROCESSES_PER_HOST + " processes.")
  @Nullable Integer hostCount;

  @Option(
      names = "--host-cores",
      paramLabel = "N",
      description = "The cores that a host's processes and packets share.")
  int coreCount = 4;

  @Option(
      names = "--packet-rate",
      paramLabel = "N",
      description = "The most packets per second, each way, of a host of speed 1 with idle cores.")
  int packetsPerSecond = 25_000;

  @Option(
      names = "--host-speed",
      paramLabel = "F",
      description = "Multiplies the CPU speed and the packet rate of every host.")
  double speedFactor = 1;

  @Option(
      names = "--speed-spread",
      paramLabel = "F",
      description = "Host speeds range from 1 - F to 1 + F.")
  double speedSpread = 0.15;

  @Option(
      names = "--cpu-steal",
      description =
          "Gives the hosts the steal time that 450 real ones had, and one in "
              + HOSTS_PER_VERY_SLOW_HOST
              + " a third of the speed.")
  boolean hasCpuSteal;

  @Option(
      names = "--slow-host-share",
      paramLabel = "F",
      description =
          "After the warm-up, this share of the hosts loses about half of its CPU time, and sends about 50 ms late.")
  double slowHostShare;

  void checkOptions() {
    WorkloadOptions.checkRange("--slow-host-share", slowHostShare, 0, 0.5);
    WorkloadOptions.checkRange("--speed-spread", speedSpread, 0, 0.9);
    WorkloadOptions.checkRange("--hosts", hostCount, ShardConfig.MIN_REPLICA_COUNT, 65_536);
    WorkloadOptions.checkRange("--host-cores", coreCount, 1, 256);
    WorkloadOptions.checkRange("--packet-rate", packetsPerSecond, 100, 1e8);
    WorkloadOptions.checkRange("--host-speed", speedFactor, 0.01, 1000);
  }

  /** Returns hosts of evenly spread speeds. The seed decides only their order. */
  List<HostCapacity> createCapacities(int processCount, int zoneCount, long seed) {
    int count =
        hostCount != null
            ? hostCount
            : Math.max(
                Math.max(ShardConfig.MIN_REPLICA_COUNT, zoneCount),
                processCount / PROCESSES_PER_HOST);
    int slowCount =
        hasCpuSteal ? Math.ceilDiv(count, HOSTS_PER_VERY_SLOW_HOST) : count / HOSTS_PER_SLOW_HOST;
    double slowSpeed = hasCpuSteal ? VERY_SLOW_HOST_SPEED : SLOW_HOST_SPEED;
    List<HostCapacity> capacities = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      double speed =
          index < slowCount ? slowSpeed : 1 - speedSpread + 2 * speedSpread * index / count;
      var capacity =
          HostCapacity.ofVirtualMachine(coreCount, speed * speedFactor, packetsPerSecond);
      capacities.add(
          hasCpuSteal
              ? capacity.withStealRatio(computeStealRatio((index + 0.5) / count))
              : capacity);
    }
    Collections.shuffle(capacities, new SplittableRandom(seed));
    return capacities;
  }

  private static double computeStealRatio(double quantile) {
    double odds = quantile / (1 - quantile);
    return Math.min(
        MAX_STEAL_RATIO, MEDIAN_STEAL_RATIO * StrictMath.pow(odds, STEAL_RATIO_EXPONENT));
  }
}
