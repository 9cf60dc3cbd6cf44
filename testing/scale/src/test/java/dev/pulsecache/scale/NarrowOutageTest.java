package dev.pulsecache.scale;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** One of 32 shards answers nothing for 3 s. About a fifth of the pages have a key on it. */
class NarrowOutageTest {
  private static final String OVERLAY =
      """
      name: narrow-outage
      duration_s: 16
      warmup_s: 8
      params: {PAGES: 800, ITEMS: 6400}
      objectives: []
      streams:
        - name: shoppers
          arrival: poisson
          rate: [[0, 100], [6, 2000], [3600, 2000]]
          mix:
            - {share: 1, call: gateway.get_page, variables: {page: any_page}, args: [page]}
      """;

  @Test
  void outageIsNotAnnouncedAndDelaysNoOtherPage(@TempDir Path directory) throws IOException {
    String pause =
        "{at_s: 9, duration_s: 3, action: pause, target: {type: store_replica, shard: 5, index: %d}}";
    String faults = IntStream.range(0, 3).mapToObj(pause::formatted).collect(joining(", "));
    Path overlay =
        Files.writeString(directory.resolve("overlay.yaml"), OVERLAY + "faults: [" + faults + "]");

    JsonNode timeline =
        ScaleCommandTest.runCommand(
                directory,
                Files.readString(Path.of("src/test/resources/catalog.yaml")),
                overlay.toString(),
                "--hosts=12",
                "--shards=32",
                "--idle=1",
                "--threads=1")
            .get("timeline");

    assertThat(timeline.at("/10/read_p99_ms").asDouble()).isGreaterThan(1000);
    for (int second = 9; second < 16; second++) {
      assertThat(timeline.get(second).required("read_p50_ms").asDouble()).isLessThan(20);
      assertThat(timeline.get(second).required("error_count").asInt()).isZero();
      assertThat(timeline.get(second).required("frame_counts_by_type").has("ShardOutage"))
          .isFalse();
    }
  }
}
