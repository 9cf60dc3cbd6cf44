package dev.pulsecache.scale;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.bench.load.GatewayStatus;
import dev.pulsecache.bench.placement.LoadEstimate;
import dev.pulsecache.bench.placement.Placement;
import dev.pulsecache.bench.service.WorkloadApplication;
import dev.pulsecache.bench.service.WorkloadCodec;
import dev.pulsecache.bench.service.WorkloadSchema;
import dev.pulsecache.config.Address;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.config.InstanceConfig;
import dev.pulsecache.config.ProcessConfig;
import dev.pulsecache.config.ReplicaConfig;
import dev.pulsecache.config.Zones;
import dev.pulsecache.inmemory.HostCapacity;
import dev.pulsecache.inmemory.InMemoryLogFactory;
import dev.pulsecache.inmemory.InMemoryProcess;
import dev.pulsecache.inmemory.InMemorySimulation;
import dev.pulsecache.inmemory.SimulatedHost;
import dev.pulsecache.inmemory.SimulatedZone;
import dev.pulsecache.protocol.manager.Manager;
import dev.pulsecache.runtime.ApplicationRegistry;
import dev.pulsecache.runtime.ExitWitness;
import dev.pulsecache.runtime.ServiceNode;
import dev.pulsecache.store.StoreNode;
import dev.pulsecache.workload.Workload;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The nodes of a workload's cluster. Driver only, unless a method says otherwise. */
final class SimulatedCluster {
  private static final int FIRST_PORT = 7000;
  private static final int FIRST_ADDED_PORT = 50_000;
  private static final long PROBE_INTERVAL_NS = 250_000_000;
  private static final long STORE_REQUEST_CPU_NS = 20_000;
  private static final long UNCOMPILED_WORK_NS = 300_000_000;

  final InMemorySimulation simulation;
  final Workload workload;
  final WorkloadCodec codec;
  final WorkloadSchema schema;

  /** The size of each endpoint's responses before {@link ScaledWorkload} reduced it, by name. */
  final Map<String, Long> responseBytesByEndpoint = new HashMap<>();

  /** Includes {@link Node#STORE}. */
  final List<String> serviceNames;

  /** Every life of every node, by the index of its process. */
  private final Int2ObjectMap<Node> nodesByProcessIndex = new Int2ObjectLinkedOpenHashMap<>();

  private final Map<String, Node> nodesById = new LinkedHashMap<>();
  private final Map<Address, Node> nodesByAddress = new HashMap<>();
  private final Map<String, List<HostExitRegistry>> exitRecordsByHost = new HashMap<>();
  private final Map<Node, HostExitRegistry> exitRecordsByNode = new HashMap<>();
  private final InMemoryLogFactory logFactory = new InMemoryLogFactory();
  private final Map<String, SimulatedHost> hostsByName = new LinkedHashMap<>();
  private final Map<String, SimulatedHost> hostsByDescription = new TreeMap<>();
  private final Map<String, SimulatedZone> zonesByName = new HashMap<>();
  private ClusterFile file;
  private int stoppedCount;
  private List<GatewayStatus> gatewayStatuses = List.of();
  private int gatewayVersion;
  private int nextAddedPort = FIRST_ADDED_PORT;

