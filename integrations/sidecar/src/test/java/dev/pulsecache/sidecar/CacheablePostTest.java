package dev.pulsecache.sidecar;

import static dev.pulsecache.sidecar.TestSidecar.getCacheStatus;
import static dev.pulsecache.sidecar.TestSidecar.getToken;
import static dev.pulsecache.sidecar.TestSidecar.sendResponse;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.store.StoreCluster;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CacheablePostTest extends SidecarTestBase {
  @BeforeEach
  @Override
  void startSidecar() throws IOException {
    shop = new TestSidecar(store, Map.of("cacheable_posts", List.of("/search/*")));
    shop.addRoute(
        "/search/",
        exchange -> {
          String key = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
          var row =
              shop.sendOutbound("GET /store/search?key=%5B0" + key + "%5D", "", getToken(exchange));
          sendResponse(exchange, 200, key + "=" + row.body());
        });
  }

  @Test
  void cachesByBodyUntilWrite() throws IOException {
    StoreCluster.waitUntil(
        () -> getCacheStatus(sendSearch("/search/a", ",1")).equals("pulse; hit"));
    assertThat(sendSearch("/search/a", ",2").body()).isEqualTo(",2=null");
    shop.sendOutbound("PUT /store/search?key=%5B0,1%5D", "7", "none");
    assertThat(sendSearch("/search/a", ",1").body()).isEqualTo(",1=7");
    assertThat(getCacheStatus(sendSearch("/search/a/b", ",1"))).isEqualTo("pulse; fwd=method");
  }

  @Test
  void permitsCallFromReadAndRefusesWrite() throws IOException {
    shop.addRelay("/cached/search", "POST /http://shop/search/a");
    assertThat(shop.fetchUntilHit("/cached/search")).isEqualTo("200 =null");
    shop.addRelay("/search/write", "DELETE /store/search?key=%5B0%5D");
    assertThat(sendSearch("/search/write", "").body()).startsWith("403 ");
  }

  private HttpResponse<String> sendSearch(String path, String body) throws IOException {
    return shop.sendRequest(
        shop.httpAddress, "POST " + path, body, "X-Request-Id", UUID.randomUUID().toString());
  }
}
