package dev.pulsecache.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class ReplicaChangeTest {
  @Test
  @Timeout(600)
  void addsAndReplacesReplicasUnderLoad(@TempDir Path directory) throws Exception {
    var pulse = new PulseCli(directory);
    try (var cluster = new LedgerCluster(pulse)) {
      cluster.start(/* shardCount= */ 1);

      pulse.getOutput("store", "add-replicas");
      pulse.getOutput("stop", "store-0-0");
      assertThat(pulse.getOutput("store", "replace-replica", "store-0-1")).contains("is ready");
      pulse.getOutput("stop", "store-0-2");

      assertThat(pulse.runCommand("stop", "store-0-3").errorOutput())
          .contains("shard 0 would stop", "--force");
      cluster.verifyHistory();
    }
  }
}
