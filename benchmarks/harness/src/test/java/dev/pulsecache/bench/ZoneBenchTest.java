package dev.pulsecache.bench;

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
  private static final String FAULTS =
      """
      duration_s: 10
      client: {timeout_ms: 3000}
      faults:
        - {at_s: 1, action: delay, delay_ms: 20, duration_s: 0.5, target: {type: zone, index: 0}}
        - {at_s: 2, action: pause, duration_s: 0.5, target: {type: zone, index: 1}}
        - {at_s: 3, action: partition, duration_s: 3, target: {type: zone, index: 2}}
        - {at_s: 7, action: partition, cuts_balancer: true, duration_s: 0.5, target: {type: zone, index: 1}}
        - {at_s: 9, action: crash, duration_s: 0.5, target: {type: zone, index: 0}}
      """;

  @TempDir Path directory;

  @Test
  void injectsEveryZoneFaultWithoutViolation() throws IOException {
    assumeTrue(Runtime.getRuntime().availableProcessors() >= 3, "three zones need three cores");
    Path overlay = Files.writeString(directory.resolve("faults.yaml"), FAULTS);
    Path jsonFile = directory.resolve("report.json");

    int exitStatus =
        new CommandLine(new BenchCommand())
            .execute(
                "src/test/resources/all-steps.yaml",
                overlay.toString(),
                "--zones=a,b,c",
                "--zone-round-trip=2ms",
                "--server-cores=3",
                "--json=" + jsonFile,
                "--state-dir=" + directory.resolve("state"));

    assertThat(exitStatus).isZero();
    BenchReport report = BenchReport.readJson(jsonFile);
    assertThat(report.processCount()).isEqualTo(3 * 3);
    assertThat(report.faults())
        .allMatch(FaultOutcome::injected)
        .flatMap(FaultOutcome::targets)
        .containsExactly("a", "b", "c", "b", "a");
    assertThat(report.faults().get(2).cost().lostCheckoutSeconds()).isPositive();
    assertThat(report.scored().cpuCoresByZone()).containsOnlyKeys("a", "b", "c");
    assertThat(report.scored().crossZoneByteShare()).isStrictlyBetween(0.0, 1.0);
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
