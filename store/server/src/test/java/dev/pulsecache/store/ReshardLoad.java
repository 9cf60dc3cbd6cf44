package dev.pulsecache.store;

import static dev.pulsecache.store.StoreCluster.waitUntil;
import static dev.pulsecache.store.TestApplication.ACCOUNTS;
import static dev.pulsecache.store.TestApplication.READER;
import static dev.pulsecache.store.TestApplication.WRITER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.api.Batch;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.Registry;
import dev.pulsecache.api.Row;
import dev.pulsecache.api.Scan;
import dev.pulsecache.api.Table;
import dev.pulsecache.api.WriteEndpoint;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * Clients that each own their keys, and so know what every get and scan must return. Any failed
 * request is a failure, which {@link #close} throws.
 */
final class ReshardLoad implements AutoCloseable {
  private static final int CLIENT_COUNT = 4;
  private static final int KEY_COUNT = 24;

  private static final Table<Long> TOTALS = Table.of("totals", Long.class);
  private static final ReadEndpoint<String, Long> GET =
      ReadEndpoint.of("app.get_total", String.class, Long.class);
  private static final WriteEndpoint<String, Long> INCREMENT =
      WriteEndpoint.of("app.increment_total", String.class, Long.class);

  /** The rows of one client, which are on every shard. */
  private static final ReadEndpoint<Integer, String> LIST =
      ReadEndpoint.of("app.list", Integer.class, String.class);

  private static final ReadEndpoint<String, Long> SUM =
      ReadEndpoint.of("app.sum", String.class, Long.class);

  private final StoreCluster cluster;
  private final AtomicLong stepCount = new AtomicLong();
  private final List<CompletableFuture<Void>> clients = new ArrayList<>();
  private volatile boolean isStopped;

  ReshardLoad(StoreCluster cluster) {
    this.cluster = cluster;
    IntStream.range(0, CLIENT_COUNT)
        .forEach(
            index ->
                clients.add(
                    CompletableFuture.runAsync(
                        () -> runClient(index), Thread::startVirtualThread)));
    awaitProgress();
  }

  static void register(Registry registry) {
    new TestApplication().register(registry);
    registry.addRead(
        GET, (context, name) -> context.getStore().get(TOTALS.getKey(name)).orElse(0L));
    registry.addWrite(
        INCREMENT,
        (context, name) -> context.getStore().update(TOTALS.getKey(name), TestApplication.ADD, 1L));
    registry.addRead(
        LIST,
        (context, client) -> {
          Map<String, Long> values = new LinkedHashMap<>();
          context
              .getStore()
              .scanPage(
                  Scan.of(TOTALS.getKey(), 1000)
                      .withStart(TOTALS.getKey(client + "-"))
                      .withEnd(TOTALS.getKey(client + ".")))
              .rows()
              .forEach(row -> values.merge(row.key().getString(0), row.value(), Long::sum));
          return values.toString();
        });
    registry.addRead(
        SUM,
        (context, name) ->
            context.getStore().scan(ACCOUNTS.getKey(name)).stream().mapToLong(Row::value).sum());
  }

  void awaitProgress() {
    long expectedCount = stepCount.get() + 2 * CLIENT_COUNT * KEY_COUNT;
    waitUntil(
        () ->
            stepCount.get() >= expectedCount
                || clients.stream().anyMatch(CompletableFuture::isDone));
  }

  private void runClient(int clientIndex) {
    var random = new Random(clientIndex);
    Map<String, Long> expected = new TreeMap<>();
    while (!isStopped) {
      String name = clientIndex + "-" + random.nextInt(KEY_COUNT);
      if (random.nextInt(4) == 0) {
        expected.remove(name);
        cluster.evaluate(
            WRITER,
            context ->
                context
                    .getStore()
                    .commit(
                        new Batch()
                            .delete(TOTALS.getKey(name))
                            .put(ACCOUNTS.getKey(name, 0), (long) expected.hashCode())));
        assertThat(cluster.call(READER, SUM, name)).isEqualTo(expected.hashCode());
      } else {
        assertThat(cluster.call(WRITER, INCREMENT, name))
            .isEqualTo(expected.merge(name, 1L, Long::sum));
      }
      assertThat(cluster.call(READER, GET, name)).isEqualTo(expected.getOrDefault(name, 0L));
      assertThat(cluster.call(READER, LIST, clientIndex)).isEqualTo(expected.toString());
      stepCount.incrementAndGet();
    }
  }

  @Override
  public void close() {
    isStopped = true;
    clients.forEach(CompletableFuture::join);
  }
}
