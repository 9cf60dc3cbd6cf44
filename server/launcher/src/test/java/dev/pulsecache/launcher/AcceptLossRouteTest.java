package dev.pulsecache.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.sun.net.httpserver.HttpServer;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.http.AdminClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

final class AcceptLossRouteTest {
  private final List<HttpServer> servers = new ArrayList<>();
  private final List<String> methods = new CopyOnWriteArrayList<>();

  @AfterEach
  void stopServers() {
    servers.forEach(server -> server.stop(0));
  }

  @Test
  void tellsNoReplicaWhileOneDoesNotAnswer() throws IOException {
    List<String> replicas = new ArrayList<>();
    for (int index = 1; index <= 3; index++) {
      replicas.add(
          "{id: r%1$d, link: '127.0.0.1:1%1$d', raft: '127.0.0.1:2%1$d', admin: '127.0.0.1:%2$d', data_directory: /unused/r%1$d}"
              .formatted(index, startServer(/* answers= */ index < 3)));
    }
    ClusterConfig config =
        ClusterFile.parse("store: {shards: [{replicas: %s}]}".formatted(replicas)).getConfig();

    try (var client = new AdminClient(config, Duration.ofSeconds(3))) {
      assertThatIOException()
          .isThrownBy(() -> AcceptLossRoute.acceptLoss(client, config.store().shards().getFirst()))
          .withMessageContaining("must be running");
    }

    assertThat(methods).doesNotContain("POST");
  }

  private int startServer(boolean answers) throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    servers.add(server);
    server.createContext(
        "/",
        exchange -> {
          methods.add(exchange.getRequestMethod());
          if (answers) {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(new byte[] {'t', 'r', 'u', 'e'});
            exchange.close();
          }
        });
    server.start();
    return server.getAddress().getPort();
  }
}
