package dev.pulsecache.scale;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** Zone 2 pauses and resumes, and zone 1 crashes before any leader has been handed back. */
class LeaderPlacementTest {
  private static final String OVERLAY =
      """
      name: leader-placement
      duration_s: 12
      warmup_s: 1
      objectives: []
      streams:
        - name: shoppers
          arrival: poisson
          rate: [[0, 60], [3600, 60]]
          mix:
            - {share: 0.5, call: gateway.get_page, variables: {page: any_page}, args: [page]}
            - {share: 0.5, call: gateway.add_unit, variables: {item: any_item}, args: [item]}
      faults:
        - {at_s: 3, duration_s: 3, action: pause, target: {type: zone, index: 2}}
        - {at_s: 8, duration_s: 4, action: crash, target: {type: zone, index: 1}}
      """;

  /** A follower with a later log wins regardless of the order, which {@code tolerance} allows. */
  @ParameterizedTest
  @CsvSource({"10, 1", "100, 3"})
  void survivorsShareTheShardsOfALostZone(int shardCount, int tolerance, @TempDir Path directory)
      throws IOException {
    Path overlay = Files.writeString(directory.resolve("overlay.yaml"), OVERLAY);

    JsonNode timeline =
        ScaleCommandTest.runCommand(
                directory,
                Files.readString(Path.of("src/test/resources/catalog.yaml")),
                overlay.toString(),
                "--zones=3",
                "--hosts=30",
                "--shards=" + shardCount,
                "--idle=1",
                "--threads=1")
            .get("timeline");

    int third = shardCount / 3;
    assertThat(listLeaderCounts(timeline, 1)).containsExactly(third + 1, third, third);
    assertThat(listLeaderCounts(timeline, 4).subList(0, 2))
        .allSatisfy(count -> assertThat(count).isCloseTo(shardCount / 2, within(tolerance)));
    // Zone 2 wins back the shards that zone 1 took from it, and gets half of that zone's own.
    assertThat(listLeaderCounts(timeline, 10).get(2)).isCloseTo(third, within(tolerance));
  }

  private static List<Integer> listLeaderCounts(JsonNode timeline, int second) {
    return timeline
        .get(second)
        .required("leader_counts_by_zone")
        .valueStream()
        .map(JsonNode::asInt)
        .toList();
  }
}
