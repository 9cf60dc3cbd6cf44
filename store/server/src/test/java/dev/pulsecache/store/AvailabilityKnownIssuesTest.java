package dev.pulsecache.store;

import static dev.pulsecache.store.TestApplication.COUNTERS;
import static dev.pulsecache.store.TestApplication.GET;
import static dev.pulsecache.store.TestApplication.READER;
import static dev.pulsecache.store.TestApplication.WRITER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.api.ReadContext;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.Table;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(180)
final class AvailabilityKnownIssuesTest {
  private static final Table<Long> ROWS = Table.of("rows", Long.class);
  private static final ReadEndpoint<Integer, Long> OUTER =
      ReadEndpoint.of("outer.get", Integer.class, Long.class);
  private static final ReadEndpoint<Integer, Long> INNER =
      ReadEndpoint.of("inner.get", Integer.class, Long.class);

  @TempDir private Path directory;
  @AutoClose private StoreCluster cluster;

  @Test
  @ExpectedToFail(
      value = "A client learns the session generation only from a refused write",
      withExceptions = AssertionError.class)
  void retriesFirstWriteAfterEvictionOfAnotherSession() {
    cluster = TestApplication.startCluster(directory, 1, Map.of());
    cluster.callUntilCached(READER, GET, "key");
    String leaderId = cluster.awaitLeaderId(0);
    // Concurrent writes do not release each other's replies, so these exceed the session budget.
    cluster.getNetwork().delayTraffic(leaderId, WRITER, Duration.ofMillis(100));
    for (int round = 0; round < 2; round++) {
      cluster
          .evaluateAsync(
              WRITER,
              StoreCluster.TIMEOUT,
              context ->
                  LongStream.range(0, 10)
                      .mapToObj(
                          index ->
                              context
                                  .getStore()
                                  .updateAsync(
                                      COUNTERS.getKey(index),
                                      TestApplication.CREATE_REPLY,
                                      2_200_000))
                      .toList()
                      .getLast()
                      .join())
          .handle((_, _) -> true)
          .join();
    }
    String currentLeaderId = cluster.awaitLeaderId(0);
    cluster
        .getNetwork()
        .blockTraffic(
            (sender, receiver) -> sender.equals(currentLeaderId) && receiver.equals(READER));

    assertThat(
            cluster.evaluateAsync(
                READER,
                StoreCluster.TIMEOUT,
                context ->
                    context.getStore().update(COUNTERS.getKey("other"), TestApplication.ADD, 1L)))
        .succeedsWithin(StoreCluster.TIMEOUT);
  }

  @Test
  @ExpectedToFail(
      value = "A slow instance is not ejected while its callers have only hits",
      withExceptions = AssertionError.class)
  void stopsWaitingForSlowInstanceWithoutMisses() throws InterruptedException {
    cluster =
        new StoreCluster(
            directory,
            1,
            Map.of("outer", 1, "inner", 2),
            Map.of(),
            registry -> {
              registry.addRead(OUTER, (context, key) -> context.call(INNER, key));
              registry.addRead(INNER, AvailabilityKnownIssuesTest::readRow);
            });
    for (int key = 0; key < 64; key++) {
      cluster.callUntilCached("outer-0", OUTER, key);
    }
    Duration delay = Duration.ofMillis(150);
    for (String peerId : List.of("outer-0", cluster.awaitLeaderId(0))) {
      cluster.getNetwork().delayTraffic("inner-0", peerId, delay);
    }
    for (int key = 0; key < 44; key++) {
      var _ = writeRow(key, 1);
      Thread.sleep(250);
    }

    var writes = IntStream.range(44, 64).mapToObj(key -> writeRow(key, 1));
    long startNs = System.nanoTime();
    writes.toList().forEach(CompletableFuture::join);

    assertThat(Duration.ofNanos(System.nanoTime() - startNs)).isLessThan(delay);
  }

  private static long readRow(ReadContext context, int key) {
    return context.getStore().get(ROWS.getKey(key)).orElse(0L);
  }

  private CompletableFuture<Long> writeRow(int key, long value) {
    return cluster.evaluateAsync(
        "outer-0",
        StoreCluster.TIMEOUT,
        context -> {
          context.getStore().put(ROWS.getKey(key), value);
          return value;
        });
  }
}
