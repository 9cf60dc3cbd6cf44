package dev.pulsecache.store.warmup;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.pulsecache.api.Endpoint;
import dev.pulsecache.api.Table;
import dev.pulsecache.api.Update;
import dev.pulsecache.api.UpdateFunction;
import dev.pulsecache.config.Address;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.config.ReplicaConfig;
import dev.pulsecache.config.ShardConfig;
import dev.pulsecache.config.StoreConfig;
import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.manager.ManagerStats;
import dev.pulsecache.protocol.manager.Outcome;
import dev.pulsecache.replication.ReplicatedLog;
import dev.pulsecache.runtime.ApplicationRegistry;
import dev.pulsecache.runtime.NodeOptions;
import dev.pulsecache.runtime.ServiceNode;
import dev.pulsecache.store.StoreNode;
import dev.pulsecache.transport.EpollLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A private shard in memory and a client of it, on their own event loop and loopback port, with
 * which a process executes rarely used code in advance. They share no state with the process and
 * run no application code.
 */
record WarmUpCluster(VolatileLog log, ServiceNode client) {
  static final long TIMEOUT_NS = SECONDS.toNanos(30);
  static final Table<Long> ROWS = Table.of("rows", Long.class);
  static final UpdateFunction<Long, Long, Long> ADD =
      UpdateFunction.of(
          "add",
          ROWS,
          Long.class,
          Long.class,
          (current, delta) -> new Update<>(current.orElse(0L) + delta, delta));

  private static final Logger logger = LoggerFactory.getLogger(WarmUpCluster.class);
  private static final String NAME = "warm-up";

  /** The traffic of one warm-up. The shard has no leader until it starts a term. */
  interface Scenario {
    void run(WarmUpCluster cluster) throws InterruptedException;
  }

  /** Runs {@code scenario}. Its failure costs only time later, so it is logged. */
  static void runAndLog(String codeName, NodeOptions options, Scenario scenario) {
    long startNs = System.nanoTime();
    try {
      var _ = runScenario(options, scenario);
      logger.info(
          "Warmed up the {} code in {} ms",
          codeName,
          NANOSECONDS.toMillis(System.nanoTime() - startNs));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } catch (IOException | RuntimeException e) {
      logger.warn("Cannot warm up the {} code, so its first use may be slower", codeName, e);
    }
  }

  /** Returns the statistics of the client. */
  static ManagerStats runScenario(NodeOptions options, Scenario scenario)
      throws IOException, InterruptedException {
    ApplicationRegistry application =
        ApplicationRegistry.load(
            registry -> {
              registry.addUpdateFunction(ADD);
              registry.addInitialValues(ROWS, key -> key.getLong(0));
            },
            Map.of());
    ClusterConfig config = createConfig(0);
    ReplicaConfig local = config.store().shards().getFirst().replicas().getFirst();
    var log = new CompletableFuture<VolatileLog>();
    ReplicatedLog.Factory logFactory =
        (_, loop, _, stateMachine) -> {
          log.complete(new VolatileLog(NAME, loop, stateMachine));
          return log.join();
        };
    try (var loop = new EpollLoop("pulse-" + NAME + "-loop");
        var shard = StoreNode.start(loop, config, local, application, options, logFactory);
        var client =
            ServiceNode.startClient(loop, createConfig(shard.getLinkPort()), NAME, options)) {
      scenario.run(new WarmUpCluster(log.join(), client));
      return client.getStats().join();
    }
  }

  /** Calls an endpoint that has been added to the client. */
  <Q> CompletableFuture<Outcome> callEndpoint(Endpoint<Q, ?> endpoint, Q request) {
    var outcome = new CompletableFuture<Outcome>();
    client.invoke(
        requireNonNull(client.findEndpoint(endpoint.getName())),
        new CallKey(endpoint.getName(), endpoint.getRequestCodec().encode(request)),
        TIMEOUT_NS,
        null,
        outcome::complete);
    return outcome;
  }

  private static ClusterConfig createConfig(int port) {
    Address address = Address.ofLoopback(port);
    var replica = new ReplicaConfig(NAME, 0, address, address, address, Path.of(NAME));
    ClusterConfig defaults = ClusterFile.parse("services: {warm_up: {instances: 1}}").getConfig();
    return new ClusterConfig(
        NAME,
        "",
        null,
        Map.of(),
        new StoreConfig(
            1,
            1,
            1,
            /* mayBeResharded= */ false,
            List.of(new ShardConfig(0, List.of(replica))),
            StoreConfig.ShardCreation.NEVER,
            /* syncRecordDirectory= */ null),
        defaults.zones(),
        defaults.cacheModes(),
        0,
        defaults.trustedResultLifetime(),
        defaults.earlyCutoffEnabled(),
        defaults.lease(),
        defaults.memory(),
        defaults.routingSubsetSize(),
        defaults.requestTimeout(),
        defaults.security(),
        List.of());
  }
}
