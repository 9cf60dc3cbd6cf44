package dev.pulsecache.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.api.BugDetectors;
import com.code_intelligence.jazzer.junit.FuzzTest;
import com.code_intelligence.jazzer.mutation.annotation.NotNull;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.provider.ValueSource;

class GatewayFuzzTest {
  @AutoClose private static GatewayProcess process;

  @BeforeAll
  static void startProcess() throws IOException {
    process = new GatewayProcess("");
  }

  /** After any input and a half-close, the gateway ends the connection with no internal error. */
  @ValueSource(
      strings = {
        "GET /shop/echo?name=%C3%A9&count=1 HTTP/1.1\r\ntraceparent: 00-1\r\n\r\nHEAD /shop/now HTTP/1.0\r\n\r\n",
        "POST /shop/add HTTP/1.1\r\nContent-Length: 22\r\n\r\n{\"name\":\"a\",\"count\":2}",
        "POST /shop/add HTTP/1.1\r\nExpect: 100-continue\r\nTransfer-Encoding: chunked\r\n\r\n4\r\nnull\r\n0\r\na: b\r\n\r\n"
      })
  @FuzzTest(maxDuration = "2m")
  void fuzzRequestStream(@NotNull String requests) throws IOException {
    InetSocketAddress address = process.gateway.getAddress();
    try (var _ = BugDetectors.allowNetworkConnections((_, port) -> port == address.getPort());
        var socket = new Socket(address.getAddress(), address.getPort())) {
      socket.setSoTimeout(60_000);
      socket.getOutputStream().write(requests.getBytes(UTF_8));
      socket.shutdownOutput();
      assertThat(socket.getInputStream().readAllBytes())
          .asString(ISO_8859_1)
          .matches("(?s)(HTTP/1\\.1 .*)?")
          .doesNotContain("\"Internal error");
    }
  }
}
