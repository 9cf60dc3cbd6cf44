package dev.pulsecache.scale;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Follows the readiness of three gateways, one in each zone, through a fault. */
class ZoneFaultTest {
  private static final String OVERLAY =
      """
      name: zone-fault
      streams:
        - name: shoppers
          arrival: poisson
          rate: [[0, 150], [3600, 150]]
          mix:
            - {share: 0.9, call: gateway.get_page, variables: {page: any_page}, args: [page]}
            - {share: 0.1, call: gateway.add_unit, variables: {item: any_item}, args: [item]}
      """;

  @TempDir Path directory;

  @Test
  void slowZoneLeavesAndWarmsUpBeforeItReturns() throws IOException {
    JsonNode timeline =
        simulateFaults(
            "{at_s: 17, duration_s: 8, action: delay, delay_ms: 300, target: {type: zone, index: 1}}");

    assertThat(countReadyGateways(timeline, 16)).isEqualTo(3);
    for (int second = 19; second < 25; second++) {
      assertThat(countReadyGateways(timeline, second)).isEqualTo(2);
    }
    assertThat(timeline.at("/23/read_p99_ms").asDouble()).isLessThan(150);
    assertThat(timeline.at("/23/write_p99_ms").asDouble()).isLessThan(150);
    assertThat(countReadyGateways(timeline, 25)).isEqualTo(2);
    assertThat(getMeter(timeline, 26, "pulse.warm.up.reads")).isPositive();
    assertThat(countReadyGateways(timeline, 31)).isEqualTo(3);
  }

  @Test
  void outageOfTheOnlyShardLeavesEveryGatewayReady() throws IOException {
    String pause =
        "{at_s: 17, duration_s: 8, action: pause, target: {type: store_replica, shard: 0, index: %d}}";
    JsonNode timeline =
        simulateFaults(
            String.join(", ", pause.formatted(0), pause.formatted(1), pause.formatted(2)));

    assertThat(timeline.at("/18/error_count").asInt()).isPositive();
    for (int second = 16; second < 32; second++) {
      assertThat(countReadyGateways(timeline, second)).isEqualTo(3);
    }
  }

  @Test
  void entriesReturnToTheZoneAfterItsOnlyInstanceHasRestarted() throws IOException {
    JsonNode timeline =
        simulateFaults(
            "{at_s: 5, duration_s: 3, action: crash, target: {type: instance, service: pages, index: 1}}",
            48);
    assertThat(IntStream.range(20, 48))
        .anyMatch(second -> getMeter(timeline, second, "pulse.migrated.entries") > 0);
    assertThat(getMeter(timeline, 47, "pulse.upstream.links"))
        .isLessThan(getMeter(timeline, 20, "pulse.upstream.links"));
  }

  private JsonNode simulateFaults(String faults) throws IOException {
    return simulateFaults(faults, 32);
  }

  private JsonNode simulateFaults(String faults, int durationS) throws IOException {
    Path overlay =
        Files.writeString(
            directory.resolve("overlay.yaml"),
            OVERLAY + "duration_s: %d%nfaults: [%s]".formatted(durationS, faults));
    return ScaleCommandTest.runCommand(
            directory,
            Files.readString(Path.of("src/test/resources/catalog.yaml")),
            overlay.toString(),
            "--zones=3",
            "--hosts=6",
            "--shards=1",
            "--meter=pulse.gateway.cut.off",
            "--meter=pulse.gateway.warming.up",
            "--meter=pulse.warm.up.reads",
            "--meter=pulse.upstream.links",
            "--meter=pulse.migrated.entries",
            "--idle=1",
            "--threads=1")
        .get("timeline");
  }

  private static long countReadyGateways(JsonNode timeline, int second) {
    return 3
        - getMeter(timeline, second, "pulse.gateway.cut.off")
        - getMeter(timeline, second, "pulse.gateway.warming.up");
  }

  private static long getMeter(JsonNode timeline, int second, String name) {
    return timeline.get(second).get("meters").get(name).asLong();
  }
}
