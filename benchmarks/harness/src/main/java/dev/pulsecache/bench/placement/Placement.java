package dev.pulsecache.bench.placement;

import static java.util.Objects.requireNonNull;
import static java.util.function.Predicate.not;

import dev.pulsecache.bench.placement.HostAssignment.Host;
import dev.pulsecache.bench.placement.HostAssignment.Member;
import dev.pulsecache.bench.placement.HostAssignment.Neighbor;
import dev.pulsecache.config.Address;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.InstanceConfig;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.config.ProcessConfig;
import dev.pulsecache.config.ReplicaConfig;
import dev.pulsecache.config.ServiceConfig;
import dev.pulsecache.config.ShardConfig;
import dev.pulsecache.config.Zones;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Assigns processes to hosts so that their expected loads are low and about equal. The replicas of
 * a shard go to different hosts, and {@link HostAssignment} arranges the instances around them.
 * With zones, instance i of a service and replica i of a shard stay on the hosts of zone i mod N.
 * Used once. See journal/placement.md.
 */
public final class Placement {
  /**
   * The cost of a process without traffic, relative to the mean load of one. It limits their count.
   */
  private static final double IDLE_LOAD_SHARE = 0.25;

  /** A link with less of either end's load does not attract that end. This bounds the time. */
  private static final double MIN_LINK_LOAD_SHARE = 0.01;

  private static final double MIN_DEDICATED_LOAD_SHARE = 0.8;
  private static final int HOSTS_PER_DEDICATED_HOST = 4;

  private static final int MIN_SHARED_HOSTS_PER_ZONE = ShardConfig.MIN_REPLICA_COUNT;

  private final int firstPort;
  private final LoadEstimate estimate;
  private final Map<String, String> zonesByHost;
  private final Map<String, Host> hostsByName = new HashMap<>();
  private final Map<String, Integer> portCountsByHost = new HashMap<>();
  private final Map<ProcessId, Member> members = new LinkedHashMap<>();
  private final List<ProcessConfig> processes = new ArrayList<>();

  /** {@code zonesByHost} has every host, or none if the cluster has no zones. */
  public Placement(int firstPort, LoadEstimate estimate, Map<String, String> zonesByHost) {
    this.zonesByHost = zonesByHost;
    this.firstPort = firstPort;
    this.estimate = estimate;
  }

  /** Resolves the counts of {@code config}. A service host that is listed twice gets two shares. */
  public List<ProcessConfig> placeProcesses(
      ClusterConfig config,
      List<String> serviceHosts,
      List<String> storeHosts,
      Path dataDirectory) {
    for (String zone : config.zones().names()) {
      if (serviceHosts.stream().map(zonesByHost::get).noneMatch(zone::equals)) {
        throw new InvalidInputException(
            "expected a service host in the zone " + zone + ", found " + serviceHosts);
      }
    }
    serviceHosts.forEach(name -> getHost(name).shareCount++);
    createMembers(config, hostsByName.size());
    List<Member> instances =
        members.values().stream().filter(member -> member.id.isInstance()).toList();
    Set<String> dedicatedHosts =
        dedicateHosts(instances, serviceHosts, config.store().shardCount());
    boolean areHostsShared = storeHosts.equals(serviceHosts);
    placeReplicas(
        config,
        storeHosts.stream()
            .filter(host -> !areHostsShared || !dedicatedHosts.contains(host))
            .distinct()
            .toList(),
        dataDirectory);
    placeInstances(
        instances.stream().filter(member -> member.host == null).toList(),
        serviceHosts.stream().filter(not(dedicatedHosts::contains)).toList(),
        config.zones());
    for (Member instance : instances) {
      String host = requireNonNull(instance.host).name;
      ServiceConfig service = requireNonNull(config.services().get(instance.id.role()));
      processes.add(
          new InstanceConfig(
              instance.id.toString(),
              service.name(),
              allocateAddress(host),
              allocateAddress(host),
              service.entry() ? allocateAddress(host) : null,
              instance.zone));
    }
    return processes;
  }

