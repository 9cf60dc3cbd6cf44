package dev.pulsecache.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.config.PortAllocator;
import dev.pulsecache.config.ProcessConfig;
import dev.pulsecache.launcher.ProcessOptions;
import dev.pulsecache.launcher.PulseProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code pulse store backup} against replicas in this JVM. */
final class StoreBackupTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  private final List<PulseProcess> replicas = new ArrayList<>();
  @TempDir private Path directory;

  @Test
  void fileThatLacksAShardIsRefused() throws Exception {
    List<String> shards = List.of(describeShard(0), describeShard(1));
    ClusterConfig config = ClusterFile.read(writeClusterFile(shards)).getConfig();
    for (ProcessConfig replica : config.getProcesses()) {
      replicas.add(PulseProcess.start(config, replica, ProcessOptions.DEFAULT));
    }
    await().atMost(TIMEOUT).until(() -> replicas.stream().allMatch(PulseProcess::isReady));
    var cli = new PulseCli(directory);
    assertThat(cli.getOutput("store", "backup", "complete", "--config", "cluster.yaml"))
        .contains("Saved");

    Path file = writeClusterFile(shards.subList(0, 1));
    PulseCli.Result result =
        cli.runCommand("store", "backup", "partial", "--config", file.toString());

    assertThat(result.errorOutput()).contains("shard 0 of 2", "shard 0 of 1");
    assertThat(directory.resolve("partial")).doesNotExist();
  }

  @Test
  void terminatedBackupLeavesNoDirectory() throws Exception {
    Path file = writeClusterFile(List.of(describeShard(0)));
    Process backup =
        new PulseCli(directory)
            .createCommand("store", "backup", "partial", "--config", file.toString())
            .start();
    try {
      await().atMost(TIMEOUT).until(() -> Files.exists(directory.resolve("partial")));
    } finally {
      backup.destroy();
      backup.waitFor();
    }

    assertThat(directory.resolve("partial")).doesNotExist();
  }

  @AfterEach
  void stopReplicas() {
    replicas.forEach(PulseProcess::close);
  }

  private Path writeClusterFile(List<String> shards) throws IOException {
    return Files.writeString(
        directory.resolve("cluster.yaml"), "store: {shards: %s}".formatted(shards));
  }

  private static String describeShard(int shardIndex) throws IOException {
    List<String> entries = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      entries.add(
          "{id: %1$s, link: '%2$s', raft: '%3$s', admin: '%4$s', data_directory: %1$s}"
              .formatted(
                  "store-" + shardIndex + "-" + index,
                  PortAllocator.allocateAddress(),
                  PortAllocator.allocateAddress(),
                  PortAllocator.allocateAddress()));
    }
    return "{replicas: %s}".formatted(entries);
  }
}
