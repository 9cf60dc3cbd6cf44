package dev.pulsecache.store;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.pulsecache.api.CallFuture;
import dev.pulsecache.api.Key;
import dev.pulsecache.api.ReadContext;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.StoreWriter;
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
import dev.pulsecache.protocol.ManagerStats;
import dev.pulsecache.protocol.Outcome;
import dev.pulsecache.replication.ReplicatedLog;
import dev.pulsecache.runtime.ApplicationRegistry;
import dev.pulsecache.runtime.NodeOptions;
import dev.pulsecache.runtime.ServiceNode;
import dev.pulsecache.runtime.handler.HostedEndpoint;
import dev.pulsecache.runtime.handler.Registration;
import dev.pulsecache.store.client.StoreClient;
import dev.pulsecache.transport.EpollLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the JVM compile the leader's code before a failover needs it. A private shard in memory, on
 * its own event loop and loopback port, serves a private client through several terms. It shares no
 * state with the replica and runs no application code. See journal/leader-warm-up.md.
 */
public final class LeaderWarmUp {
  static final int ROW_COUNT = 8192;

  private static final Logger logger = LoggerFactory.getLogger(LeaderWarmUp.class);
  private static final String NAME = "warm-up";
  private static final int TERM_COUNT = 32;
  private static final int PAGE_COUNT = 64;
  private static final int WRITES_PER_PAGE = 4;
  private static final long TIMEOUT_NS = SECONDS.toNanos(30);

  /** The compiler first has the replica's own start to finish. */
  private static final Duration START_DELAY = Duration.ofSeconds(20);

  private static final Duration TERM_INTERVAL = Duration.ofMillis(200);

  private static final Table<Long> ROWS = Table.of("rows", Long.class);
  private static final UpdateFunction<Long, Long, Long> ADD =
      UpdateFunction.of(
          "add",
          ROWS,
          Long.class,
          Long.class,
          (current, delta) -> new Update<>(current.orElse(0L) + delta, delta));
  private static final ReadEndpoint<Integer, Integer> READ_PAGE =
      ReadEndpoint.of("warm_up.read_page", Integer.class, Integer.class);

  private LeaderWarmUp() {}

  /**
   * Runs the warm-up once, later, on the returned thread. An interrupt ends it.
   *
   * @param options those of the replica, so that the port has the same TLS settings, and the
   *     compiler sees the same classes
   */
  public static Thread startInBackground(NodeOptions options) {
    return Thread.ofPlatform()
        .name("pulse-" + NAME)
        .daemon()
        .start(
            () -> {
              try {
                Thread.sleep(START_DELAY);
                long keyCount = runTerms(options, TERM_COUNT).migratedEntryCount();
                logger.info("Warmed up the leader's code with {} reclaimed keys", keyCount);
              } catch (InterruptedException _) {
                // The process is stopping.
              } catch (IOException | RuntimeException e) {
                logger.warn("Cannot warm up the leader's code, so a failover may be slower", e);
              }
            });
  }

  /** Returns the statistics of the client. */
  static ManagerStats runTerms(NodeOptions options, int termCount)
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
      HostedEndpoint endpoint =
          client.addEndpoint(new Registration<>(READ_PAGE, LeaderWarmUp::readPage));
      for (int term = 0; term < termCount; term++) {
        log.join().startNextTerm().join();
        for (int page = 0; page < PAGE_COUNT; page++) {
          var read = new CompletableFuture<Outcome>();
          var call = new CallKey(READ_PAGE.getName(), READ_PAGE.getRequestCodec().encode(page));
          client.invoke(endpoint, call, TIMEOUT_NS, null, read::complete);
          writePage(
              StoreClient.fromNode(client).createDetachedStore(TIMEOUT_NS),
              (page + 1) % PAGE_COUNT,
              term);
          read.join();
        }
        Thread.sleep(TERM_INTERVAL);
      }
      return client.getStats().join();
    }
  }

  private static int readPage(ReadContext context, int page) {
    return context.getStore().getAll(listKeys(page)).size();
  }

  private static void writePage(StoreWriter store, int page, int term) {
    List<Key<Long>> keys =
        listKeys(page).subList(term * WRITES_PER_PAGE, (term + 1) * WRITES_PER_PAGE);
    List<CallFuture<?>> puts =
        keys.stream().skip(1).<CallFuture<?>>map(key -> store.putAsync(key, -1L)).toList();
    store.update(keys.getFirst(), ADD, 1L);
    puts.forEach(CallFuture::join);
  }

  private static List<Key<Long>> listKeys(int page) {
    return IntStream.range(0, ROW_COUNT / PAGE_COUNT)
        .mapToObj(row -> ROWS.getKey(page, row))
        .toList();
  }

  private static ClusterConfig createConfig(int port) {
    Address address = Address.ofLoopback(port);
    var replica = new ReplicaConfig(NAME, 0, address, address, address, Path.of(NAME));
    ClusterConfig defaults = ClusterFile.parse("services: {warm_up: {instances: 1}}").getConfig();
    return new ClusterConfig(
        NAME,
        null,
        Map.of(),
        new StoreConfig(1, 1, List.of(new ShardConfig(0, List.of(replica))), true),
        defaults.cacheModes(),
        0,
        defaults.earlyCutoffEnabled(),
        defaults.lease(),
        defaults.memory(),
        defaults.routingSubsetSize(),
        defaults.requestTimeout(),
        defaults.security(),
        List.of());
  }
}
