package dev.pulsecache.testkit;

import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.config.InstanceConfig;
import dev.pulsecache.config.ProcessConfig;
import dev.pulsecache.config.ReplicaConfig;
import dev.pulsecache.config.ShardConfig;
import dev.pulsecache.determinism.RegionalDefaults;
import dev.pulsecache.determinism.Violation;
import dev.pulsecache.inmemory.CostModel;
import dev.pulsecache.inmemory.InMemoryLogFactory;
import dev.pulsecache.inmemory.InMemoryProcess;
import dev.pulsecache.inmemory.InMemorySimulation;
import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Clock;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.manager.Outcome;
import dev.pulsecache.runtime.ApplicationRegistry;
import dev.pulsecache.runtime.InitialValueFunction;
import dev.pulsecache.runtime.NodeOptions;
import dev.pulsecache.runtime.ServiceNode;
import dev.pulsecache.runtime.handler.CheckedHandler;
import dev.pulsecache.runtime.handler.EndpointBinding;
import dev.pulsecache.runtime.handler.HostedEndpoint;
import dev.pulsecache.store.StoreNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One instance of each service and one store shard, on simulated loops that the calling thread
 * runs.
 *
 * <p>Handlers run on real threads and may block, so during a call simulated time advances in small
 * steps, about ten times slower than real time. It stands still between calls, so no lease expires
 * however slow the test or its machine is. Not thread-safe.
 */
final class InMemoryCluster implements AutoCloseable {
  private static final CostModel COSTS = CostModel.ofLatencyNs(1_000);
  private static final Duration STEP = Duration.ofNanos(5_000);
  private static final Duration START_DURATION = Duration.ofSeconds(5);

  /** Two lease intervals. */
  private static final Duration RENEWAL_DURATION = Duration.ofSeconds(1);

  private static final int MAX_WARM_UP_ROUND_COUNT = 8;

  /** Long enough for the frames that follow a response, such as acknowledgements, to arrive. */
  private static final Duration QUIESCENCE_DURATION = Duration.ofNanos(100_000);

  private final InMemorySimulation simulation = new InMemorySimulation(0, COSTS, 1);
  private final Map<String, ServiceNode> nodesByService = new LinkedHashMap<>();
  private final List<StoreNode> replicas = new ArrayList<>();
  private final LongSupplier wallClockMs;
  private final Duration timeout;
  private final Collection<EndpointBinding<?, ?>> bindings;
  private final Collection<InitialValueFunction> initialValueFunctions;
  private final AtomicBoolean hasPendingClear = new AtomicBoolean();
  private final Runnable listenerRemoval;
  private int nextPort = 1;