  /** Returns the highest expected load of a host, divided by the mean. */
  public double getLoadImbalance() {
    DoubleSummaryStatistics loads =
        hostsByName.values().stream()
            .filter(host -> !host.members.isEmpty())
            .mapToDouble(Host::getRelativeLoad)
            .summaryStatistics();
    return loads.getMax() / loads.getAverage();
  }

  /** Gives a host of its own to each instance that nearly fills one. Returns those hosts. */
  private Set<String> dedicateHosts(
      List<Member> instances, List<String> serviceHosts, int shardCount) {
    double meanHostLoad =
        members.values().stream().mapToDouble(member -> member.load).sum() / serviceHosts.size();
    List<String> candidates = serviceHosts.reversed().stream().distinct().toList();
    int maxCount =
        Math.min(candidates.size() / HOSTS_PER_DEDICATED_HOST, candidates.size() - shardCount);
    Set<String> dedicatedHosts = new HashSet<>();
    for (Member instance : instances) {
      if (instance.isMovable()
          && instance.load > MIN_DEDICATED_LOAD_SHARE * meanHostLoad
          && dedicatedHosts.size() < maxCount) {
        List<Host> freeHosts =
            listHostsInZone(
                candidates.stream().filter(not(dedicatedHosts::contains)).toList(), instance);
        if (freeHosts.size() > MIN_SHARED_HOSTS_PER_ZONE) {
          freeHosts.getFirst().addMember(instance);
          dedicatedHosts.add(freeHosts.getFirst().name);
        }
      }
    }
    return dedicatedHosts;
  }

  private void placeInstances(List<Member> instances, List<String> hostNames, Zones zones) {
    List<Host> hosts = hostNames.stream().map(this::getHost).distinct().toList();
    List<Member> movableInstances = new ArrayList<>();
    Map<@Nullable String, AtomicInteger> countsByZone = new HashMap<>();
    for (Member instance : instances) {
      if (instance.isMovable()) {
        List<Host> zoneHosts = hosts.stream().filter(host -> host.isInZoneOf(instance)).toList();
        zoneHosts
            .get(
                countsByZone
                        .computeIfAbsent(instance.zone, _ -> new AtomicInteger())
                        .getAndIncrement()
                    % zoneHosts.size())
            .addMember(instance);
        movableInstances.add(instance);
      } else {
        // The last hosts have the fewest replicas.
        List<Host> zoneHosts = listHostsInZone(hostNames.reversed(), instance);
        zoneHosts
            .get(instance.id.index() / Math.max(1, zones.getCount()) % zoneHosts.size())
            .addMember(instance);
      }
    }
    new HostAssignment(hosts, movableInstances).minimizeCost();
  }

  private List<Host> listHostsInZone(List<String> hostNames, Member member) {
    return hostNames.stream().map(this::getHost).filter(host -> host.isInZoneOf(member)).toList();
  }

  private void createMembers(ClusterConfig config, int hostCount) {
    for (ServiceConfig service : config.services().values()) {
      // The instances of a small service get a host each, so that no host's failure stops it.
      // Gateways stay evenly spread, so that a load balancer can relieve any host.
      int maxCountPerHost =
          service.entry()
              ? 0
              : Math.ceilDiv(service.localInstanceCount(), Math.ceilDiv(hostCount, 2));
      for (int index = 0; index < service.localInstanceCount(); index++) {
        addMember(
            new ProcessId(service.name(), index),
            config.zones().selectZone(index),
            maxCountPerHost);
      }
    }
    int replicaCount = config.store().replicaCount();
    for (int shard = 0; shard < config.store().shardCount(); shard++) {
      for (int index = 0; index < replicaCount; index++) {
        addMember(
            ProcessId.ofReplica(shard, index),
            config
                .zones()
                .selectZone(config.zones().selectReplicaIndex(shard, index, replicaCount)),
            0);
      }
    }
    addMember(ProcessId.CLIENT, null, 0);
    estimate.linkLoads.forEach(
        (link, load) -> {
          getMember(link.caller()).load += load;
          getMember(link.callee()).load += load;
        });
    estimate.linkLoads.forEach(
        (link, load) -> {
          Member caller = getMember(link.caller());
          Member callee = getMember(link.callee());
          if (load > MIN_LINK_LOAD_SHARE * Math.min(caller.load, callee.load)) {
            caller.neighbors.add(new Neighbor(callee, load));
            callee.neighbors.add(new Neighbor(caller, load));
          }
        });
    members.remove(ProcessId.CLIENT);
    double meanLoad =
        members.values().stream().mapToDouble(member -> member.load).average().orElse(0);
    members
        .values()
        .forEach(member -> member.load += meanLoad == 0 ? 1 : IDLE_LOAD_SHARE * meanLoad);
  }

