package dev.pulsecache.bench.multihost;

import dev.pulsecache.config.Address;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.InstanceConfig;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.config.ProcessConfig;
import dev.pulsecache.config.ReplicaConfig;
import dev.pulsecache.config.ServiceConfig;
import dev.pulsecache.config.ShardConfig;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Assigns processes to hosts so that their expected loads are about equal. The replicas of a shard
 * go to different hosts. Then each instance, the heaviest first, goes to the least loaded host.
 * Used once.
 */
public final class Placement {
  /**
   * The cost of a process without traffic, relative to the mean load of one. It limits their count.
   */
  private static final double IDLE_LOAD_SHARE = 0.5;

  /** {@code shareCount} is the number of times that a service host is listed. */
  private static final class Host {
    final String name;
    int shareCount;
    int portCount;
    double load;

    Host(String name) {
      this.name = name;
    }

    double getRelativeLoad() {
      return load / Math.max(1, shareCount);
    }
  }

  private final int firstPort;
  private final Map<String, Double> serviceLoads;
  private final Map<String, Host> hostsByName = new HashMap<>();
  private final List<ProcessConfig> processes = new ArrayList<>();
  private double idleLoad;

  /**
   * {@code serviceLoads} is the result of {@link LoadEstimator}; if it is empty, all processes
   * count equally.
   */
  public Placement(int firstPort, Map<String, Double> serviceLoads) {
    this.firstPort = firstPort;
    this.serviceLoads = serviceLoads;
  }

  /** Resolves the counts of {@code config}. A service host that is listed twice gets two shares. */
  public List<ProcessConfig> placeProcesses(
      ClusterConfig config,
      List<String> serviceHosts,
      List<String> storeHosts,
      Path dataDirectory) {
    List<ServiceConfig> services = new ArrayList<>(config.services().values());
    double totalLoad =
        services.stream()
            .mapToDouble(service -> serviceLoads.getOrDefault(service.name(), 0.0))
            .sum();
    int instanceCount = services.stream().mapToInt(ServiceConfig::localInstanceCount).sum();
    idleLoad = IDLE_LOAD_SHARE * Math.max(1, totalLoad) / Math.max(1, instanceCount);
    placeReplicas(
        config.store().shardCount(), storeHosts.stream().distinct().toList(), dataDirectory);
    serviceHosts.forEach(name -> getHost(name).shareCount++);
    List<Host> hosts = serviceHosts.stream().map(this::getHost).distinct().toList();
    services.sort(
        Comparator.comparingDouble((ServiceConfig service) -> -getInstanceLoad(service))
            .thenComparing(ServiceConfig::name));
    services.forEach(service -> placeInstances(service, hosts));
    return processes;
  }

  /** Returns the highest expected load of a host, divided by the mean. */
  double getLoadImbalance() {
    DoubleSummaryStatistics loads =
        hostsByName.values().stream()
            .mapToDouble(Host::getRelativeLoad)
            .filter(load -> load > 0)
            .summaryStatistics();
    return loads.getMax() / loads.getAverage();
  }

  /** The instances of a small service get a host each, so that no host's failure stops it. */
  private void placeInstances(ServiceConfig service, List<Host> hosts) {
    boolean isSmall = service.localInstanceCount() <= Math.ceilDiv(hosts.size(), 2);
    List<Host> candidates = new ArrayList<>(hosts);
    for (int index = 0; index < service.localInstanceCount(); index++) {
      Host host = Collections.min(candidates, Comparator.comparingDouble(Host::getRelativeLoad));
      host.load += getInstanceLoad(service);
      if (isSmall) {
        candidates.remove(host);
      }
      processes.add(
          new InstanceConfig(
              service.name() + "-" + index,
              service.name(),
              allocateAddress(host.name),
              allocateAddress(host.name),
              service.entry() ? allocateAddress(host.name) : null));
    }
  }

  private double getInstanceLoad(ServiceConfig service) {
    return getLoad(service.name(), service.localInstanceCount());
  }

  private double getLoad(String service, int processCount) {
    return idleLoad + serviceLoads.getOrDefault(service, 0.0) / processCount;
  }

  private Host getHost(String name) {
    return hostsByName.computeIfAbsent(name, Host::new);
  }

  Address allocateAddress(String host) {
    return new Address(host, firstPort + getHost(host).portCount++);
  }

  private void placeReplicas(int shardCount, List<String> hosts, Path dataDirectory) {
    if (hosts.size() < ShardConfig.REPLICA_COUNT) {
      throw new InvalidInputException(
          "expected at least "
              + ShardConfig.REPLICA_COUNT
              + " distinct store hosts, found "
              + hosts);
    }
    for (int shard = 0; shard < shardCount; shard++) {
      // The first replica is the preferred leader. Without the rotation, a host count that is a
      // multiple of the replica count would put every leader on the same third of the hosts.
      int offset = shard * ShardConfig.REPLICA_COUNT;
      int rotation = hosts.size() % ShardConfig.REPLICA_COUNT == 0 ? offset / hosts.size() : 0;
      for (int index = 0; index < ShardConfig.REPLICA_COUNT; index++) {
        String id = "store-" + shard + "-" + index;
        int position = offset + (index + rotation) % ShardConfig.REPLICA_COUNT;
        String host = hosts.get(position % hosts.size());
        getHost(host).load +=
            index == 0
                ? getLoad(LoadEstimator.STORE_LEADERS, shardCount)
                : getLoad(
                    LoadEstimator.STORE_FOLLOWERS, shardCount * (ShardConfig.REPLICA_COUNT - 1));
        processes.add(
            new ReplicaConfig(
                id,
                shard,
                allocateAddress(host),
                allocateAddress(host),
                allocateAddress(host),
                dataDirectory.resolve(id)));
      }
    }
  }
}
