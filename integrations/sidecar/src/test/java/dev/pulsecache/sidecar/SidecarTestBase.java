package dev.pulsecache.sidecar;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.sidecar.api.HttpMessage;
import dev.pulsecache.sidecar.api.HttpService;
import dev.pulsecache.store.StoreCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A store and the Java service "calculator" per class, and a sidecar per test. */
@Timeout(180)
abstract class SidecarTestBase {
  record Order(int count) {}

  @AutoClose static StoreCluster store;
  @AutoClose TestSidecar shop;

  @BeforeAll
  static void startStore(@TempDir Path directory) {
    store =
        new StoreCluster(
            directory,
            1,
            Map.of("calculator", 1),
            Map.of(),
            registry ->
                registry.addRead(
                    ReadEndpoint.of("calculator.get_total", Order.class, String.class),
                    (context, order) -> {
                      HttpMessage price = HttpService.of("shop").sendGet(context, "/cached/price");
                      int total =
                          order.count() * Integer.parseInt(new String(price.getBody(), UTF_8));
                      return price.getStatusCode()
                          + " "
                          + price.getHeaderValues("CURRENCY")
                          + " "
                          + total;
                    }));
  }

  @BeforeEach
  void startSidecar() throws IOException {
    shop =
        new TestSidecar(
            store,
            Map.of("ignored_headers", List.of("Referer"), "partition_parts", Map.of("cart", 1)));
  }
}
