package dev.pulsecache.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.locks.Lock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class ZoneDrainTest {
  @Test
  @Timeout(600)
  void drainsAndUndrainsAZoneUnderLoad(@TempDir Path directory) throws Exception {
    var pulse = new PulseCli(directory);
    try (var cluster = new LedgerCluster(pulse)) {
      cluster.start(
          """
          zones: [a, b, c]
          services: {gateway: {entry: true, instances: 3}, ledger: {instances: 3}}
          store: {shards: 1, replicas: 3}
          """);
      PulseCli.Result unknown = pulse.runCommand("zone", "drain", "d");
      assertThat(unknown.exitStatus()).isEqualTo(2);
      assertThat(unknown.errorOutput()).contains("zone \"d\"", "[a, b, c]");

      Lock rotation = cluster.getRotationLock("gateway-0");
      rotation.lock();
      try {
        assertThat(pulse.getOutput("zone", "drain", "a")).contains("Zone a is drained");
        assertThat(pulse.getProcesses())
            .filteredOn(process -> process.get("id").asString().endsWith("-0"))
            .hasSize(3)
            .noneMatch(process -> process.path("leader").asBoolean())
            .noneMatch(process -> process.has("service") && process.get("ready").asBoolean());
        assertThat(pulse.runCommand("zone", "drain", "b").errorOutput())
            .contains("shard 0 would stop");
        assertThat(pulse.runCommand("stop", "store-0-2").errorOutput())
            .contains("shard 0 would stop");
        assertThat(pulse.getOutput("zone", "undrain", "a")).contains("Zone a serves again");
      } finally {
        rotation.unlock();
      }

      cluster.verifyHistory();
    }
  }
}
