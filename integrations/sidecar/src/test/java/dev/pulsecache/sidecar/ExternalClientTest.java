package dev.pulsecache.sidecar;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The outside hosts are servers of this test on loopback. */
class ExternalClientTest extends SidecarTestBase {
  private static final String PASSWORD = "password";

  @Test
  void forwardsTargetsByteForByteAndRepeatsAReadOnAClosedConnection() throws Exception {
    try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      server.setSoTimeout(60_000);
      String origin = "http://127.0.0.1:" + server.getLocalPort();
      Socket previousConnection = null;
      for (String target :
          List.of("/a?stops=depot|shop", "/{b}?q={c}^2", "/[1]?d=%zz&e=\"\u00e9`")) {
        var response = sendOutbound("GET /" + origin + target);
        if (previousConnection != null) {
          previousConnection.close();
        }
        previousConnection = server.accept();
        var reader =
            new BufferedReader(
                new InputStreamReader(previousConnection.getInputStream(), ISO_8859_1));

        assertThat(reader.lines().takeWhile(line -> !line.isEmpty()))
            .containsExactly(
                "GET " + target + " HTTP/1.1", "Host: 127.0.0.1:" + server.getLocalPort());

        previousConnection
            .getOutputStream()
            .write("HTTP/1.1 200 OK\r\nContent-Length: 4\r\n\r\ntext".getBytes(ISO_8859_1));
        assertThat(response.join()).startsWith("HTTP/1.1 200").endsWith("text");
      }
      previousConnection.close();
    }
  }

  @Test
  void httpsNeedsATrustedCertificateForTheHost(@TempDir Path directory) throws Exception {
    SSLContext context = createLocalhostContext(directory.resolve("keys.p12"));
    SSLContext defaultContext = SSLContext.getDefault();
    var server = HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setHttpsConfigurator(new HttpsConfigurator(context));
    server.createContext(
        "/",
        exchange ->
            TestSidecar.sendResponse(
                exchange, 200, new String(exchange.getRequestBody().readAllBytes(), ISO_8859_1)));
    server.start();
    String request = "POST /https://%s:" + server.getAddress().getPort() + "/";
    try {
      assertThat(shop.sendOutbound(request.formatted("localhost"), "text", "none").statusCode())
          .isEqualTo(502);
      SSLContext.setDefault(context);
      assertThat(shop.sendOutbound(request.formatted("localhost"), "text", "none").body())
          .isEqualTo("text");
      assertThat(shop.sendOutbound(request.formatted("127.0.0.1"), "text", "none").statusCode())
          .isEqualTo(502);
    } finally {
      SSLContext.setDefault(defaultContext);
      server.stop(0);
    }
  }

  /** The JDK's client would refuse these targets. */
  private CompletableFuture<String> sendOutbound(String request) {
    return CompletableFuture.supplyAsync(
        () -> {
          try (var socket = new Socket(shop.proxyAddress.host(), shop.proxyAddress.port())) {
            String head =
                " HTTP/1.1\r\nHost: localhost\r\nPulse-Context: none\r\nConnection: close\r\n\r\n";
            socket.getOutputStream().write((request + head).getBytes(ISO_8859_1));
            return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
          } catch (IOException e) {
            return e.toString();
          }
        },
        Thread::startVirtualThread);
  }

  /** Returns a context that has and trusts only a self-signed certificate for localhost. */
  private static SSLContext createLocalhostContext(Path file) throws Exception {
    String keytool = Path.of(System.getProperty("java.home"), "bin", "keytool").toString();
    var command =
        new ProcessBuilder(
            keytool,
            "-genkeypair",
            "-keyalg",
            "EC",
            "-dname",
            "CN=localhost",
            "-ext",
            "SAN=dns:localhost",
            "-keystore",
            file.toString(),
            "-storepass",
            PASSWORD);
    assertThat(command.start().waitFor()).isZero();
    var keys = KeyStore.getInstance(file.toFile(), PASSWORD.toCharArray());
    var keyManagers = KeyManagerFactory.getInstance("PKIX");
    keyManagers.init(keys, PASSWORD.toCharArray());
    var trustManagers = TrustManagerFactory.getInstance("PKIX");
    trustManagers.init(keys);
    var context = SSLContext.getInstance("TLS");
    context.init(keyManagers.getKeyManagers(), trustManagers.getTrustManagers(), null);
    return context;
  }
}
