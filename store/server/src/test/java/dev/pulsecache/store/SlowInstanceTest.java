package dev.pulsecache.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.api.ReadContext;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.Table;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
final class SlowInstanceTest {
  private static final Table<Long> ROWS = Table.of("rows", Long.class);
  private static final ReadEndpoint<Integer, Long> OUTER =
      ReadEndpoint.of("outer.get", Integer.class, Long.class);
  private static final ReadEndpoint<Integer, Long> INNER =
      ReadEndpoint.of("inner.get", Integer.class, Long.class);

  @TempDir private Path directory;
  @AutoClose private StoreCluster cluster;

  @Test
  void stopsWaitingForSlowInstanceWithoutMisses() throws InterruptedException {
    cluster =
        new StoreCluster(
            directory,
            1,
            Map.of("outer", 1, "inner", 2),
            Map.of(),
            registry -> {
              registry.addRead(OUTER, (context, key) -> context.call(INNER, key));
              registry.addRead(INNER, SlowInstanceTest::readRow);
            });
    for (int key = 0; key < 64; key++) {
      cluster.callUntilCached("outer-0", OUTER, key);
    }
    assertThat(cluster.getInstance("inner-0").getStats().join().entryCount()).isPositive();
    Duration delay = Duration.ofMillis(150);
    for (String peerId : List.of("outer-0", cluster.awaitLeaderId(0))) {
      cluster.getNetwork().delayTraffic("inner-0", peerId, delay);
    }
    List<CompletableFuture<Long>> writes = new ArrayList<>();
    for (int key = 0; key < 44; key++) {
      writes.add(writeRow(key, 1));
      Thread.sleep(250);
    }

    // A write waits only for the holders of its key. Keys 44 to 63 were never written.
    assertThat(cluster.getInstance("inner-0").getStats().join().entryCount()).isZero();
    assertThat(writes).map(CompletableFuture::join).containsOnly(1L);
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