  /** The store takes its functions from {@code registry}. */
  InMemoryCluster(
      ApplicationRegistry registry,
      Collection<EndpointBinding<?, ?>> bindings,
      LongSupplier wallClockMs,
      Duration timeout) {
    this.wallClockMs = wallClockMs;
    this.timeout = timeout;
    this.bindings = bindings;
    this.initialValueFunctions = registry.getInitialValueFunctions();
    ClusterConfig config = createConfig(bindings);
    var logFactory = new InMemoryLogFactory();
    try {
      for (ProcessConfig processConfig : config.getProcesses()) {
        InMemoryProcess process = simulation.createProcess(processConfig.id());
        NodeOptions options = process.createNodeOptions().withClock(createClock(process));
        switch (processConfig) {
          case ReplicaConfig replica ->
              replicas.add(
                  StoreNode.start(
                      process.getLoop(), config, replica, registry, options, logFactory));
          case InstanceConfig instance -> {
            var node = ServiceNode.startClient(process.getLoop(), config, instance.id(), options);
            nodesByService.put(instance.service(), node);
            bindings.stream()
                .filter(binding -> binding.endpoint().getService().equals(instance.service()))
                .forEach(node::addEndpoint);
            node.addEndpoint(
                LinkWarmUp.createBinding(instance.service(), config.services().keySet()));
            node.listen(instance.linkAddress());
          }
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    simulation.runFor(START_DURATION);
    leaseAllLinks();
    listenerRemoval = RegionalDefaults.addListener(this::requestClear);
  }

  /** Thread-safe. It cannot wait, because the loops run only inside this cluster's methods. */
  private void requestClear() {
    nodesByService
        .values()
        .forEach(
            node -> {
              var _ = node.clearCache(_ -> true);
            });
    hasPendingClear.set(true);
  }

  private void finishPendingClear() {
    if (hasPendingClear.getAndSet(false)) {
      simulation.runFor(RENEWAL_DURATION);
    }
  }

  private void leaseAllLinks() {
    for (int height = 1; height <= Frame.MAX_HEIGHT; height++) {
      leaseHeight(height);
    }
    simulation.runFor(RENEWAL_DURATION);
  }

  /** The results of all lower heights are saved, so each call runs one handler. */
  private void leaseHeight(int height) {
    List<CallKey> unsavedCalls = new ArrayList<>();
    nodesByService.keySet().forEach(name -> unsavedCalls.add(LinkWarmUp.createCall(name, height)));
    for (int round = 0; ; round++) {
      unsavedCalls.removeIf(call -> !(invoke(call) instanceof Outcome.Unsaved));
      if (unsavedCalls.isEmpty()) {
        return;
      }
      if (round == MAX_WARM_UP_ROUND_COUNT) {
        throw new AssertionError("the runtime does not save " + unsavedCalls);
      }
      simulation.runFor(RENEWAL_DURATION);
    }
  }

  /** Returns a line for each member outside the allowlist that cached code has used. */
  String describeViolations() {
    var lines = new StringBuilder();
    for (EndpointBinding<?, ?> binding : bindings) {
      if (binding.handler() instanceof CheckedHandler<?, ?, ?> handler) {
        for (Violation violation : handler.code().listViolations()) {
          lines.append("\n  %s: %s".formatted(binding.endpoint().getName(), violation.message()));
        }
      }
    }
    for (InitialValueFunction function : initialValueFunctions) {
      for (Violation violation : function.listViolations()) {
        lines.append("\n  the function %s: %s".formatted(function.getName(), violation.message()));
      }
    }
    return lines.toString();
  }

  @Nullable Outcome findHit(CallKey key) {
    finishPendingClear();
    return getNode(key).findHit(getEndpoint(key), key);
  }

  /** Runs a write, or a read that is not cached. */
  Outcome invoke(CallKey key) {
    finishPendingClear();
    var outcome = new CompletableFuture<Outcome>();
    getNode(key).invoke(getEndpoint(key), key, timeout.toNanos(), null, outcome::complete);
    long startNs = System.nanoTime();
    while (!simulation.runUntil(outcome::isDone, STEP)) {
      if (System.nanoTime() - startNs > timeout.toNanos()) {
        throw new AssertionError(key.getEndpoint() + " did not return within " + timeout);
      }
      LockSupport.parkNanos(STEP.toNanos());
    }
    simulation.runFor(QUIESCENCE_DURATION);
    if (simulation.getFirstFailure() != null) {
      throw new AssertionError("the runtime failed", simulation.getFirstFailure());
    }
    return outcome.join();
  }

  HostedEndpoint getEndpoint(String name) {
    ServiceNode node = nodesByService.get(name.substring(0, name.indexOf('.')));
    HostedEndpoint endpoint = node == null ? null : node.findEndpoint(name);
    if (endpoint == null) {
      throw new IllegalArgumentException("endpoint " + name + " is not registered");
    }
    return endpoint;
  }

  private HostedEndpoint getEndpoint(CallKey key) {
    return getEndpoint(key.getEndpoint());
  }

  private ServiceNode getNode(CallKey key) {
    return Objects.requireNonNull(nodesByService.get(getEndpoint(key).getEndpoint().getService()));
  }

  @Override
  public void close() {
    listenerRemoval.run();
    nodesByService.values().forEach(ServiceNode::close);
    replicas.forEach(StoreNode::close);
    simulation.close();
  }

  private Clock createClock(InMemoryProcess process) {
    return new Clock() {
      @Override
      public long getMonotonicNs() {
        return process.getMonotonicNs();
      }

      @Override
      public long getEpochMs() {
        return wallClockMs.getAsLong();
      }
    };
  }

  /** The addresses and directories only name the processes; none is opened. */
  private ClusterConfig createConfig(Collection<EndpointBinding<?, ?>> bindings) {
    Map<String, Object> services = new LinkedHashMap<>();
    for (EndpointBinding<?, ?> binding : bindings) {
      services.computeIfAbsent(
          binding.endpoint().getService(),
          name -> Map.of("instances", List.of(describeProcess(name + "-0"))));
    }
    List<?> members =
        IntStream.range(0, ShardConfig.MIN_REPLICA_COUNT).mapToObj(this::describeReplica).toList();
    return ClusterFile.of(
            Map.of(
                "services",
                services,
                "store",
                Map.of("shards", List.of(Map.of("replicas", members))),
                "audit_sample_rate",
                0))
        .getConfig();
  }

  private Map<String, String> describeReplica(int index) {
    Map<String, String> fields = describeProcess("store-0-" + index);
    fields.put("raft", allocateAddress());
    fields.put("data_directory", "/unused/" + index);
    return fields;
  }

  private Map<String, String> describeProcess(String id) {
    return new LinkedHashMap<>(
        Map.of("id", id, "link", allocateAddress(), "admin", allocateAddress()));
  }

  private String allocateAddress() {
    return "127.0.0.1:" + nextPort++;
  }
}
