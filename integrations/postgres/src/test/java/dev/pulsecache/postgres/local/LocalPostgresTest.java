package dev.pulsecache.postgres.local;

import static dev.pulsecache.store.StoreCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class LocalPostgresTest {
  @Test
  void stopsAfterItsOwnerIsKilled() throws Exception {
    assumeTrue(LocalPostgres.isInstalled() || "true".equals(System.getenv("CI")));
    LocalPostgres server = LocalPostgres.allocateServer(List.of());
    try (AutoCloseable _ = server::deleteServer) {
      server.initializeData();
      server.startProcess();
      Process owner =
          new ProcessBuilder(
                  Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                  "--class-path",
                  System.getProperty("java.class.path"),
                  getClass().getName(),
                  server.directory().toString())
              .start();
      assertThat(owner.inputReader(UTF_8).readLine()).isEqualTo("started");
      assertThat(server.runPsql("SELECT 1")).isEqualTo("1");

      owner.destroyForcibly();

      waitUntil(() -> server.findProcess().isEmpty());
    }
  }

  /** Owns the server in the directory {@code arguments[0]}. */
  public static void main(String[] arguments) throws IOException {
    new LocalPostgres(Path.of(arguments[0]), new InetSocketAddress(0), List.of())
        .stopAfterJvmExit();
    System.out.println("started");
    var _ = System.in.read();
  }
}
