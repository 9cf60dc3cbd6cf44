package dev.pulsecache.http;

import static dev.pulsecache.http.server.RawHttpClient.formatRequest;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.WriteEndpoint;
import dev.pulsecache.config.TlsConfig;
import dev.pulsecache.http.server.RawHttpClient;
import dev.pulsecache.transport.DevelopmentCertificates;
import dev.pulsecache.transport.TlsCredentials;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(180)
class GatewayLimitsKnownIssuesTest {
  record SlowRequest(int value) {
    static final CountDownLatch started = new CountDownLatch(1);
    static final CompletableFuture<Void> released = new CompletableFuture<>();

    SlowRequest {
      if (value == 987) {
        started.countDown();
        released.join();
      }
    }
  }

  @Test
  @ExpectedToFail(
      value = "Request constructors run on the event loop",
      withExceptions = AssertionError.class)
  void keepsLoopRunningDuringSlowRequestConstructor() throws Exception {
    try (var shop =
            new GatewayProcess(
                "",
                registry ->
                    registry.addRead(
                        ReadEndpoint.of("shop.get", SlowRequest.class, Integer.class),
                        (_, _) -> 0));
        var client = new RawHttpClient(shop.gateway.getAddress())) {
      client.sendText(formatRequest("GET /shop/get?value=987"));
      try {
        SlowRequest.started.await();
        assertThat(shop.loop.submit(() -> true)).succeedsWithin(Duration.ofSeconds(1));
      } finally {
        SlowRequest.released.complete(null);
      }
    }
  }

  @Test
  @ExpectedToFail(
      value = "A disconnect drops pipelined writes that have not started",
      withExceptions = AssertionError.class)
  void runsPipelinedWritesAfterDisconnect() throws Exception {
    var runs = new Semaphore(0);
    var disconnected = new CountDownLatch(1);
    try (var shop =
        new GatewayProcess(
            "request_timeout: 60s",
            registry ->
                registry.addWrite(
                    WriteEndpoint.of("shop.add", Void.class, Integer.class),
                    (_, _) -> {
                      runs.release();
                      disconnected.await();
                      return 0;
                    }))) {
      try (var socket =
          new Socket(InetAddress.getLoopbackAddress(), shop.gateway.getAddress().getPort())) {
        socket.setSoLinger(true, 0);
        socket.getOutputStream().write(formatRequest("POST /shop/add").repeat(20).getBytes(UTF_8));
        runs.acquire();
      }
      disconnected.countDown();

      assertThat(runs.tryAcquire(19, 1, TimeUnit.SECONDS)).isTrue();
    }
  }

  @Test
  @ExpectedToFail(
      value = "A pause of the gateway counts toward the TLS handshake timeout",
      withExceptions = AssertionError.class)
  void completesHandshakeAfterPause(@TempDir Path directory) throws Exception {
    TlsConfig files = DevelopmentCertificates.createFiles(directory, "test", List.of("127.0.0.1"));
    var factory = new TlsCredentials("test", files).getJdkClientContext().getSocketFactory();
    String yaml =
        "security: {tls: {certificate: %s, private_key: %s, trusted_certificates: %s}}"
            .formatted(
                files.certificateFile(), files.privateKeyFile(), files.trustedCertificatesFile());
    try (var shop = new GatewayProcess(yaml);
        var socket =
            new Socket(InetAddress.getLoopbackAddress(), shop.gateway.getAddress().getPort());
        var laterSocket =
            (SSLSocket) factory.createSocket(socket.getInetAddress(), socket.getPort());
        var tlsSocket =
            (SSLSocket) factory.createSocket(socket, "127.0.0.1", socket.getPort(), true)) {
      laterSocket.startHandshake(); // Proves that the first connection has been accepted.
      var paused = new CountDownLatch(1);
      shop.loop.execute(
          () -> {
            paused.countDown();
            new CompletableFuture<>().completeOnTimeout(true, 10_200, TimeUnit.MILLISECONDS).join();
          });
      paused.await();

      assertThatNoException()
          .isThrownBy(
              () -> {
                var client = new RawHttpClient(tlsSocket);
                client.sendText(formatRequest("GET /shop/zeros?value=1"));
                client.readResponse();
              });
    }
  }
}
