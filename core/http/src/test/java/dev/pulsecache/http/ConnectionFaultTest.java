package dev.pulsecache.http;

import static dev.pulsecache.http.server.RawHttpClient.formatRequest;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.pulsecache.api.WriteEndpoint;
import dev.pulsecache.config.TlsConfig;
import dev.pulsecache.http.server.RawHttpClient;
import dev.pulsecache.transport.DevelopmentCertificates;
import dev.pulsecache.transport.TlsCredentials;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class ConnectionFaultTest {
  @Test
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