  /**
   * Places the processes that {@code counts} asks for on hosts of {@code capacities}, by their
   * {@code loads}, and starts them. Host i is in zone i mod N.
   */
  SimulatedCluster(
      InMemorySimulation simulation,
      Workload workload,
      WorkloadCodec codec,
      ClusterFile counts,
      LoadEstimate loads,
      List<HostCapacity> capacities,
      Duration zoneRoundTrip) {
    this.simulation = simulation;
    this.workload = workload;
    this.codec = codec;
    this.schema = new WorkloadSchema(workload, codec);
    workload
        .endpoints()
        .forEach(
            endpoint ->
                responseBytesByEndpoint.put(
                    schema.getEndpoint(endpoint).getName(),
                    (long) endpoint.responseBytes() * ScaledWorkload.getSizeDivisor(codec)));
    this.serviceNames =
        Stream.concat(
                Stream.of(Node.STORE), workload.services().stream().map(Workload.Service::name))
            .toList();
    Zones zones = counts.getConfig().zones();
    zones
        .names()
        .forEach(
            name ->
                zonesByName.put(name, new SimulatedZone(simulation, zoneRoundTrip.toNanos() / 2)));
    Map<String, String> zonesByHost = new HashMap<>();
    for (int index = 0; index < capacities.size(); index++) {
      String name = "127.1." + index / 256 + "." + index % 256;
      SimulatedHost host = simulation.createHost(capacities.get(index));
      hostsByName.put(name, host);
      String zone = zones.selectZone(index);
      if (zone != null) {
        zonesByHost.put(name, zone);
        host.setZone(getZone(zone));
      }
    }
    List<String> hosts = List.copyOf(hostsByName.keySet());
    file =
        counts.withProcesses(
            new Placement(FIRST_PORT, loads, zonesByHost)
                .placeProcesses(counts.getConfig(), hosts, hosts, Path.of("/unused")));
    getConfig().getProcesses().forEach(this::startNode);
    getNodes().stream()
        .collect(
            Collectors.groupingBy(
                node -> node.process.getHost(),
                Collectors.mapping(node -> node.config.id(), Collectors.joining(" "))))
        .forEach(
            (host, ids) ->
                hostsByDescription.put(
                    "speed %.2f, steal %.2f: %s"
                        .formatted(
                            host.getCapacity().speed(), host.getCapacity().stealRatio(), ids),
                    host));
    simulation.repeatAction(this::probeGateways, PROBE_INTERVAL_NS);
  }

  ClusterConfig getConfig() {
    return file.getConfig();
  }

  /** Returns the hosts that have processes, by their speed and the ids of their first processes. */
  Map<String, SimulatedHost> getHostsByDescription() {
    return hostsByDescription;
  }

  SimulatedZone getZone(String name) {
    return requireNonNull(zonesByName.get(name), name);
  }

  long countElections() {
    return logFactory.countElections();
  }

  /** Returns every node that has ever run. */
  Collection<Node> getNodes() {
    return nodesByProcessIndex.values();
  }

  Node getNode(String id) {
    return requireNonNull(nodesById.get(id), id);
  }

  Node getNode(InMemoryProcess process) {
    return requireNonNull(nodesByProcessIndex.get(process.getIndex()));
  }

  List<InstanceConfig> getInstances(String service) {
    return requireNonNull(getConfig().services().get(service), service).instances();
  }

  /** Returns the replica that leads {@code shardIndex}, or else its first one. */
  Node findLeader(int shardIndex) {
    List<Node> replicas =
        getConfig().store().shards().get(shardIndex).replicas().stream()
            .map(replica -> getNode(replica.id()))
            .toList();
    return replicas.stream()
        .filter(node -> node.process.isRunning() && requireNonNull(node.store).isLeader())
        .findFirst()
        .orElse(replicas.getFirst());
  }

  /** Returns the results of the load balancers' last probes. Any loop may call it. */
  List<GatewayStatus> getGatewayStatuses() {
    return gatewayStatuses;
  }

  /** Returns how often {@link #getGatewayStatuses} has changed. Any loop may call it. */
  int getGatewayVersion() {
    return gatewayVersion;
  }

  /** Any loop may call it. */
  Node getGateway(Address linkAddress) {
    return requireNonNull(nodesByAddress.get(linkAddress));
  }

  private void probeGateways() {
    List<GatewayStatus> statuses =
        getInstances(workload.getEntryService().name()).stream()
            .map(instance -> getNode(instance.id()))
            .map(
                node ->
                    new GatewayStatus(
                        node.config.linkAddress(),
                        node.config.zone(),
                        node.isHealthy
                            && node.process.isRunning()
                            && requireNonNull(node.service).isReady()))
            .toList();
    gatewayVersion += statuses.equals(gatewayStatuses) ? 0 : 1;
    gatewayStatuses = statuses;
  }

