package dev.pulsecache.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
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

      var concurrentStop = new FutureTask<>(() -> pulse.runCommand("stop", "store-0-2"));
      Thread.startVirtualThread(concurrentStop);
      assertThat(List.of(pulse.runCommand("stop", "store-0-3"), concurrentStop.get()))
          .filteredOn(result -> result.exitStatus() != 0)
          .singleElement()
          .satisfies(
              result -> assertThat(result.errorOutput()).contains("shard 0 would stop", "--force"));
      cluster.verifyHistory();
    }
  }
}
