package dev.pulsecache.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pulsecache.api.Application;
import dev.pulsecache.api.Endpoint;
import dev.pulsecache.api.WriteContext;
import dev.pulsecache.api.WriteEndpoint;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.config.InstanceConfig;
import dev.pulsecache.config.PortAllocator;
import dev.pulsecache.config.ProcessConfig;
import dev.pulsecache.config.ReplicaConfig;
import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.manager.Outcome;
import dev.pulsecache.runtime.ApplicationRegistry;
import dev.pulsecache.runtime.NodeOptions;
import dev.pulsecache.runtime.ServiceNode;
import dev.pulsecache.runtime.call.Failures;
import dev.pulsecache.runtime.handler.EndpointBinding;
import dev.pulsecache.runtime.handler.HostedEndpoint;
import dev.pulsecache.store.client.ShardClient;
import dev.pulsecache.store.client.StoreClient;
import dev.pulsecache.store.reshard.Reshard;
import dev.pulsecache.store.state.ShardUsage;
import dev.pulsecache.transport.ChannelFactory;
import dev.pulsecache.transport.EpollLoop;
import dev.pulsecache.transport.IoLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;

/**
 * Store replicas and service instances in this JVM, each with its own event loop, on real sockets
 * and files. Ids are {@code store-SHARD-INDEX} and {@code SERVICE-INDEX}.
 */
public final class StoreCluster implements AutoCloseable {
  public static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final String host = "127.0.8." + ThreadLocalRandom.current().nextInt(1, 255);
  private final NetworkFaults network = new NetworkFaults();
  private final Map<String, IoLoop> loops = new ConcurrentHashMap<>();
  private final Map<String, StoreNode> replicas = new ConcurrentHashMap<>();
  private final Map<String, ServiceNode> instances = new ConcurrentHashMap<>();
  private final Map<Long, Consumer<WriteContext>> tasks = new ConcurrentHashMap<>();
  private final AtomicLong taskCount = new AtomicLong();
  private final ApplicationRegistry registry;
  private final Path directory;
  private final List<Object> shards = new ArrayList<>();
  private final Map<String, Object> fields;
  private volatile ClusterConfig config;

  /** Code that runs as a write handler. */
  public interface Task<T> {
    T run(WriteContext context) throws Exception;
  }

  /**
   * Starts every process and waits for each shard's leader.
   *
   * @param instanceCounts by service name
   * @param settings further top-level fields of the cluster file
   */
  public StoreCluster(
      Path directory,
      int shardCount,
      Map<String, Integer> instanceCounts,
      Map<String, ?> settings,
      Application application) {
    this(
        directory,
        shardCount,
        instanceCounts,
        settings,
        ApplicationRegistry.load(application, Map.of()));
  }

