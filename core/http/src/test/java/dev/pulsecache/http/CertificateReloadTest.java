package dev.pulsecache.http;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pulsecache.config.Address;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.config.TlsConfig;
import dev.pulsecache.transport.ChannelCustomizer;
import dev.pulsecache.transport.DevelopmentCertificates;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificateReloadTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @TempDir Path directory;

  @Test
  void changesTheAuthorityWithoutARestart() throws Exception {
    TlsConfig live =
        DevelopmentCertificates.createFiles(directory.resolve("live"), "test", List.of());
    TlsConfig next =
        DevelopmentCertificates.createFiles(directory.resolve("next"), "test", List.of());
    try (var host = new ProcessHost(createConfig(live), ChannelCustomizer.NONE);
        var reloadingClient = new AdminClient(createConfig(live), TIMEOUT);
        var newClient = new AdminClient(createConfig(next), TIMEOUT)) {
      host.bindTo(host.getMeterRegistry());
      AdminServer server = host.startAdminServer(Address.ofLoopback(0), () -> true);
      Address address = Address.ofLoopback(server.getAddress().getPort());
      assertThat(getExpiry(host, "certificate")).isEqualTo(readExpiry(live.certificateFile()));
      assertThat(newClient.isReady(address).join()).isFalse();

      Files.write(
          live.trustedCertificatesFile(),
          Files.readAllBytes(next.trustedCertificatesFile()),
          APPEND);
      Files.copy(next.certificateFile(), live.certificateFile(), REPLACE_EXISTING);
      await().atMost(TIMEOUT).until(() -> hasReloadFailed(host));
      assertThat(reloadingClient.isReady(address).join()).isTrue();

      Files.copy(next.privateKeyFile(), live.privateKeyFile(), REPLACE_EXISTING);
      await().atMost(TIMEOUT).until(() -> !hasReloadFailed(host));
      assertThat(newClient.isReady(address).join()).isTrue();
      assertThat(getExpiry(host, "certificate")).isEqualTo(readExpiry(next.certificateFile()));
      assertThat(getExpiry(host, "authority"))
          .isEqualTo(readExpiry(next.trustedCertificatesFile()));
      // Its first connection is still open, so only another server shows that the client reloaded.
      AdminServer second = host.startAdminServer(Address.ofLoopback(0), () -> true);
      await()
          .atMost(TIMEOUT)
          .until(
              () ->
                  reloadingClient
                      .isReady(Address.ofLoopback(second.getAddress().getPort()))
                      .join());
    }
  }

  private static boolean hasReloadFailed(ProcessHost host) {
    return host.getMeterRegistry().get("pulse.tls.reload.failed").gauge().value() > 0;
  }

  private static long getExpiry(ProcessHost host, String kind) {
    return (long)
        host.getMeterRegistry().get("pulse.tls.expiry.timestamp").tag("kind", kind).gauge().value();
  }

  private static long readExpiry(Path file) throws Exception {
    try (InputStream input = Files.newInputStream(file)) {
      var certificate =
          (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input);
      return certificate.getNotAfter().toInstant().getEpochSecond();
    }
  }

  private static ClusterConfig createConfig(TlsConfig files) {
    return ClusterFile.parse(
            "name: test\nsecurity: {tls: {certificate: %s, private_key: %s, trusted_certificates: %s}}"
                .formatted(
                    files.certificateFile(),
                    files.privateKeyFile(),
                    files.trustedCertificatesFile()))
        .getConfig();
  }
}
