package dev.pulsecache.http;

import static dev.pulsecache.http.server.RawHttpClient.fetchResponse;
import static dev.pulsecache.http.server.RawHttpClient.formatRequest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pulsecache.http.GatewayProcess.Item;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AdminServerTest {
  @AutoClose private final GatewayProcess process = new GatewayProcess("");

  @AutoClose
  private final AdminClient client = new AdminClient(process.config, Duration.ofSeconds(60));

  AdminServerTest() throws IOException {}

  @Test
  void servesProbesAndMetricsWhileTheMainLoopIsBlocked() {
    process.meters.counter("pulse.example").increment();
    var resumed = new CompletableFuture<Void>();
    process.loop.execute(resumed::join);
    try {
      assertThat(client.getText(process.getAdminAddress(), "/metrics").join())
          .contains("pulse_example_total 1.0");
      assertThat(client.isReady(process.getAdminAddress()).join()).isTrue();
    } finally {
      resumed.complete(null);
    }
    process.node.drain().join();
    assertThat(client.isReady(process.getAdminAddress()).join()).isFalse();
    assertThat(client.getText(process.getAdminAddress(), "/healthz").join()).contains("true");
  }

  @Test
  void exchangesJsonWithAddedRoutes() {
    process.admin.addAction("/item", request -> request.decodeBody(Item.class));
    process.admin.addQuery("/item", request -> new Item(request.getParameter("name"), 1));
    var item = new Item("milk", 1);
    assertThat(client.postJson(process.getAdminAddress(), "/item", item, Item.class).join())
        .isEqualTo(item);
    assertThat(client.getJson(process.getAdminAddress(), "/item?name=milk", Item.class).join())
        .isEqualTo(item);
    assertThatThrownBy(client.getText(process.getAdminAddress(), "/item")::join)
        .hasMessageContainingAll("400", "'name'");
  }

  @ParameterizedTest
  @CsvSource({
    "POST /clear, Host: localhost:9080, 200",
    "POST /clear, Host: [::1]:9080, 200",
    "POST /clear, Sec-Fetch-Site: same-origin, 200",
    "POST /clear, Sec-Fetch-Site: same-site, 403",
    "POST /clear, Origin: https://other.test, 403",
    "POST /clear, Origin: null, 403",
    "GET /metrics, Host: rebound.test:9080, 403",
    "GET /clear, Host: 127.0.0.1, 405",
    "GET /absent, Host: 127.0.0.1, 404"
  })
  void checksOriginHostAndMethod(String request, String header, int expectedStatusCode)
      throws Exception {
    process.admin.addAction("/clear", _ -> true);
    assertThat(
            fetchResponse(process.admin.getAddress(), formatRequest(request, header))
                .getStatusCode())
        .isEqualTo(expectedStatusCode);
  }
}
