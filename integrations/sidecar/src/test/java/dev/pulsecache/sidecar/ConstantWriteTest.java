package dev.pulsecache.sidecar;

import static dev.pulsecache.sidecar.TestSidecar.sendResponse;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pulsecache.api.Batch;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.Table;
import dev.pulsecache.sidecar.api.HttpService;
import dev.pulsecache.store.StoreCluster;
import dev.pulsecache.store.client.ReservedTables;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes to a constant path, with and without a store. */
@Timeout(180)
class ConstantWriteTest {
  @TempDir Path directory;
  private final AtomicReference<String> banner = new AtomicReference<>("old");

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void writeWithoutAResponseMayStillApply(int shardCount) throws Exception {
    try (var store = startCluster(shardCount);
        var shop = new TestSidecar(store, Map.of())) {
      shop.addRoute(
          "/",
          exchange -> {
            if (exchange.getRequestMethod().equals("PUT")) {
              throw new IOException("closes the connection");
            }
            sendResponse(exchange, 200, banner.get());
          });
      shop.fetchUntilHit("/constant/banner");

      assertThat(shop.sendInbound("PUT /constant/banner").statusCode()).isEqualTo(504);
      for (int index = 0; index < 20; index++) {
        shop.sendInbound("GET /constant/banner");
      }
      banner.set("new");

      assertThat(shop.sendInbound("GET /constant/banner").body()).isEqualTo("new");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void pathIsNotCachedDuringAWrite(int shardCount) throws Exception {
    var bodyDuringWrite = new CompletableFuture<String>();
    try (var store = startCluster(shardCount);
        var shop = new TestSidecar(store, Map.of())) {
      shop.addRoute(
          "/",
          exchange -> {
            if (exchange.getRequestMethod().equals("PUT")) {
              shop.sendInbound("GET /constant/banner");
              banner.set("new");
              bodyDuringWrite.complete(shop.sendInbound("GET /constant/banner").body());
            }
            sendResponse(exchange, 200, banner.get());
          });
      shop.fetchUntilHit("/constant/banner");

      shop.sendInbound("PUT /constant/banner");

      assertThat(bodyDuringWrite.join()).isEqualTo("new");
      assertThat(shop.fetchUntilHit("/constant/banner")).isEqualTo("new");
    }
  }

  @Test
  void writeSucceedsAfterManyExpiredWrites() throws Exception {
    try (var store = startCluster(1);
        var shop = new TestSidecar(store, Map.of())) {
      shop.addRoute("/", exchange -> sendResponse(exchange, 200, banner.get()));
      shop.fetchUntilHit("/constant/banner");
      var table =
          ReservedTables.declareTable(
              Table.of("pulse.constant_writes", Long.class).withPartitionParts(2));
      int bucket = Math.floorMod(PathPatterns.normalizePath("/constant/banner").hashCode(), 4096);
      for (int endMs = 0; endMs < 2; endMs++) {
        var batch = new Batch();
        for (int index = 0; index < 6000; index++) {
          batch.put(table.getKey("shop", bucket, endMs, "" + index), 0L);
        }
        shop.sidecar.getNode().createDetachedContext().getStore().commit(batch);
      }

      assertThat(shop.sendInbound("PUT /constant/banner").statusCode()).isEqualTo(200);
      assertThat(shop.fetchUntilHit("/constant/banner")).isEqualTo("old");
    }
  }

  @Test
  void writeWithoutAStoreWaitsForCallers() throws Exception {
    var resumption = new CompletableFuture<Boolean>();
    try (var store = startCluster(0);
        var shop = new TestSidecar(store, Map.of())) {
      shop.addRoute("/", exchange -> sendResponse(exchange, 200, banner.get()));
      shop.addRelay("/cached/page", "GET /http://calculator/get_banner?_json=1");
      assertThat(shop.fetchUntilHit("/cached/page")).contains("old");
      var pause = new CompletableFuture<Boolean>();
      var write = new FutureTask<>(() -> shop.sendInbound("PUT /constant/banner").statusCode());
      try {
        // The filter blocks the caller's event loop.
        var _ =
            store
                .getInstance("calculator-0")
                .clearCache(_ -> pause.complete(true) && resumption.join());
        pause.join();
        Thread.startVirtualThread(write);

        await("the write waits").during(Duration.ofMillis(500)).until(() -> !write.isDone());
      } finally {
        resumption.complete(false);
      }
      assertThat(write.get()).isEqualTo(200);
    }
  }

  private StoreCluster startCluster(int shardCount) {
    return new StoreCluster(
        directory,
        shardCount,
        Map.of("calculator", 1),
        Map.of(),
        registry ->
            registry.addRead(
                ReadEndpoint.of("calculator.get_banner", Integer.class, String.class),
                (context, _) ->
                    new String(
                        HttpService.of("shop").sendGet(context, "/constant/banner").getBody(),
                        UTF_8)));
  }
}
