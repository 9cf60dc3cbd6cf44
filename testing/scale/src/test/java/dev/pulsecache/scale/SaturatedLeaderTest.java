package dev.pulsecache.scale;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/** Nearly every page misses, and the seed puts the only leader on the one very slow host. */
class SaturatedLeaderTest {
  private static final String OVERLAY =
      """
      name: saturated-leader
      duration_s: 20
      warmup_s: 4
      params: {PAGES: 100000, ITEMS: 800000}
      objectives: []
      faults: []
      services:
        gateway: {instances: 3, entry: true}
        pages: {instances: 3}
        stock: {instances: 6}
      streams:
        - name: shoppers
          arrival: poisson
          rate: [[0, 100], [3, 2400], [3600, 2400]]
          mix:
            - {share: 0.7, call: gateway.get_page, variables: {page: any_page}, args: [page]}
            - {share: 0.3, call: gateway.add_unit, variables: {item: any_item}, args: [item]}
      """;

  @Test
  @ExpectedToFail(
      value = "A leader that answers its followers in time stays, however long its queue is",
      withExceptions = AssertionError.class)
  void leaderOnASlowHostHandsOver(@TempDir Path directory) throws IOException {
    Path overlay = Files.writeString(directory.resolve("overlay.yaml"), OVERLAY);

    JsonNode report =
        ScaleCommandTest.runCommand(
            directory,
            Files.readString(Path.of("src/test/resources/catalog.yaml")),
            overlay.toString(),
            "--zones=3",
            "--hosts=15",
            "--shards=1",
            "--cpu-steal",
            "--seed=14",
            "--idle=1",
            "--threads=1");

    assertThat(report.required("election_count").asInt()).isPositive();
    assertThat(report.requiredAt("/timeline/19/error_count").asInt()).isZero();
    assertThat(report.requiredAt("/timeline/19/read_p50_ms").asDouble())
        .isLessThan(report.requiredAt("/timeline/5/read_p50_ms").asDouble() / 2);
  }
}
