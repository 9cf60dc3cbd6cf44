package dev.pulsecache.simulator;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.simulator.environment.Network;
import dev.pulsecache.simulator.environment.Scheduler;
import dev.pulsecache.simulator.environment.SeededRandom;
import dev.pulsecache.simulator.environment.SimulatedClock;
import dev.pulsecache.simulator.environment.SimulatedProcess;
import dev.pulsecache.simulator.model.CallGraph;
import dev.pulsecache.simulator.model.CallNode;
import dev.pulsecache.simulator.model.ServiceCall;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The service instances and store shards of one simulation, and the environment they share. */
final class Cluster {
  private static final long MAX_CLOCK_ORIGIN_NS = 1L << 56;

  final Scenario scenario;
  final Scheduler scheduler;
  final SeededRandom random;
  final CallGraph graph;
  final Coverage coverage = new Coverage();
  final FreshnessInvariant freshness;
  final Network network;
  final SimulatedWitnesses witnesses = new SimulatedWitnesses(this);
  final List<SimulatedShard> shards = new ArrayList<>();

  /** The latest run of each instance, by service index and instance index. */
  final List<List<ServiceInstance>> services = new ArrayList<>();

  /** Delays follow a change at once; a process keeps the settings with which it started. */
  Profile profile;

  private int processCount;

  Cluster(
      Scenario scenario,
      Scheduler scheduler,
      SeededRandom random,
      CallGraph graph,
      Profile profile) {
    this.scenario = scenario;
    this.scheduler = scheduler;
    this.random = random;
    this.graph = graph;
    this.profile = profile;
    this.freshness = new FreshnessInvariant(scheduler, graph, coverage);
    this.network = new Network(scheduler, random, this::nextNetworkDelayNs);
    for (int shardIndex = 0; shardIndex < graph.getShardCount(); shardIndex++) {
      shards.add(new SimulatedShard(this, shardIndex));
    }
    for (int serviceIndex = 0; serviceIndex < graph.getServiceCount(); serviceIndex++) {
      List<ServiceInstance> instances = new ArrayList<>();
      for (int count = random.nextInt(profile.maxInstanceCount()); count >= 0; count--) {
        instances.add(new ServiceInstance(this, serviceIndex));
      }
      services.add(instances);
    }
  }

  private long nextNetworkDelayNs() {
    return nextDelayNs(profile.maxNetworkDelayNs());
  }

  /** Returns a delay up to {@code maxNs}, skewed towards zero. */
  long nextDelayNs(long maxNs) {
    double share = random.nextDouble();
    return (long) ((double) maxNs * share * share * share);
  }

  SimulatedProcess createProcess(String role) {
    var clock =
        new SimulatedClock(
            scheduler,
            random.nextLong(-MAX_CLOCK_ORIGIN_NS, MAX_CLOCK_ORIGIN_NS),
            random.nextBoolean() ? 1 : 1 - profile.maxClockDrift());
    return new SimulatedProcess(role + "/" + processCount++, scheduler, random, clock);
  }

  /** Returns the zone of the latest process. Graphs with an even service count have no zones. */
  @Nullable String selectZone() {
    return graph.getServiceCount() % 2 == 0 ? null : "zone-" + processCount % 3;
  }

  /** Replaces {@code instance}, which has been killed, with a new process. */
  void restartInstance(ServiceInstance instance) {
    List<ServiceInstance> instances = services.get(instance.serviceIndex);
    instances.set(instances.indexOf(instance), new ServiceInstance(this, instance.serviceIndex));
  }

  /** Kills {@code process}. Its peers learn of it within {@code maxDetectionDelayNs}. */
  void killProcess(SimulatedProcess process, long maxDetectionDelayNs) {
    process.kill();
    network.resetConnections(
        (client, server) -> client.equals(process) || server.equals(process), maxDetectionDelayNs);
  }

  /**
   * Returns the call of {@code key}, or a read of any row of the shard whose leader it looks for.
   */
  CallNode findResentCall(CallKey key) {
    return graph.getRows().stream()
        .filter(row -> shards.get(row.getShardIndex()).leaderRead.equals(key))
        .<CallNode>map(row -> row)
        .findFirst()
        .orElseGet(() -> graph.getCall(key));
  }

  ServiceInstance getPreferredInstance(ServiceCall call) {
    List<ServiceInstance> instances = services.get(call.serviceIndex());
    return instances.get(call.index() % instances.size());
  }

  List<ServiceInstance> getInstances() {
    return services.stream().flatMap(List::stream).toList();
  }

  List<SimulatedProcess> getProcesses() {
    List<SimulatedProcess> processes = new ArrayList<>();
    getInstances().forEach(instance -> processes.add(instance.process));
    shards.forEach(shard -> shard.replicas.forEach(replica -> processes.add(replica.process)));
    return processes;
  }

  /** Returns a random instance or store leader as the target of a fault. */
  SimulatedProcess selectProcess() {
    SimulatedProcess process =
        random.nextBoolean(0.25)
            ? random.nextElement(shards).getLeader().process
            : random.nextElement(getInstances()).process;
    scheduler.writeTrace(() -> "the fault affects " + process);
    return process;
  }

  /** Returns random traffic as the target of a fault. */
  Network.Route selectRoute() {
    if (random.nextBoolean(0.3)) {
      List<SimulatedProcess> receivers =
          getProcesses().stream().filter(_ -> random.nextBoolean(0.7)).toList();
      scheduler.writeTrace(() -> "the fault affects " + receivers);
      return (_, receiver) -> receivers.contains(receiver);
    }
    SimulatedProcess target = selectProcess();
    return switch (random.nextInt(4)) {
      case 0 -> (sender, _) -> sender.equals(target);
      case 1 -> (_, receiver) -> receiver.equals(target);
      case 2 -> (sender, receiver) -> sender.equals(target) || receiver.equals(target);
      default -> {
        SimulatedProcess peer = selectProcess();
        yield (sender, receiver) -> sender.equals(target) && receiver.equals(peer);
      }
    };
  }
}
