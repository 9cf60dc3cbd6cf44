package dev.pulsecache.launcher;

import dev.pulsecache.api.Application;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.Registry;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Outcome;
import dev.pulsecache.runtime.ServiceNode;
import dev.pulsecache.runtime.handler.HostedEndpoint;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Processes in this JVM, without a store, of a service whose handler has an untracked input. */
final class UntrackedCluster implements AutoCloseable {
  static final ReadEndpoint<Integer, Integer> UNTRACKED =
      ReadEndpoint.of("shop.get", Integer.class, Integer.class);

  public static final class CounterApplication implements Application {
    @Override
    public void register(Registry registry) {
      var counter = new AtomicInteger();
      registry.addRead(UNTRACKED, (_, _) -> counter.incrementAndGet());
      for (String service : List.of("admin", "basket", "catalog", "delivery")) {
        registry.addRead(
            ReadEndpoint.of(service + ".get", Integer.class, Integer.class), (_, key) -> key);
      }
    }
  }

  /** A random loopback address, on which fixed ports are free. */
  private final String host =
      "127.%d.%d.1"
          .formatted(
              ThreadLocalRandom.current().nextInt(1, 255),
              ThreadLocalRandom.current().nextInt(256));

  private final ClusterConfig config;
  private final Map<String, PulseProcess> processes = new HashMap<>();

  private final @Nullable Path clusterFile;

  UntrackedCluster(int shopInstanceCount) {
    this(shopInstanceCount, null);
  }

  /** The instances save their cache state beside {@code clusterFile}, which they do not read. */
  UntrackedCluster(int shopInstanceCount, @Nullable Path clusterFile) {
    this(Map.of("admin", 1, "shop", shopInstanceCount), clusterFile);
  }

  UntrackedCluster(Map<String, Integer> instanceCountsByService, @Nullable Path clusterFile) {
    this.clusterFile = clusterFile;
    Map<String, Object> services = new HashMap<>();
    var nextIndex = new AtomicInteger();
    instanceCountsByService.forEach(
        (name, count) ->
            services.put(
                name,
                Map.of(
                    "instances",
                    IntStream.range(0, count)
                        .mapToObj(
                            index ->
                                createInstance(name + "-" + index, nextIndex.getAndIncrement()))
                        .toList())));
    config =
        ClusterFile.of(
                Map.of(
                    "application",
                    Map.of("class", CounterApplication.class.getName()),
                    "store",
                    Map.of("shards", 0),
                    "audit_sample_rate",
                    1,
                    "services",
                    services))
            .getConfig();
  }

  private Map<String, String> createInstance(String id, int index) {
    int port = 21_900 + 2 * index;
    return Map.of("id", id, "link", host + ":" + port, "admin", host + ":" + (port + 1));
  }

  void stopInstance(String id) {
    PulseProcess previous = processes.remove(id);
    if (previous != null) {
      previous.close();
    }
  }

  /** Starts or restarts an instance. */
  ServiceNode startInstance(String id) throws IOException {
    return startInstance(id, clusterFile);
  }

  /** Starts an instance on a host whose copy of the cluster file is {@code clusterFile}. */
  ServiceNode startInstance(String id, @Nullable Path clusterFile) throws IOException {
    stopInstance(id);
    var process =
        PulseProcess.start(
            config,
            config.getProcess(id),
            ProcessOptions.DEFAULT,
            clusterFile,
            /* history= */ null);
    processes.put(id, process);
    return process.findServiceNode().orElseThrow();
  }

  static int readValue(ServiceNode node) {
    HostedEndpoint endpoint = node.findEndpoint(UNTRACKED.getName());
    var key = new CallKey(UNTRACKED.getName(), UNTRACKED.getRequestCodec().encode(0));
    Outcome outcome = node.findHit(endpoint, key);
    if (outcome == null) {
      var response = new CompletableFuture<Outcome>();
      node.invoke(endpoint, key, TimeUnit.MINUTES.toNanos(1), null, response::complete);
      outcome = response.join();
    }
    return UNTRACKED.getResponseCodec().decode(outcome.body());
  }

  @Override
  public void close() {
    processes.values().forEach(PulseProcess::close);
  }
}
