package dev.pulsecache.scale;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Disturbs a cluster that can carry its traffic only while its caches are warm. */
class RecoveryTest {
  private static final Path WORKLOAD_FILE = Path.of("src/test/resources/catalog.yaml");

  @TempDir Path directory;

  @Test
  void errorsEndSoonAfterANetworkStall() throws IOException {
    JsonNode report =
        ScaleCommandTest.runCommand(
            directory,
            Files.readString(WORKLOAD_FILE),
            "--hosts=5",
            "--shards=2",
            "--packet-rate=1250",
            "--idle=1",
            "--threads=1");

    assertThat(report.get("read_p99_ms").asDouble()).as("the stall's effect").isGreaterThan(2000);
    assertThat(report.get("objectives").values())
        .hasSize(4)
        .allMatch(objective -> objective.get("met").asBoolean());
    assertThat(report.get("election_count").asInt()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"slow-chain.yaml", "slow-instance.yaml", "two-instance-deploy.yaml"})
  void overlayMeetsItsObjectives(String overlayName) throws IOException {
    JsonNode report =
        ScaleCommandTest.runCommand(
            directory,
            Files.readString(WORKLOAD_FILE),
            WORKLOAD_FILE.resolveSibling(overlayName).toString(),
            "--hosts=5",
            "--shards=2",
            "--idle=1",
            "--threads=1");

    assertThat(report.get("objectives").values())
        .isNotEmpty()
        .allMatch(objective -> objective.get("met").asBoolean());
  }
}
