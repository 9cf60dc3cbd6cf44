package dev.pulsecache.scale;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Forty requests with 100 calls each arrive at once, just after one of two callees has paused. */
class PausedInstanceTest {
  private static final String WORKLOAD =
      """
      name: paused-instance
      duration_s: 6
      warmup_s: 2
      client: {timeout_ms: 2000}
      services: {front: {instances: 1, entry: true}, leaf: {instances: 2}}
      endpoints:
        leaf.get: {kind: read, args: [key], returns: key}
        front.get_many: {kind: read, args: [key], steps: [{call: leaf.get, args: ["100 * key + index"], each: index, over: "range(100)", mode: parallel}]}
      streams:
        - {name: first, arrival: even, rate: [[0, 1], [1, 1], [1, 0]], mix: [{call: front.get_many, args: [0]}]}
        - {name: burst, arrival: even, rate: [[0, 0], [2.01, 0], [2.01, 4000], [2.02, 4000], [2.02, 0]], mix: [{call: front.get_many, args: [seq + 1]}]}
      faults: [{at_s: 2, duration_s: 4, action: pause, target: {type: instance, service: leaf, index: 0}}]
      """;

  /** With this lease, no late link diverts the calls. */
  private static final String CONFIG = "{lease: {duration: 120s, link_timeout: 50s}}";

  @Test
  void readsBeyondTheRetryBudgetLeavePausedInstance(@TempDir Path directory) throws IOException {
    Path config = Files.writeString(directory.resolve("base.yaml"), CONFIG);

    JsonNode report =
        ScaleCommandTest.runCommand(
            directory, WORKLOAD, "--base-config=" + config, "--idle=1", "--threads=1");

    assertThat(report.required("error_count").asInt()).isZero();
    assertThat(report.required("success_count").asInt()).isEqualTo(40);
    assertThat(report.required("retry_count").asInt()).isGreaterThan(500);
  }
}
