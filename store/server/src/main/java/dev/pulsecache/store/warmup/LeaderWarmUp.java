package dev.pulsecache.store.warmup;

import static dev.pulsecache.store.warmup.WarmUpCluster.ADD;
import static dev.pulsecache.store.warmup.WarmUpCluster.ROWS;
import static dev.pulsecache.store.warmup.WarmUpCluster.TIMEOUT_NS;

import dev.pulsecache.api.CallFuture;
import dev.pulsecache.api.Key;
import dev.pulsecache.api.ReadContext;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.StoreWriter;
import dev.pulsecache.protocol.manager.Outcome;
import dev.pulsecache.runtime.NodeOptions;
import dev.pulsecache.runtime.admission.CompilerMonitor;
import dev.pulsecache.runtime.handler.EndpointBinding;
import dev.pulsecache.store.client.StoreClient;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Makes the JVM compile the leader's code before a failover needs it. The shard of a {@link
 * WarmUpCluster} serves its client through several terms. See journal/leader-warm-up.md.
 */
public final class LeaderWarmUp {
  static final int ROW_COUNT = 8192;

  private static final int TERM_COUNT = 32;
  private static final int PAGE_COUNT = 64;
  private static final int WRITES_PER_PAGE = 4;

  // Between these delays, it waits for the compilers: in a cold cluster, clients need the cores.
  private static final Duration MIN_START_DELAY = Duration.ofSeconds(20);
  private static final Duration MAX_START_DELAY = Duration.ofSeconds(90);

  /** It pauses this many times as long as a term took, so it yields most on a busy host. */
  private static final int PAUSE_FACTOR = 4;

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
        .name("pulse-warm-up")
        .daemon()
        .start(
            () -> {
              try {
                waitForIdleCompilers();
                WarmUpCluster.runAndLog(
                    "leader's", options, cluster -> runTerms(cluster, TERM_COUNT));
              } catch (InterruptedException _) {
                // The process is stopping.
              }
            });
  }

  private static void waitForIdleCompilers() throws InterruptedException {
    var monitor = new CompilerMonitor();
    for (long elapsedS = 0; elapsedS < MAX_START_DELAY.toSeconds(); elapsedS++) {
      if (!monitor.checkBusy() && elapsedS >= MIN_START_DELAY.toSeconds()) {
        return;
      }
      Thread.sleep(Duration.ofSeconds(1));
    }
  }

  static void runTerms(WarmUpCluster cluster, int termCount) throws InterruptedException {
    cluster.client().addEndpoint(new EndpointBinding<>(READ_PAGE, LeaderWarmUp::readPage));
    for (int term = 0; term < termCount; term++) {
      long startNs = System.nanoTime();
      cluster.log().startNextTerm().join();
      for (int page = 0; page < PAGE_COUNT; page++) {
        CompletableFuture<Outcome> read = cluster.callEndpoint(READ_PAGE, page);
        writePage(
            StoreClient.fromNode(cluster.client()).createDetachedStore(TIMEOUT_NS),
            (page + 1) % PAGE_COUNT,
            term);
        read.join();
      }
      Thread.sleep(Duration.ofNanos(PAUSE_FACTOR * (System.nanoTime() - startNs)));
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
}
