package dev.pulsecache.dashboard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DashboardServerTest {
  @ParameterizedTest
  @CsvSource({
    "GET /state, localhost, same-origin, 200",
    "GET /state, localhost, cross-site, 403",
    "GET /state, other.example, same-origin, 403",
    "POST /state, localhost, same-origin, 405",
    "GET /missing, localhost, none, 404",
  })
  void servesOnlySameOriginQueriesOnLoopback(
      String request, String host, String fetchSite, int expectedStatus) throws IOException {
    try (var cluster = new StubCluster();
        var socket =
            new Socket(InetAddress.getLoopbackAddress(), URI.create(cluster.getUrl()).getPort())) {
      String head =
          "%s HTTP/1.1\r\nHost: %s\r\nSec-Fetch-Site: %s\r\n\r\n"
              .formatted(
                  request.replace("/", URI.create(cluster.getUrl()).getPath()), host, fetchSite);
      socket.getOutputStream().write(head.getBytes(UTF_8));

      assertThat(socket.getInputStream().readNBytes(12))
          .asString(UTF_8)
          .isEqualTo("HTTP/1.1 " + expectedStatus);
    }
  }

  @Test
  void refusesStateWithoutToken() throws IOException {
    try (var cluster = new StubCluster();
        var socket =
            new Socket(InetAddress.getLoopbackAddress(), URI.create(cluster.getUrl()).getPort())) {
      socket
          .getOutputStream()
          .write("GET /state HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(UTF_8));

      assertThat(socket.getInputStream().readNBytes(12)).asString(UTF_8).isEqualTo("HTTP/1.1 403");
    }
  }
}
