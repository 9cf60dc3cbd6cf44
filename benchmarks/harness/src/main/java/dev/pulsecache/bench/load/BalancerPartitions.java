package dev.pulsecache.bench.load;

import dev.pulsecache.config.Address;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.workload.Fault;
import dev.pulsecache.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;

/**
 * The partitions that cut a zone from the load balancer. They follow the workload's schedule, so
 * that generators on several hosts agree without a message. Thread-safe.
 */
final class BalancerPartitions {
  private record Partition(String zone, double startS, double endS) {}

  private final List<Partition> partitions = new ArrayList<>();
  private final Supplier<ClusterConfig> configSource;
  private final String serviceName;
  private final RunClock clock;

  BalancerPartitions(Workload workload, Supplier<ClusterConfig> configSource, RunClock clock) {
    this.configSource = configSource;
    this.serviceName = workload.getEntryService().name();
    this.clock = clock;
    for (Fault fault : workload.faults()) {
      if (fault.action() instanceof Fault.Partition partition
          && partition.cutsBalancer()
          && fault.target() instanceof Fault.Zone(int index)) {
        partitions.add(
            new Partition(
                configSource.get().zones().names().get(index),
                fault.atS(),
                Math.min(
                    workload.durationS(),
                    fault.atS() + fault.durationS().orElse(workload.durationS()))));
      }
    }
  }

  /** Returns whether no packet passes between the balancer and {@code gateway} at present. */
  boolean isUnreachable(Address gateway) {
    for (Partition partition : partitions) {
      double nowS = clock.getTimeS();
      if (nowS >= partition.startS && nowS < partition.endS && isInZone(gateway, partition.zone)) {
        return true;
      }
    }
    return false;
  }

  private boolean isInZone(Address gateway, String zone) {
    return Objects.requireNonNull(configSource.get().services().get(serviceName))
        .instances()
        .stream()
        .anyMatch(
            instance -> gateway.equals(instance.httpAddress()) && zone.equals(instance.zone()));
  }
}