  /** With a checked {@code registry}, only handlers that stay within the allowlist are cached. */
  public StoreCluster(
      Path directory,
      int shardCount,
      Map<String, Integer> instanceCounts,
      Map<String, ?> settings,
      ApplicationRegistry registry) {
    this.registry = registry;
    Map<String, Object> services = new HashMap<>();
    instanceCounts.forEach(
        (name, count) -> services.put(name, Map.of("instances", describeProcesses(name, count))));
    this.directory = directory;
    fields = new HashMap<>(settings);
    fields.put("services", services);
    fields.put("store", Map.of("shards", listShards(shardCount)));
    config = ClusterFile.of(fields).getConfig();
    try {
      config.getProcesses().forEach(process -> startProcess(process.id()));
      waitUntil(() -> replicas.values().stream().allMatch(StoreNode::isReady));
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  public static void waitUntil(Callable<Boolean> condition) {
    createPoller().until(condition);
  }

  private static ConditionFactory createPoller() {
    return Awaitility.await().atMost(TIMEOUT).pollInterval(Duration.ofMillis(5));
  }

  ClusterConfig createConfigWith(String field, Object value) {
    Map<String, Object> changed = new HashMap<>(fields);
    changed.put(field, value);
    return ClusterFile.of(changed).getConfig();
  }

  ClusterConfig createConfigWithAddedShard() {
    return ClusterFile.of(Map.of("store", Map.of("shards", listShards(shards.size() + 1))))
        .getConfig();
  }

  /**
   * Lists {@code shardCount} shards in every process's cluster file, and starts or stops replicas.
   */
  public void resizeStore(int shardCount) {
    fields.put(
        "store",
        Map.of(
            "shards",
            listShards(shardCount),
            "initial_shards",
            config.store().initialShardCount()));
    config = ClusterFile.of(fields).getConfig();
    instances.values().forEach(node -> node.updateConfig(config));
    replicas.values().forEach(node -> node.updateConfig(config));
    loops.values().forEach(loop -> loop.runUnlessStopped(() -> {}));
    List<String> ids = config.getProcesses().stream().map(ProcessConfig::id).toList();
    loops.keySet().stream().filter(id -> !ids.contains(id)).forEach(this::stopProcess);
    ids.stream().filter(id -> !loops.containsKey(id)).forEach(this::startProcess);
    waitUntil(() -> replicas.values().stream().allMatch(StoreNode::isReady));
  }

  /** Spreads the partitions over the first {@code shardCount} shards, through an instance. */
  public void reshardStore(String instanceId, int shardCount, Map<String, Integer> partCounts)
      throws IOException, InterruptedException {
    new Reshard(listShardClients(instanceId), directory.resolve("unrouted.jsonl"), _ -> {})
        .spreadPartitions(shardCount, listUsages(), partCounts);
  }

  List<ShardClient> listShardClients(String instanceId) {
    return StoreClient.fromNode(getInstance(instanceId)).listShardClients();
  }

  List<ShardUsage> listUsages() {
    return config.store().shards().stream()
        .map(shard -> getReplica(awaitLeaderId(shard.index())).getUsage())
        .toList();
  }

  private List<?> listShards(int shardCount) {
    while (shards.size() < shardCount) {
      shards.add(describeShard(shards.size()));
    }
    return List.copyOf(shards.subList(0, shardCount));
  }

  private Map<String, ?> describeShard(int shardIndex) {
    List<Map<String, String>> members = describeProcesses("store-" + shardIndex, 3);
    for (Map<String, String> member : members) {
      member.put("raft", allocateAddress());
      member.put("data_directory", directory.resolve(member.get("id")).toString());
    }
    return Map.of("replicas", members);
  }

  private List<Map<String, String>> describeProcesses(String idPrefix, int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> idPrefix + "-" + index)
        .<Map<String, String>>map(
            id ->
                new HashMap<>(
                    Map.of("id", id, "link", allocateAddress(), "admin", allocateAddress())))
        .toList();
  }

  private String allocateAddress() {
    try {
      return host + ":" + PortAllocator.allocateAddress().port();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public void startProcess(String id) {
    startProcess(id, config);
  }

  /** Starts a process with another cluster file. */
  void startProcess(String id, ClusterConfig config) {
    var loop = new EpollLoop(id);
    loops.put(id, loop);
    NodeOptions options =
        NodeOptions.DEFAULT.withChannelFactory(
            ChannelFactory.create(config, network.createCustomizer(id)));
    ProcessConfig process = config.getProcess(id);
    try {
      if (process instanceof ReplicaConfig replica) {
        replicas.put(id, StoreNode.start(loop, config, replica, registry, options));
        var _ = replicas.get(id).createShard();
      } else {
        var node = ServiceNode.start(loop, config, (InstanceConfig) process, registry, options);
        instances.put(id, node);
        node.addEndpoint(new EndpointBinding<>(getTaskEndpoint(id), this::runTask));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Stops a process without draining it. */
  public void stopProcess(String id) {
    if (replicas.containsKey(id)) {
      replicas.remove(id).close();
    } else if (instances.containsKey(id)) {
      instances.remove(id).close();
    }
    loops.remove(id).close();
  }

  IoLoop getLoop(String id) {
    return loops.get(id);
  }

  public NetworkFaults getNetwork() {
    return network;
  }

  public ClusterConfig getConfig() {
    return config;
  }

  public ServiceNode getInstance(String id) {
    return instances.get(id);
  }

  public StoreNode getReplica(String id) {
    return replicas.get(id);
  }

  /** Waits until exactly one running replica of the shard leads, and returns its id. */
  public String awaitLeaderId(int shardIndex) {
    Callable<List<String>> findLeaderIds =
        () ->
            replicas.entrySet().stream()
                .filter(
                    entry ->
                        entry.getKey().startsWith("store-" + shardIndex + "-")
                            && entry.getValue().isLeader())
                .map(Map.Entry::getKey)
                .toList();
    return createPoller().until(findLeaderIds, ids -> ids.size() == 1).getFirst();
  }

  /** Calls an endpoint as the HTTP gateway does, and throws its failure. */
  @CanIgnoreReturnValue
  public <Q, R> R call(String instanceId, Endpoint<Q, R> endpoint, Q request) {
    Outcome outcome = invoke(instanceId, endpoint, request, TIMEOUT).join();
    if (outcome.status() != Status.OK) {
      throw Failures.toException(endpoint.getName(), outcome.status(), outcome.body());
    }
    return endpoint.getResponseCodec().decode(outcome.body());
  }

  /** Returns whether the instance would answer the call from its cache. */
  public <Q> boolean isCached(String instanceId, Endpoint<Q, ?> endpoint, Q request) {
    ServiceNode node = getInstance(instanceId);
    return node.findHit(node.findEndpoint(endpoint.getName()), createKey(endpoint, request))
        != null;
  }

  /** Repeats a call until its result is cached, and returns that result. */
  @CanIgnoreReturnValue
  public <Q, R> R callUntilCached(String instanceId, Endpoint<Q, R> endpoint, Q request) {
    return createPoller()
        .until(
            () -> call(instanceId, endpoint, request),
            _ -> isCached(instanceId, endpoint, request));
  }

  public <Q> CompletableFuture<Outcome> invoke(
      String instanceId, Endpoint<Q, ?> endpoint, Q request, Duration timeout) {
    ServiceNode node = getInstance(instanceId);
    HostedEndpoint hosted = node.findEndpoint(endpoint.getName());
    CallKey key = createKey(endpoint, request);
    Outcome hit = hosted.isWrite() ? null : node.findHit(hosted, key);
    var outcome = new CompletableFuture<Outcome>();
    if (hit == null) {
      node.invoke(hosted, key, timeout.toNanos(), null, outcome::complete);
    } else {
      outcome.complete(hit);
    }
    return outcome;
  }

  private static <Q> CallKey createKey(Endpoint<Q, ?> endpoint, Q request) {
    return new CallKey(endpoint.getName(), endpoint.getRequestCodec().encode(request));
  }

  /** Runs {@code task} as a write handler, and returns its result or throws its exception. */
  @CanIgnoreReturnValue
  public <T> T evaluate(String instanceId, Task<T> task) {
    try {
      return evaluateAsync(instanceId, TIMEOUT, task).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  public <T> CompletableFuture<T> evaluateAsync(String instanceId, Duration timeout, Task<T> task) {
    var result = new CompletableFuture<T>();
    long taskId = taskCount.incrementAndGet();
    tasks.put(
        taskId,
        context -> {
          try {
            result.complete(task.run(context));
          } catch (Throwable e) {
            result.completeExceptionally(e);
          }
        });
    return invoke(instanceId, getTaskEndpoint(instanceId), taskId, timeout)
        .thenCompose(
            outcome ->
                tasks.remove(taskId) == null
                    ? result
                    : CompletableFuture.failedFuture(
                        new IllegalStateException(
                            "the task did not run: " + new String(outcome.body(), UTF_8))));
  }

  private boolean runTask(WriteContext context, long taskId) {
    tasks.remove(taskId).accept(context);
    return true;
  }

  private WriteEndpoint<Long, Boolean> getTaskEndpoint(String instanceId) {
    String service = ((InstanceConfig) config.getProcess(instanceId)).service();
    return WriteEndpoint.of(service + ".run_test_task", Long.class, Boolean.class);
  }

  @Override
  public void close() {
    List.copyOf(loops.keySet()).forEach(this::stopProcess);
  }
}
