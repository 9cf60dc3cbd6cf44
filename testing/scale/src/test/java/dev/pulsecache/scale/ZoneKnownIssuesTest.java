package dev.pulsecache.scale;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/** The known issues of zones, on the graph of catalog.yaml. None gives a wrong answer. */
class ZoneKnownIssuesTest {
  private static final String OVERLAY =
      """
      name: zone-issue
      duration_s: 12
      warmup_s: 8
      params: {PAGES: 200, ITEMS: 1600}
      objectives: []
      streams:
        - name: shoppers
          arrival: poisson
          rate: [[0, 300], [3600, 300]]
          mix:
            - {share: 0.9, call: gateway.get_page, variables: {page: any_page}, args: [page]}
            - {share: 0.1, call: gateway.add_unit, variables: {item: any_item}, args: [item]}
      """;

  @TempDir Path directory;

  @Test
  @ExpectedToFail(
      value = "Every zone caches every result, and computes it again after a write",
      withExceptions = AssertionError.class)
  void randomBalancerMakesNoMoreCalls() throws IOException {
    JsonNode homeZone = runSimulation("faults: []", "--balancer=home-zone");
    JsonNode random = runSimulation("faults: []", "--balancer=random");

    assertThat(random.required("remote_calls_per_request").asDouble())
        .isLessThan(1.1 * homeZone.required("remote_calls_per_request").asDouble());
  }

  @Test
  @ExpectedToFail(
      value = "A gateway cannot tell its own isolation from that of all gateways",
      withExceptions = AssertionError.class)
  void someGatewayStaysReadyWhileAllAreIsolated() throws IOException {
    JsonNode report =
        runSimulation(
            "faults: [{at_s: 8, duration_s: 4, action: partition, target: {type: hosts, share: 1}}]",
            "--meter=pulse.gateway.cut.off");

    assertThat(report.requiredAt("/timeline/10/meters/pulse.gateway.cut.off").asInt())
        .isLessThan(3);
  }

  @Test
  @ExpectedToFail(
      value = "Reads wait until a silent leader has been replaced, and its keys reclaimed",
      withExceptions = AssertionError.class)
  void readsStayFastWhileALeadersZonePauses() throws IOException {
    JsonNode report =
        runSimulation(
            "faults: [{at_s: 8, duration_s: 4, action: pause, target: {type: zone, index: 0}}]");

    assertThat(report.required("read_p99_ms").asDouble()).isLessThan(100);
  }

  @Test
  @ExpectedToFail(
      value = "Calls and leases depend on a slow zone until their peers have judged it",
      withExceptions = AssertionError.class)
  void readsAreFastOneSecondAfterAZoneHasBecomeSlow() throws IOException {
    JsonNode report =
        runSimulation(
            "faults: [{at_s: 8, duration_s: 4, action: delay, delay_ms: 300, target: {type: zone, index: 1}}]");

    assertThat(report.requiredAt("/timeline/9/read_p99_ms").asDouble()).isLessThan(100);
  }

  @Test
  @ExpectedToFail(
      value = "Followers cannot tell a stall of their leader's host from its failure",
      withExceptions = AssertionError.class)
  void shortStallOfALeaderSuspendsNoResult() throws IOException {
    JsonNode report =
        runSimulation(
            "faults: [{at_s: 8, duration_s: 0.7, action: pause, target: {type: row_leader, table: level, key: [0]}}]");

    assertThat(report.required("suspended_result_count").asInt()).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "The limits overshoot, and a host's packet queue ranks neither leases nor writes",
      withExceptions = AssertionError.class)
  void surgeBeyondThePacketLimitLeavesLeasesAndWritesOnTime() throws IOException {
    String surge = OVERLAY.replace("[3600, 300]", "[8, 300], [8.1, 2400], [3600, 2400]");

    JsonNode report = runOverlay(surge + "faults: []", "--packet-rate=600");

    assertThat(report.requiredAt("/timeline/10/late_link_count").asInt()).isZero();
    assertThat(report.required("write_p99_ms").asDouble()).isLessThan(1000);
  }

  private JsonNode runSimulation(String faults, String... options) throws IOException {
    return runOverlay(OVERLAY + faults, options);
  }

  private JsonNode runOverlay(String overlayText, String... options) throws IOException {
    Path overlay = Files.writeString(directory.resolve("overlay.yaml"), overlayText);
    try {
      return ScaleCommandTest.runCommand(
          directory,
          Files.readString(Path.of("src/test/resources/catalog.yaml")),
          Stream.concat(
                  Stream.of(
                      overlay.toString(),
                      "--zones=3",
                      "--hosts=6",
                      "--shards=1",
                      "--idle=1",
                      "--threads=1"),
                  Stream.of(options))
              .toArray(String[]::new));
    } catch (AssertionError e) {
      throw new IllegalStateException("the simulation failed, which is not the known issue", e);
    }
  }
}
