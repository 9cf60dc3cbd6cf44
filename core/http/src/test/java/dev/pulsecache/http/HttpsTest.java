package dev.pulsecache.http;

import static dev.pulsecache.http.server.RawHttpClient.formatRequest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.pulsecache.config.TlsConfig;
import dev.pulsecache.http.server.RawHttpClient;
import dev.pulsecache.transport.DevelopmentCertificates;
import dev.pulsecache.transport.TlsCredentials;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class HttpsTest {
  @TempDir private static Path directory;
  private static TlsConfig files;
  private static SSLContext memberContext;
  private static SSLContext anonymousContext;

  @BeforeAll
  static void createCertificates() throws Exception {
    files = DevelopmentCertificates.createFiles(directory, "test", List.of("127.0.0.1"));
    memberContext = new TlsCredentials("test", files).getJdkClientContext();
    var builder =
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.JDK)
            .trustManager(files.trustedCertificatesFile().toFile());
    anonymousContext = ((JdkSslContext) builder.build()).context();
  }

  @Test
  void adminRoutesRequireACertificateButProbesDoNot() throws Exception {
    try (GatewayProcess process = startProcess("");
        var client = new AdminClient(process.config, Duration.ofSeconds(60))) {
      process.admin.addQuery("/state", _ -> 7);
      String url = "https://" + process.getAdminAddress();
      assertThat(client.getJson(process.getAdminAddress(), "/state", Integer.class).join())
          .isEqualTo(7);
      assertThat(fetchResponse(anonymousContext, url + "/state").statusCode()).isEqualTo(403);
      assertThat(fetchResponse(anonymousContext, url + "/readyz").statusCode()).isEqualTo(200);
    }
  }

  @Test
  void gatewayRequiresACertificateByDefault() throws Exception {
    try (GatewayProcess process = startProcess("")) {
      assertGatewayServes(process, memberContext);
      assertThatIOException().isThrownBy(() -> assertGatewayServes(process, anonymousContext));
    }
  }

  @Test
  void clientCertificateIsAcceptedOnlyByTheGateway() throws Exception {
    var builder =
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.JDK)
            .keyManager(
                directory.resolve("client-certificate.pem").toFile(),
                directory.resolve("client-key.pem").toFile())
            .trustManager(files.trustedCertificatesFile().toFile());
    SSLContext clientContext = ((JdkSslContext) builder.build()).context();
    try (GatewayProcess process = startProcess("")) {
      process.admin.addQuery("/state", _ -> 7);
      String url = "https://" + process.getAdminAddress() + "/state";

      assertGatewayServes(process, clientContext);
      assertThatIOException().isThrownBy(() -> fetchResponse(clientContext, url));
      assertThat(fetchResponse(memberContext, url).statusCode()).isEqualTo(200);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void idleAnonymousConnectionsDoNotBlockProbes(boolean completesHandshake) throws Exception {
    List<Socket> sockets = new ArrayList<>();
    try (GatewayProcess process = startProcess("");
        var member = new RawHttpClient(connectToAdmin(process, memberContext))) {
      member.sendText(formatRequest("GET /healthz"));
      assertThat(member.readResponse().getStatusCode()).isEqualTo(200);
      for (int count = 0; count < 300; count++) {
        SSLSocket socket = connectToAdmin(process, anonymousContext);
        sockets.add(socket);
        if (completesHandshake) {
          socket.startHandshake();
        }
      }

      String url = "https://" + process.getAdminAddress() + "/healthz";
      assertThat(fetchResponse(anonymousContext, url).statusCode()).isEqualTo(200);
      member.sendText(formatRequest("GET /healthz"));
      assertThat(member.readResponse().getStatusCode()).isEqualTo(200);
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  private static SSLSocket connectToAdmin(GatewayProcess process, SSLContext context)
      throws IOException {
    return (SSLSocket)
        context
            .getSocketFactory()
            .createSocket(InetAddress.getLoopbackAddress(), process.admin.getAddress().getPort());
  }

  @Test
  void gatewayServesAnyClientIfConfigured() throws Exception {
    for (String mode : List.of("server", "plaintext")) {
      try (GatewayProcess process = startProcess(", gateway: " + mode)) {
        assertGatewayServes(process, anonymousContext);
      }
    }
  }

  @Test
  void answersPipelinedWritesWithoutFurtherInput() throws Exception {
    try (GatewayProcess process = startProcess("");
        var client =
            new RawHttpClient(
                memberContext
                    .getSocketFactory()
                    .createSocket(
                        InetAddress.getLoopbackAddress(),
                        process.gateway.getAddress().getPort()))) {
      client.sendText(formatRequest("POST /shop/sleep?value=1").repeat(5));
      for (int index = 0; index < 5; index++) {
        assertThat(client.readResponse().body()).isEqualTo("1");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void answersClientThatHasHalfClosed(boolean closesTcpOutput) throws Exception {
    try (GatewayProcess process = startProcess("");
        var socket =
            new Socket(InetAddress.getLoopbackAddress(), process.gateway.getAddress().getPort()) {
              @Override
              public void shutdownOutput() throws IOException {
                if (closesTcpOutput) {
                  super.shutdownOutput();
                }
              }
            };
        var client =
            new RawHttpClient(
                memberContext
                    .getSocketFactory()
                    .createSocket(socket, "127.0.0.1", socket.getPort(), true))) {
      client.sendText(
          formatRequest("POST /shop/sleep?value=2000")
              + formatRequest("GET /shop/zeros?value=1000000"));
      client.shutdownOutput();

      assertThat(client.readResponse().body()).isEqualTo("2000");
      assertThat(client.readResponse().body()).hasSizeGreaterThanOrEqualTo(1_000_000);
      assertThatIOException().isThrownBy(client::readResponse).isInstanceOf(EOFException.class);
    }
  }

  private static GatewayProcess startProcess(String extraTlsFields) throws IOException {
    return new GatewayProcess(
        """
        request_timeout: 60s
        security: {tls: {certificate: %s, private_key: %s, trusted_certificates: %s%s}}
        """
            .formatted(
                files.certificateFile(),
                files.privateKeyFile(),
                files.trustedCertificatesFile(),
                extraTlsFields));
  }

  private static void assertGatewayServes(GatewayProcess process, SSLContext context)
      throws Exception {
    String url =
        "%s://127.0.0.1:%d/shop/zeros?value=1000000"
            .formatted(
                process.config.security().getGatewayScheme(),
                process.gateway.getAddress().getPort());
    assertThat(fetchResponse(context, url).body()).hasSize(1_000_000);
  }

  private static HttpResponse<byte[]> fetchResponse(SSLContext context, String url)
      throws Exception {
    try (var client = HttpClient.newBuilder().sslContext(context).build()) {
      return client.send(
          HttpRequest.newBuilder(URI.create(url)).build(), HttpResponse.BodyHandlers.ofByteArray());
    }
  }
}
