package dev.pulsecache.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Runs the last release, which .ci/build-release builds, together with this checkout. */
final class RollingUpgradeTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  private PulseCli released;
  private PulseCli current;

  @BeforeEach
  void buildRelease() throws Exception {
    assumeTrue(
        Files.exists(PulseCli.PROJECT_ROOT.resolve(".git")) || "true".equals(System.getenv("CI")),
        "needs the Git history");
    current = new PulseCli(directory);
    released =
        new PulseCli(
            directory,
            Path.of(PulseCli.runScript(PulseCli.PROJECT_ROOT.resolve(".ci/build-release"))));
  }

  @Test
  @Timeout(900)
  void upgradesRollsBackAndFinalizesUnderLoad() throws Exception {
    try (var cluster = new LedgerCluster(released)) {
      cluster.start(/* shardCount= */ 2);
      // Each pass mixes the releases in every role, and the passes have different orders.
      List<String> firstIds =
          List.of("store-0-0", "gateway-0", "store-1-1", "ledger-0", "store-0-1");
      List<String> otherIds =
          cluster.listIds().stream().filter(id -> !firstIds.contains(id)).toList();

      cluster.restartProcesses(current, firstIds);
      PulseCli.Result refusal = current.runCommand("upgrade", "finalize");
      assertThat(refusal.exitStatus()).isOne();
      assertThat(refusal.errorOutput()).contains(otherIds).doesNotContain(firstIds);
      cluster.restartProcesses(current, otherIds);
      assertClusterVersion(2);

      cluster.restartProcesses(released, cluster.listIds());
      cluster.restartProcesses(current, cluster.listIds().reversed());

      assertThat(current.getOutput("upgrade", "status")).contains("Run pulse upgrade finalize");
      current.getOutput("upgrade", "finalize");
      current.getOutput("upgrade", "finalize");
      cluster.restartProcesses(current, List.of("store-0-0", "ledger-0"));
      assertClusterVersion(3);
      assertReleaseIsRefused();
      cluster.verifyHistory();
    }
  }

  private void assertClusterVersion(int expectedVersion) throws Exception {
    String commit = PulseCli.runScript(PulseCli.PROJECT_ROOT.resolve("bin/find-commit"));
    assertThat(current.getOutput("--version")).contains(commit);
    await()
        .untilAsserted(
            () ->
                assertThat(current.getProcesses())
                    .allSatisfy(
                        process -> {
                          assertThat(process.get("cluster_version").asInt())
                              .isEqualTo(expectedVersion);
                          assertThat(process.get("commit").asString())
                              .matches("\\p{XDigit}+(-dirty)?");
                        }));
  }

  private void assertReleaseIsRefused() throws Exception {
    assertThat(released.runCommand("store", "backup", "backup").errorOutput())
        .contains("the cluster version is 3");

    current.getOutput("stop", "store-1-2");
    assertThat(current.runCommand("upgrade", "finalize").errorOutput())
        .contains("store-1-2 did not answer");
    assertThat(released.runCommand("start", "store-1-2").errorOutput()).contains("format=6");

    Files.move(directory.resolve(".pulse/data/store-1-2"), directory.resolve("finalized-data"));
    Path log = directory.resolve("refused.log");
    Process replica =
        released
            .createCommand("run", "--config", ".pulse/cluster.yaml", "--id", "store-1-2")
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    try {
      await()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(
              () ->
                  assertThat(log)
                      .content()
                      .contains("pulse-replication/6", "supports wire versions 5 to 5"));
    } finally {
      replica.destroyForcibly().waitFor();
    }
    current.getOutput("start", "store-1-2");
    assertThat(directory.resolve(".pulse/data/store-1-2/identity")).content().contains("format=6");
  }
}
