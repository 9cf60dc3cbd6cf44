package dev.pulsecache.bench;

import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.pulsecache.bench.fault.FaultOutcome;
import dev.pulsecache.bench.report.BenchReport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

/** Runs a benchmark with three zones on real processes. */
class ZoneBenchTest {
  /** Light, and without a fault at its start and end, so that a busy machine gets replies too. */
  private static final String WORKLOAD =
      """
      name: zones
      duration_s: 25
      client: {timeout_ms: 10000}
      services:
        gateway: {instances: 1, entry: true}
        data: {instances: 5} # The third zone has too few, so some of its calls cross zones.
      tables:
        counter: {service: data, key: [index]}
      endpoints:
        data.get_value: {kind: read, args: [index], steps: [{get: counter, key: [index], as: row}], returns: row}
        data.add_one: {kind: write, args: [index], steps: [{put: counter, key: [index], value: "old + 1"}]}
        gateway.get_value: {kind: read, args: [index], steps: [{call: data.get_value, args: [index], as: value}], returns: value}
        gateway.add_one: {kind: write, args: [index], steps: [{call: data.add_one, args: [index]}]}
      streams:
        - name: users
          arrival: even
          rate: [[0, 1], [8, 10], [25, 10]]
          mix:
            - {call: gateway.get_value, args: ["seq % 30"], follow_ups: [{call: gateway.add_one, args: ["seq % 30"]}]}
      faults:
        - {at_s: 10, action: delay, delay_ms: 20, duration_s: 0.5, target: {type: zone, index: 0}}
        - {at_s: 11, action: pause, duration_s: 0.5, target: {type: zone, index: 1}}
        - {at_s: 13, action: partition, duration_s: 4, target: {type: zone, index: 2}}
        - {at_s: 18, action: partition, cuts_balancer: true, duration_s: 0.5, target: {type: zone, index: 1}}
        - {at_s: 20, action: crash, duration_s: 0.5, target: {type: zone, index: 0}}
      """;

  @TempDir Path directory;

  @Test
  void injectsEveryZoneFaultWithoutViolation() throws IOException {
    int coreCount = Runtime.getRuntime().availableProcessors();
    assumeTrue(coreCount >= 3, "three zones need three cores");
    Path workloadFile = Files.writeString(directory.resolve("zones.yaml"), WORKLOAD);
    Path jsonFile = directory.resolve("report.json");

    int exitStatus =
        new CommandLine(new BenchCommand())
            .execute(
                workloadFile.toString(),
                "--zones=a,b,c",
                "--zone-round-trip=2ms",
                "--server-cores=" + coreCount,
                "--json=" + jsonFile,
                "--state-dir=" + directory.resolve("state"));

    assertThat(exitStatus).isZero();
    BenchReport report = BenchReport.readJson(jsonFile);
    assertThat(report.processCount()).isEqualTo(3 + 5 + 5);
    assertThat(report.faults())
        .allMatch(FaultOutcome::injected)
        .flatMap(FaultOutcome::targets)
        .containsExactly("a", "b", "c", "b", "a");
    assertThat(report.faults().subList(2, 5))
        .anyMatch(fault -> requireNonNullElse(fault.cost().lostCheckoutSeconds(), 0.0) > 0);
    assertThat(report.scored().cpuCoresByZone()).containsOnlyKeys("a", "b", "c");
    assertThat(report.scored().crossZoneByteShare()).isStrictlyBetween(0.0, 0.5);
    assertThat(report.timeline().subList(0, 10))
        .anyMatch(second -> requireNonNullElse(second.crossZoneByteShare(), 0.0) > 0);
    assertThat(directory.resolve("state/logs/data-1.log"))
        .content()
        .doesNotContain("is not cached");
    assertThat(report.check().repliesChecked()).isEqualTo(report.check().repliesReceived());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          0   |      | --zones: expected an integer of at least 1 (found "0")
          a,a |      | --zones[1]: another zone has the same name
              | 2ms  | --zone-round-trip needs --zones
          3   | 2    | --zone-round-trip: expected a duration with a unit
          3   | 2s   | --zone-round-trip: expected at most 1s, found 2s
          """)
  void rejectsInvalidOption(String zones, String roundTrip, String expectedMessage) {
    assertThatThrownBy(() -> ZoneSettings.parseOptions(zones, roundTrip, null))
        .hasMessageStartingWith(expectedMessage);
  }
}