  void startNode(ProcessConfig config) {
    InMemoryProcess process =
        simulation.createProcess(
            config.id(), requireNonNull(hostsByName.get(config.linkAddress().host())));
    // Real processes do not tick at the same instant.
    process.consumeCpu(process.getRandom().nextLong(Manager.TICK_INTERVAL_NS));
    if (simulation.getTimeNs() > 0) {
      process.startUncompiledCode(UNCOMPILED_WORK_NS);
    }
    process.setRequestCpuNs(config instanceof ReplicaConfig ? STORE_REQUEST_CPU_NS : 0);
    var node = new Node(config, process, this);
    nodesByProcessIndex.put(process.getIndex(), node);
    nodesById.put(config.id(), node);
    nodesByAddress.put(config.linkAddress(), node);
    var registry =
        ApplicationRegistry.load(
            target -> WorkloadApplication.registerWorkload(target, workload, schema, node),
            Map.of());
    try {
      switch (config) {
        case InstanceConfig instance ->
            node.service =
                ServiceNode.start(
                    process.getLoop(),
                    getConfig(),
                    instance,
                    registry,
                    process.createNodeOptions());
        case ReplicaConfig replica ->
            node.store =
                StoreNode.start(
                    process.getLoop(),
                    getConfig(),
                    replica,
                    registry,
                    process.createNodeOptions(),
                    logFactory);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (config instanceof InstanceConfig instance) {
      var exitRecord =
          new HostExitRegistry(
              exitRecordsByHost.computeIfAbsent(
                  config.linkAddress().host(), _ -> new ArrayList<>()));
      exitRecordsByNode.put(node, exitRecord);
      ExitWitness.start(requireNonNull(node.service), instance, exitRecord);
    }
  }

  void stopNode(Node node) {
    node.process.stop();
    Optional.ofNullable(exitRecordsByNode.remove(node)).ifPresent(HostExitRegistry::recordExit);
    stoppedCount++;
    probeGateways(); // A stopped gateway refuses connections, so no request waits for a probe.
  }

  /** Returns the number of calls to {@link #stopNode}. Any loop may call it. */
  int getStoppedCount() {
    return stoppedCount;
  }

  /** Drains and stops {@code node}, as SIGTERM does, and then runs {@code onStopped}. */
  void stopGracefully(Node node, Runnable onStopped) {
    ServiceNode service = requireNonNull(node.service);
    // A gateway serves its clients' requests until the load balancer has noticed.
    boolean isGateway = node.getServiceName().equals(workload.getEntryService().name());
    stopWhenDrained(node, service.drain(), onStopped, isGateway ? 2 * PROBE_INTERVAL_NS : 0);
  }

  private void stopWhenDrained(
      Node node, CompletableFuture<?> drained, Runnable onStopped, long delayNs) {
    simulation.scheduleAction(
        () -> {
          if (drained.isDone() || node.process.isStopped()) {
            requireNonNull(node.service).close();
            stopNode(node);
            onStopped.run();
          } else {
            stopWhenDrained(node, drained, onStopped, Manager.TICK_INTERVAL_NS);
          }
        },
        delayNs);
  }

  /**
   * Adds instances to the end of the list of {@code service}, or removes and drains its last ones.
   */
  void resizeService(String service, int instanceCount) {
    List<InstanceConfig> instances = getInstances(service);
    List<InstanceConfig> removed =
        instances.subList(Math.min(instanceCount, instances.size()), instances.size());
    int zoneCount = Math.clamp(getConfig().zones().getCount(), 1, instances.size());
    List<InstanceConfig> added = new ArrayList<>();
    for (int index = instances.size(); index < instanceCount; index++) {
      InstanceConfig neighbor =
          instances.get(index % (instances.size() - instances.size() % zoneCount));
      String host = neighbor.linkAddress().host();
      added.add(
          new InstanceConfig(
              service + "-" + index,
              service,
              new Address(host, nextAddedPort++),
              new Address(host, nextAddedPort++),
              neighbor.httpAddress() == null ? null : new Address(host, nextAddedPort++),
              neighbor.zone()));
    }
    List<ProcessConfig> processes = new ArrayList<>(getConfig().getProcesses());
    processes.removeAll(removed);
    processes.addAll(added);
    file = file.withProcesses(processes);
    added.forEach(this::startNode);
    removed.forEach(instance -> stopGracefully(getNode(instance.id()), () -> {}));
    for (Node node : nodesById.values()) {
      if (node.service != null) {
        node.service.updateConfig(getConfig());
      }
    }
  }
}
