package dev.pulsecache.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RollingTlsChangeTest {
  /** Turning TLS off passes through the same pairs of modes. */
  @Test
  void rollingRestartsTurnTlsOnWithoutAFailedRequest(@TempDir Path directory) throws Exception {
    var pulse = new PulseCli(directory);
    try (var cluster = new LedgerCluster(pulse)) {
      cluster.start(/* shardCount= */ 1);
      Path clusterFile = directory.resolve(".pulse/cluster.yaml");
      String text =
          Files.readString(clusterFile)
              + pulse.getOutput(
                  "certificates",
                  "--cluster",
                  "ledger",
                  "--output-dir",
                  directory.resolve("tls").toString())
              + "    gateway: plaintext\n";
      for (String mode : List.of("allow", "prefer", "require")) {
        Files.writeString(clusterFile, text + "    mode: " + mode + "\n");
        pulse.getOutput("cache", "status"); // The new mode reaches processes of the previous one.
        cluster.restartProcesses(pulse, cluster.listIds());
      }
      cluster.verifyHistory();
      assertThat(pulse.getProcess("store-0-0").get("admin_url").asString()).startsWith("https://");
    }
  }
}
