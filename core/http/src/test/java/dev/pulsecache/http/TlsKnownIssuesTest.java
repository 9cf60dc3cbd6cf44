package dev.pulsecache.http;

import static dev.pulsecache.http.server.RawHttpClient.formatRequest;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.pulsecache.config.TlsConfig;
import dev.pulsecache.http.server.RawHttpClient;
import dev.pulsecache.transport.DevelopmentCertificates;
import dev.pulsecache.transport.TlsCredentials;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(180)
class TlsKnownIssuesTest {
  @Test
  @ExpectedToFail(
      value = "The TLS engine closes its output when it receives close_notify",
      withExceptions = AssertionError.class)
  void answersClientThatHasHalfClosed(@TempDir Path directory) throws Exception {
    TlsConfig files = DevelopmentCertificates.createFiles(directory, "test", List.of("127.0.0.1"));
    var factory = new TlsCredentials("test", files).getJdkClientContext().getSocketFactory();
    String yaml =
        "security: {tls: {certificate: %s, private_key: %s, trusted_certificates: %s}}"
            .formatted(
                files.certificateFile(), files.privateKeyFile(), files.trustedCertificatesFile());
    try (var shop = new GatewayProcess(yaml);
        var client =
            new RawHttpClient(
                factory.createSocket(
                    InetAddress.getLoopbackAddress(), shop.gateway.getAddress().getPort()))) {
      client.sendText(formatRequest("POST /shop/sleep?value=2000"));
      client.shutdownOutput();

      assertThatNoException().isThrownBy(client::readResponse);
    }
  }
}
