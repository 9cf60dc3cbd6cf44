package dev.pulsecache.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.config.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code pulse store reshard} against a local cluster. */
final class StoreReshardTest {
  @TempDir private Path directory;
  private PulseCli cli;

  @BeforeEach
  void startCluster() throws Exception {
    Files.writeString(
        directory.resolve("cluster.yaml"),
        "{store: {shards: 2}, jvm_options: [-Xmx128m, '-XX:TieredStopAtLevel=1']}");
    cli = new PulseCli(directory);
    cli.getOutput("up", "--config", "cluster.yaml", "--state-dir", "state");
  }

  @AfterEach
  void stopCluster() throws Exception {
    cli.getOutput("down", "--state-dir", "state");
  }

  @Test
  void secondCommandIsRefusedWhileOneRuns() throws Exception {
    Process first = createReshard(1).start();
    try {
      assertThat(first.inputReader(UTF_8).readLine()).startsWith("Moving");
      sendSignal(first, "-STOP");

      PulseCli.Result second = reshardStore(2);

      assertThat(second.errorOutput()).contains("another reshard is running");
      sendSignal(first, "-CONT");
      assertThat(first.waitFor()).isZero();
    } finally {
      first.destroyForcibly();
    }
  }

  @Test
  void refusedShardIsNotListed() throws Exception {
    assertThat(reshardStore(1).exitStatus()).isZero();
    for (int index = 0; index < 3; index++) {
      Files.move(
          directory.resolve("state/data/store-1-" + index), directory.resolve("removed" + index));
    }

    assertThat(reshardStore(2).exitStatus()).isNotZero();

    assertThat(
            ClusterFile.read(directory.resolve("state/cluster.yaml")).getConfig().store().shards())
        .hasSize(1);
  }

  private PulseCli.Result reshardStore(int shardCount) throws Exception {
    return cli.runCommand("store", "reshard", "--shards=" + shardCount, "--state-dir", "state");
  }

  private ProcessBuilder createReshard(int shardCount) {
    return cli.createCommand("store", "reshard", "--shards=" + shardCount, "--state-dir", "state")
        .redirectOutput(ProcessBuilder.Redirect.PIPE);
  }

  private static void sendSignal(Process process, String signal)
      throws IOException, InterruptedException {
    assertThat(new ProcessBuilder("kill", signal, Long.toString(process.pid())).start().waitFor())
        .isZero();
  }
}
