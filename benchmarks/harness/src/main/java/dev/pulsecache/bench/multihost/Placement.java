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
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Assigns processes to hosts so that their expected loads are about equal. The replicas of a shard
 * are on different hosts. Gateways and heavily loaded instances go to the least loaded hosts; the
 * others fill the remaining capacity in the order of their key ranges. Used once.
 */
public final class Placement {
  /**
   * The cost of a process without traffic, relative to the mean load of one. It limits their count.
   */
  private static final double IDLE_LOAD_SHARE = 0.5;

  /** An instance above this share of a host's mean load would unbalance the order of key ranges. */
  private static final double HEAVY_LOAD_SHARE = 0.25;

  /** An instance, with a position inside its range of routing keys. */
  private record Instance(ServiceConfig service, int index, double position) {}

  /** {@code shareCount} is the number of times that a service host is listed. */
  private static final class Host {
    final String name;
    final Set<String> services = new HashSet<>();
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
  private final Map<Instance, Host> assignments = new HashMap<>();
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
    List<Instance> instances = sortByKeyRange(config);
    idleLoad =
        IDLE_LOAD_SHARE
            * Math.max(
                1,
                config.services().keySet().stream()
                    .mapToDouble(name -> serviceLoads.getOrDefault(name, 0.0))
                    .sum())
            / Math.max(1, instances.size());
    placeReplicas(
        config.store().shardCount(), storeHosts.stream().distinct().toList(), dataDirectory);
    serviceHosts.forEach(name -> getHost(name).shareCount++);
    List<Host> hosts = serviceHosts.stream().map(this::getHost).distinct().toList();
    placeHeavyInstances(instances, hosts, sumLoads(instances) / serviceHosts.size());
    placeInOrder(
        instances.stream().filter(instance -> !assignments.containsKey(instance)).toList(), hosts);
    for (Instance instance : instances) {
      ServiceConfig service = instance.service;
      String host = Objects.requireNonNull(assignments.get(instance)).name;
      processes.add(
          new InstanceConfig(
              service.name() + "-" + instance.index,
              service.name(),
              allocateAddress(host),
              allocateAddress(host),
              service.entry() ? allocateAddress(host) : null));
    }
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

  /** Gateways have no key range. A service's instances share a host only if all hosts have one. */
  private void placeHeavyInstances(
      List<Instance> instances, List<Host> hosts, double meanHostLoad) {
    instances.stream()
        .filter(
            instance ->
                instance.service.entry() || getLoad(instance) > HEAVY_LOAD_SHARE * meanHostLoad)
        .sorted(Comparator.comparingDouble(instance -> -getLoad(instance)))
        .forEach(
            instance ->
                assignInstance(
                    instance,
                    Collections.min(
                        hosts,
                        Comparator.comparing(
                                (Host host) ->
                                    instance.service.localInstanceCount() <= hosts.size()
                                        && host.services.contains(instance.service.name()))
                            .thenComparingDouble(Host::getRelativeLoad))));
  }

  /** Fills the hosts, one after another, up to the common level that holds all the instances. */
  private void placeInOrder(List<Instance> instances, List<Host> hosts) {
    double level = findFillLevel(hosts, sumLoads(instances));
    Iterator<Host> remainingHosts = hosts.iterator();
    Host host = hosts.getFirst();
    // The rounding error of one host carries over to the next.
    double capacity = 0;
    for (Instance instance : instances) {
      while (capacity < getLoad(instance) / 2 && remainingHosts.hasNext()) {
        host = remainingHosts.next();
        capacity += Math.max(0, level * host.shareCount - host.load);
      }
      assignInstance(instance, host);
      capacity -= getLoad(instance);
    }
  }

  /** Returns the load per share at which the hosts below it have room for {@code load}. */
  private static double findFillLevel(List<Host> hosts, double load) {
    double level = Double.POSITIVE_INFINITY;
    double totalLoad = load;
    int shareCount = 0;
    for (Host host :
        hosts.stream().sorted(Comparator.comparingDouble(Host::getRelativeLoad)).toList()) {
      totalLoad += host.load;
      shareCount += host.shareCount;
      level = Math.min(level, totalLoad / shareCount);
    }
    return level;
  }

  private void assignInstance(Instance instance, Host host) {
    assignments.put(instance, host);
    host.load += getLoad(instance);
    host.services.add(instance.service.name());
  }

  private double getLoad(Instance instance) {
    return getLoad(instance.service.name(), instance.service.localInstanceCount());
  }

  private double getLoad(String service, int processCount) {
    return idleLoad + serviceLoads.getOrDefault(service, 0.0) / processCount;
  }

  private double sumLoads(List<Instance> instances) {
    return instances.stream().mapToDouble(this::getLoad).sum();
  }

  private Host getHost(String name) {
    return hostsByName.computeIfAbsent(name, Host::new);
  }

  /** Instances with overlapping ranges call each other, so they should share a host. */
  private static List<Instance> sortByKeyRange(ClusterConfig config) {
    List<ServiceConfig> services =
        config.services().values().stream()
            .sorted(Comparator.comparing(ServiceConfig::name))
            .toList();
    List<Instance> instances = new ArrayList<>();
    for (int rank = 0; rank < services.size(); rank++) {
      ServiceConfig service = services.get(rank);
      // The offset keeps services of equal size from concentrating on the same hosts.
      double offset = (rank + 0.5) / services.size();
      for (int index = 0; index < service.localInstanceCount(); index++) {
        instances.add(
            new Instance(service, index, (index + offset) / service.localInstanceCount()));
      }
    }
    instances.sort(Comparator.comparingDouble(Instance::position));
    return instances;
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
