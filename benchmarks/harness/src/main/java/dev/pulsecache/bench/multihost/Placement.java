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
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Assigns processes to hosts. Each service is spread evenly, the hosts' process counts differ by at
 * most one, and the replicas of a shard are on different hosts. Used once.
 */
public final class Placement {
  /** An instance, with a position inside its range of routing keys. */
  private record Instance(ServiceConfig service, int index, double position) {}

  private final int firstPort;
  private final Map<String, Integer> portCounts = new HashMap<>();
  private final List<ProcessConfig> processes = new ArrayList<>();

  public Placement(int firstPort) {
    this.firstPort = firstPort;
  }

  /** Resolves the counts of {@code config}. A service host that is listed twice gets two shares. */
  public List<ProcessConfig> placeProcesses(
      ClusterConfig config,
      List<String> serviceHosts,
      List<String> storeHosts,
      Path dataDirectory) {
    placeReplicas(
        config.store().shardCount(), storeHosts.stream().distinct().toList(), dataDirectory);
    List<Instance> instances = sortByKeyRange(config);
    int replicaCount = processes.size();
    int[] hostIndexes =
        IntStream.range(0, instances.size())
            .map(rank -> (replicaCount + rank) % serviceHosts.size())
            .sorted()
            .toArray();
    for (int rank = 0; rank < hostIndexes.length; rank++) {
      ServiceConfig service = instances.get(rank).service;
      String host = serviceHosts.get(hostIndexes[rank]);
      processes.add(
          new InstanceConfig(
              service.name() + "-" + instances.get(rank).index,
              service.name(),
              allocateAddress(host),
              allocateAddress(host),
              service.entry() ? allocateAddress(host) : null));
    }
    return processes;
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
    return new Address(host, firstPort + portCounts.merge(host, 1, Integer::sum) - 1);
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
