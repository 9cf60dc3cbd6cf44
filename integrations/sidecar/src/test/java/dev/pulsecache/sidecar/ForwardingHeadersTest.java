package dev.pulsecache.sidecar;

import static dev.pulsecache.sidecar.TestSidecar.sendResponse;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.store.StoreCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What the application of an entry sidecar learns about its client. */
class ForwardingHeadersTest extends SidecarTestBase {
  private final AtomicInteger runCount = new AtomicInteger();

  @ParameterizedTest
  @ValueSource(strings = {"GET /constant/a", "GET /unlisted", "POST /unlisted"})
  void addsAddressOfClient(String request) throws IOException {
    restartSidecar(Map.of());
    shop.fetchUntilHit("/constant/a");
    for (String address : List.of("127.0.0.2", "127.0.0.3", "127.0.0.2")) {
      assertThat(sendFrom(address, request, "Connection: X-Forwarded-For"))
          .contains("X-Forwarded-For=" + address + ";Forwarded=for=" + address + ";\r\n");
    }
  }

  @Test
  @ExpectedToFail(
      value = "The sidecar connects from loopback",
      withExceptions = AssertionError.class)
  void applicationDoesNotSeeClientAsLocalhost() throws IOException {
    shop.addRoute(
        "/peer",
        exchange ->
            sendResponse(exchange, 200, "peer=" + exchange.getRemoteAddress().getAddress()));

    assertThat(sendFrom("127.0.0.2", "GET /peer")).doesNotContain("peer=/127.0.0.1");
  }

  @Test
  void removesClaimsOfUntrustedClient() throws IOException {
    restartSidecar(Map.of("trusted_proxies", List.of("127.0.0.4/30", "::1")));
    assertThat(
            sendFrom(
                "127.0.0.3",
                "GET /unlisted",
                "X-Forwarded-For: 10.0.0.1",
                "X_Forwarded_For: 10.0.0.1",
                "Forwarded: for=10.0.0.1",
                "X-Real-IP: 10.0.0.1",
                "X-Forwarded-Proto: https"))
        .contains(
            "X-Forwarded-For=192.0.0.8, 127.0.0.3;Forwarded=for=192.0.0.8, for=127.0.0.3;\r\n");
  }

  @Test
  void extendsClaimsOfTrustedProxy() throws IOException {
    restartSidecar(Map.of("trusted_proxies", List.of("127.0.0.4/30")));
    assertThat(
            sendFrom(
                "127.0.0.7",
                "GET /unlisted",
                "X-Forwarded-For: 10.0.0.1",
                "X-Forwarded-Proto: https"))
        .contains("X-Forwarded-For=10.0.0.1, 127.0.0.7;X-Forwarded-Proto=https;\r\n");
    assertThat(sendFrom("127.0.0.7", "GET /unlisted", "Forwarded: for=10.0.0.1;proto=https"))
        .contains("Forwarded=for=10.0.0.1;proto=https, for=127.0.0.7;\r\n");
  }

  @Test
  void hidesIgnoredAddressOnlyFromCacheableRequests() throws IOException {
    restartSidecar(Map.of("ignored_headers", List.of("X-Forwarded-For")));
    String hidden = "X-Forwarded-For=192.0.0.8;Forwarded=for=192.0.0.8;\r\n";
    StoreCluster.waitUntil(() -> sendFrom("127.0.0.2", "GET /constant/a").contains("pulse; hit"));
    StoreCluster.waitUntil(() -> sendFrom("127.0.0.3", "GET /constant/a").contains("pulse; hit"));

    assertThat(sendFrom("127.0.0.3", "GET /constant/a")).contains(hidden);
    assertThat(runCount).hasValue(1);
    assertThat(sendFrom("127.0.0.3", "POST /unlisted")).contains("X-Forwarded-For=127.0.0.3;");
  }

  @Test
  void removesIgnoredAddressThatApplicationRelays() throws IOException {
    restartSidecar(Map.of("ignored_headers", List.of("X-Forwarded-For")));
    var response =
        shop.sendRequest(
            shop.proxyAddress,
            "GET /http://shop/constant/a",
            "",
            "Pulse-Context",
            "none",
            "X-Forwarded-For",
            "10.0.0.1",
            "Forwarded",
            "for=10.0.0.1;host=tenant.example");

    assertThat(response.statusCode()).isEqualTo(200);
    assertThat(response.body()).contains("host=tenant.example").doesNotContain("10.0.0.1");
  }

  /** Brave reads baggage only beside a trace. */
  @Test
  void addsConstantTraceToCacheableRequestWithBaggage() {
    shop.addRoute(
        "/constant/trace",
        exchange -> {
          exchange.getResponseHeaders().set("Cache-Control", "public");
          sendResponse(exchange, 200, "" + exchange.getRequestHeaders().getFirst("traceparent"));
        });
    String traceparent = "00-" + "a".repeat(32) + "-" + "b".repeat(16) + "-01";
    assertThat(shop.fetchUntilHit("/constant/trace", "traceparent", traceparent, "baggage", "a=1"))
        .matches("00-0+1-0+1-00");
  }

  @ParameterizedTest
  @ValueSource(strings = {"10.1", "10.0.0.0/33", "proxy.example", "10.0.0.0/-1"})
  void refusesInvalidRange(String range) {
    String text =
        "{services: {shop: {sidecar: {application_port: 1, proxy_port: 2, trusted_proxies: ['%s']}}}}"
            .formatted(range);
    assertThatThrownBy(() -> ClusterFile.parse(text).getConfig())
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContainingAll("trusted_proxies", range);
  }

  private void restartSidecar(Map<String, ?> settings) throws IOException {
    shop.close();
    shop = new TestSidecar(store, settings);
    shop.addRoute(
        "/",
        exchange -> {
          runCount.incrementAndGet();
          String headers =
              Stream.of(
                      "X-Forwarded-For",
                      "Forwarded",
                      "X-Forwarded-Proto",
                      "X-Real-IP",
                      "X_Forwarded_For")
                  .filter(exchange.getRequestHeaders()::containsKey)
                  .map(name -> name + "=" + exchange.getRequestHeaders().getFirst(name) + ";")
                  .collect(Collectors.joining());
          sendResponse(exchange, 200, headers + "\r\n");
        });
  }

  /** Returns the whole response to a client at the loopback address {@code address}. */
  private String sendFrom(String address, String request, String... headerLines)
      throws IOException {
    try (var socket =
        new Socket(
            InetAddress.getLoopbackAddress(),
            shop.httpAddress.port(),
            InetAddress.ofLiteral(address),
            0)) {
      String head =
          Stream.concat(Stream.of("Host: shop", "Connection: close"), Stream.of(headerLines))
              .collect(Collectors.joining("\r\n", request + " HTTP/1.1\r\n", "\r\n\r\n"));
      socket.getOutputStream().write(head.getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }
}
