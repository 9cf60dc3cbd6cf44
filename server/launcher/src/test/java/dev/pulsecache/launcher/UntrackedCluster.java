package dev.pulsecache.launcher;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.awaitility.Awaitility.await;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pulsecache.api.Application;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.Registry;
import dev.pulsecache.api.Table;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.http.AdminClient;
import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.manager.Outcome;
import dev.pulsecache.runtime.ServiceNode;
import dev.pulsecache.runtime.handler.HostedEndpoint;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TimeZone;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** Processes in this JVM: one shard, and a service whose handler has an untracked input. */
final class UntrackedCluster implements AutoCloseable {
  static final ReadEndpoint<Integer, Integer> UNTRACKED =
      ReadEndpoint.of("shop.get", Integer.class, Integer.class);

  static final ReadEndpoint<Integer, Integer> INNER =
      ReadEndpoint.of("admin.get", Integer.class, Integer.class);
  static final ReadEndpoint<Integer, Integer> OUTER =
      ReadEndpoint.of("shop.get_outer", Integer.class, Integer.class);

  /** This and the next two return the default time zone's offset in milliseconds. */
  static final ReadEndpoint<Integer, Integer> OFFSET =
      ReadEndpoint.of("admin.get_offset", Integer.class, Integer.class);

  static final ReadEndpoint<Integer, Integer> INITIAL_OFFSET =
      ReadEndpoint.of("admin.get_initial_offset", Integer.class, Integer.class);
  static final ReadEndpoint<Integer, Integer> OUTER_OFFSET =
      ReadEndpoint.of("shop.get_offset", Integer.class, Integer.class);
  private static final Table<Integer> OFFSETS = Table.of("offsets", Integer.class);

  public static final class CounterApplication implements Application {
    @Override
    public void register(Registry registry) {
      // A false declaration, which only the audit can detect.
      registry.addTrustedCalls(AtomicInteger.class.getName() + ".*");
      var counter = new AtomicInteger();
      registry.addRead(UNTRACKED, (_, _) -> counter.incrementAndGet());
      registry.addRead(INNER, (_, key) -> key);
      registry.addRead(OUTER, (context, key) -> context.call(INNER, key));
      registry.addRead(OFFSET, (_, _) -> TimeZone.getDefault().getOffset(0));
      registry.addRead(OUTER_OFFSET, (context, key) -> context.call(OFFSET, key));
      registry.addInitialValues(OFFSETS, _ -> TimeZone.getDefault().getOffset(0));
      registry.addRead(
          INITIAL_OFFSET,
          (context, key) -> context.getStore().get(OFFSETS.getKey(key)).orElseThrow());
    }
  }

  private static final int FIRST_PORT = 20_900;
  private static final List<String> REPLICA_IDS = List.of("store-0-0", "store-0-1", "store-0-2");

  /** A random loopback address, on which fixed ports are free. */
  private final String host =
      "127.%d.%d.1"
          .formatted(
              ThreadLocalRandom.current().nextInt(1, 255),
              ThreadLocalRandom.current().nextInt(256));

  private final ClusterConfig config;
  private final Map<String, PulseProcess> processes = new HashMap<>();

  private final Path clusterFile;

  /** The cluster file is in {@code directory}, but the instances do not read it. */
  UntrackedCluster(Path directory) {
    this(directory, /* auditSampleRate= */ 1);
  }

  UntrackedCluster(Path directory, int auditSampleRate) {
    this(directory, auditSampleRate, /* adminCount= */ 1);
  }

  /** Only the first of the {@code adminCount} instances of {@code admin} can be started. */
  UntrackedCluster(Path directory, int auditSampleRate, int adminCount) {
    List<Map<String, String>> admins =
        IntStream.range(0, adminCount)
            .mapToObj(index -> createInstance("admin-" + index, index == 0 ? 0 : 20 + index))
            .toList();
    clusterFile = directory.resolve("cluster.yaml");
    List<Map<String, String>> replicas = new ArrayList<>();
    for (String id : REPLICA_IDS) {
      Map<String, String> replica = new HashMap<>(createInstance(id, 3 + replicas.size()));
      replica.put("raft", host + ":" + (FIRST_PORT + 20 + replicas.size()));
      replica.put("data_directory", directory.resolve(id).toString());
      replicas.add(replica);
    }
    config =
        ClusterFile.of(
                Map.of(
                    "application",
                    Map.of("class", CounterApplication.class.getName()),
                    "store",
                    Map.of("shards", List.of(Map.of("replicas", replicas))),
                    "audit_sample_rate",
                    auditSampleRate,
                    "services",
                    Map.of(
                        "admin", Map.of("instances", admins),
                        "shop",
                            Map.of(
                                "instances",
                                List.of(
                                    createInstance("shop-0", 1), createInstance("shop-1", 2))))))
            .getConfig();
  }

  private Map<String, String> createInstance(String id, int index) {
    int port = FIRST_PORT + 2 * index;
    return Map.of("id", id, "link", host + ":" + port, "admin", host + ":" + (port + 1));
  }

  void startStore() throws IOException {
    for (String id : REPLICA_IDS) {
      startProcess(id);
    }
  }

  void stopStore() {
    REPLICA_IDS.forEach(this::stopProcess);
  }

  void stopProcess(String id) {
    PulseProcess previous = processes.remove(id);
    if (previous != null) {
      previous.close();
    }
  }

  /** Starts or restarts an instance, and waits until it has read the overrides. */
  ServiceNode startInstance(String id) throws IOException {
    PulseProcess process = startProcess(id);
    await().atMost(Duration.ofSeconds(60)).until(() -> !process.isWaitingForCacheState());
    return process.findServiceNode().orElseThrow();
  }

  @CanIgnoreReturnValue
  PulseProcess startProcess(String id) throws IOException {
    stopProcess(id);
    var process =
        PulseProcess.start(
            config,
            config.getProcess(id),
            ProcessOptions.DEFAULT,
            clusterFile,
            /* history= */ null);
    processes.put(id, process);
    return process;
  }

  <T> T postJson(String id, String path, Object body, Class<T> responseType) {
    try (var client = new AdminClient(config, Duration.ofMinutes(1))) {
      return client.postJson(config.getProcess(id).adminAddress(), path, body, responseType).join();
    }
  }

  String readMetrics(String id) throws IOException {
    try (var body =
        URI.create("http://" + config.getProcess(id).adminAddress() + "/metrics")
            .toURL()
            .openStream()) {
      return new String(body.readAllBytes(), UTF_8);
    }
  }

  static boolean isCached(ServiceNode node, ReadEndpoint<Integer, Integer> endpoint) {
    return node.findHit(node.findEndpoint(endpoint.getName()), createKey(endpoint)) != null;
  }

  private static CallKey createKey(ReadEndpoint<Integer, Integer> endpoint) {
    return new CallKey(endpoint.getName(), endpoint.getRequestCodec().encode(0));
  }

  @CanIgnoreReturnValue
  static int readValue(ServiceNode node, ReadEndpoint<Integer, Integer> declaration) {
    HostedEndpoint endpoint = node.findEndpoint(declaration.getName());
    CallKey key = createKey(declaration);
    Outcome outcome = node.findHit(endpoint, key);
    if (outcome == null) {
      var response = new CompletableFuture<Outcome>();
      node.invoke(endpoint, key, TimeUnit.MINUTES.toNanos(1), null, response::complete);
      outcome = response.join();
    }
    return declaration.getResponseCodec().decode(outcome.body());
  }

  @Override
  public void close() {
    processes.values().forEach(PulseProcess::close);
  }
}