  private void addMember(ProcessId id, @Nullable String zone, int maxCountPerHost) {
    members.put(id, new Member(id, zone, maxCountPerHost, estimate.getProcessLoad(id)));
  }

  private Member getMember(ProcessId id) {
    return requireNonNull(members.get(id));
  }

  private Host getHost(String name) {
    return hostsByName.computeIfAbsent(name, _ -> new Host(name, zonesByHost.get(name)));
  }

  public Address allocateAddress(String host) {
    return new Address(host, firstPort + portCountsByHost.merge(host, 1, Integer::sum) - 1);
  }

  private void placeReplicas(ClusterConfig config, List<String> hosts, Path dataDirectory) {
    int replicaCount = config.store().replicaCount();
    int minHostCount = config.zones().isEmpty() ? replicaCount : ShardConfig.MIN_REPLICA_COUNT;
    if (hosts.size() < minHostCount) {
      throw new InvalidInputException(
          "expected at least " + minHostCount + " distinct store hosts, found " + hosts);
    }
    for (int shard = 0; shard < config.store().shardCount(); shard++) {
      List<String> freeHosts = new ArrayList<>(hosts);
      for (int position = 0; position < replicaCount; position++) {
        String id =
            "store-"
                + shard
                + "-"
                + config.zones().selectReplicaIndex(shard, position, replicaCount);
        Member replica = getMember(ProcessId.ofReplica(shard, position));
        // A shard that survives the loss of a zone also survives that of the zone's only host.
        boolean mayShareHost =
            config.zones().getCount() >= ShardConfig.MIN_REPLICA_COUNT
                && listHostsInZone(freeHosts, replica).isEmpty();
        String host =
            replica.zone == null
                ? selectHostInTurn(hosts, shard, position, replicaCount)
                : selectHostInZone(mayShareHost ? hosts : freeHosts, replica, id);
        freeHosts.remove(host);
        // One follower takes over from a failed leader, so they share the reserve for it.
        replica.load +=
            (getMember(ProcessId.ofReplica(shard, 0)).load - replica.load) / (replicaCount - 1);
        getHost(host).addMember(replica);
        processes.add(
            new ReplicaConfig(
                id,
                shard,
                allocateAddress(host),
                allocateAddress(host),
                allocateAddress(host),
                dataDirectory.resolve(id),
                replica.zone));
      }
    }
  }

  private static String selectHostInTurn(
      List<String> hosts, int shard, int position, int replicaCount) {
    // The first replica is the preferred leader. Without the rotation, a host count that is a
    // multiple of the replica count would put every leader on the same third of the hosts.
    int offset = shard * replicaCount;
    int rotation = hosts.size() % replicaCount == 0 ? offset / hosts.size() : 0;
    return hosts.get((offset + (position + rotation) % replicaCount) % hosts.size());
  }

  private String selectHostInZone(List<String> freeHosts, Member replica, String id) {
    return listHostsInZone(freeHosts, replica).stream()
        .min(Comparator.comparingDouble(host -> host.load))
        .orElseThrow(
            () ->
                new InvalidInputException(
                    "expected a store host in the zone %s for %s that has no other replica of its shard"
                        .formatted(replica.zone, id)))
        .name;
  }
}
