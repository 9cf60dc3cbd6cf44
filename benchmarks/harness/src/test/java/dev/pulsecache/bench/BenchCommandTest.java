package dev.pulsecache.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.pulsecache.bench.fault.FaultOutcome;
import dev.pulsecache.bench.report.BenchReport;
import dev.pulsecache.bench.report.ObjectiveOutcome;
import dev.pulsecache.postgres.local.LocalPostgres;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Runs whole benchmarks on real processes. */
class BenchCommandTest {
  @TempDir Path directory;

  @Test
  void strictModeAnswersEveryRequestCorrectly() {
    Path stateDirectory = directory.resolve("state");
    BenchReport report = runBenchmark(0, "--state-dir=" + stateDirectory);

    assertThat(new CommandLine(new CheckCommand()).execute(stateDirectory.toString())).isZero();
    assertThat(BenchReport.readJson(stateDirectory.resolve("report.json"))).isEqualTo(report);
    assertThat(report.scored().remoteCallsPerRequest())
        .isBetween(1.0, report.scored().framesPerRequest());
    assertThat(report.maxCollectorPauseMsByProcess()).hasSize(6);

    assertThat(report.codec()).isEqualTo("default");
    assertThat(report.processCount()).isEqualTo(6);
    assertThat(report.check().repliesReceived())
        .isEqualTo(4 * 20 * 3)
        .isEqualTo(report.check().repliesChecked());
    assertThat(report.check().violations()).hasSize(6);
    assertThat(directory.resolve("report.json")).content().contains("\"verdict\" : \"passed\"");
    assertThat(report.objectives()).extracting(ObjectiveOutcome::value).containsExactly(0.0, null);
    assertThat(report.timeline()).hasSize(4).anyMatch(second -> second.serverCpuCores() > 0);
  }

  @Test
  void ttlModeServesStaleResults() {
    assertThat(runBenchmark(1, "--mode=ttl").check().violations().get("freshness")).isPositive();
  }

  @Test
  void paddingCodecAnswersEveryRequestCorrectly() {
    Path page = directory.resolve("report.html");
    BenchReport report = runBenchmark(0, "--codec=padding", "--html=" + page);

    assertThat(report.codec()).isEqualTo("padding");
    assertThat(report.check().repliesChecked()).isEqualTo(4 * 20 * 3);
    assertThat(page).content().contains("codec padding");
  }

  @Test
  void loadsStoredRowsAndFindsThemAfterTheTraffic() throws IOException {
    Path overlay =
        Files.writeString(directory.resolve("rows.yaml"), "stored_rows: {counter: [12000]}");

    BenchReport report = runBenchmark(0, overlay.toString(), "--shards=2");

    assertThat(report.check().repliesChecked()).isEqualTo(4 * 20 * 3);
  }

  @Test
  void injectsEveryKindOfFaultWithoutViolation() throws IOException {
    Path overlay =
        Files.writeString(
            directory.resolve("faults.yaml"),
            """
        name: <b>faults</b>
        duration_s: 9
        client: {timeout_ms: 3000, read_retries: 1}
        faults:
          - {at_s: 0.1, action: clock_step, offset_ms: -5000, target: {type: all_instances}}
          - {at_s: 0.2, action: delay, delay_ms: 50, jitter_ms: 20, duration_s: 1, target: {type: instance, service: data}}
          - {at_s: 0.3, action: partition, direction: inbound, duration_s: 1, target: {type: row_leader, table: counter, key: [0]}}
          - {at_s: 0.4, action: crash, target: {type: all_caches}}
          - {at_s: 1, action: pause, duration_s: 1, target: {type: instance, service: gateway, index: 1}}
          - {at_s: 6, action: crash, duration_s: 1, target: {type: instance, service: gateway}}
          - {at_s: 6, action: disk_loss, target: {type: store_replica, index: 2}}
          - {at_s: 6, action: resize, factor: 1.1, target: {type: all_instances, services: [gateway]}}
          - {at_s: 7, action: rolling_restart, duration_s: 1, target: {type: all_instances, services: [data]}}
          - {at_s: 8, action: crash, target: {type: instance, service: data, index: 7}}
          - {at_s: 500, action: crash, target: {type: all_caches}}
        """);

    Path page = directory.resolve("report.html");
    BenchReport report = runBenchmark(0, overlay.toString(), "--html=" + page);

    assertThat(page)
        .content()
        .contains(
            "&lt;b&gt;faults",
            "<title>pause of gateway-1</title>",
            "<title>cache drop in all instances</title>")
        .doesNotContain("<b>", "NaN");
    assertThat(report.faults())
        .hasSize(11)
        .allMatch(fault -> fault.injected() == (fault.atS() < 8));
    assertThat(report.check().repliesChecked()).isEqualTo(report.check().repliesReceived());
  }

  @Test
  void postgresAnswersCorrectlyAcrossAFailover() throws IOException {
    assumeTrue(LocalPostgres.isInstalled() || "true".equals(System.getenv("CI")));
    Path overlay =
        Files.writeString(
            directory.resolve("postgres.yaml"),
            """
            duration_s: 9
            stored_rows: {counter: [12000]}
            faults: [{at_s: 6, action: failover, duration_s: 1, target: {type: database}}]
            """);

    BenchReport report = runBenchmark(0, overlay.toString(), "--store=postgres");

    assertThat(report.store()).isEqualTo("postgres");
    assertThat(report.faults()).singleElement().matches(FaultOutcome::injected);
    assertThat(report.check().repliesChecked()).isEqualTo(report.check().repliesReceived());
    assertThat(report.cpuCoresByProcess().get("postgres 0")).isPositive();
    assertThat(report.timeline()).anyMatch(second -> second.maxDependencyEdges() > 0);
  }

  @Test
  void comparesEachFaultWithAndWithoutTheCache() throws IOException {
    Path overlay =
        Files.writeString(
            directory.resolve("faults.yaml"),
            """
            duration_s: 2
            faults: [{at_s: 1, action: pause, duration_s: 0.1, target: {type: instance, service: data}}]
            """);

    assertThat(
            new CommandLine(new CompareFaultsCommand())
                .execute(
                    "src/test/resources/all-steps.yaml",
                    overlay.toString(),
                    "--cached-capacity=1",
                    "--uncached-capacity=0.5",
                    "--report-dir=" + directory))
        .isZero();
    // Each arrival has three requests.
    assertThat(
            BenchReport.readJson(directory.resolve("strict-faults.json")).check().repliesChecked())
        .isEqualTo(3 * 28);
    assertThat(BenchReport.readJson(directory.resolve("off-faults.json")).check().repliesChecked())
        .isEqualTo(3 * 14);
  }

  private BenchReport runBenchmark(int expectedExitStatus, String... extraArguments) {
    Path jsonFile = directory.resolve("report.json");
    List<String> arguments =
        new ArrayList<>(List.of("src/test/resources/all-steps.yaml", "--json=" + jsonFile));
    arguments.addAll(List.of(extraArguments));
    assertThat(new CommandLine(new BenchCommand()).execute(arguments.toArray(String[]::new)))
        .isEqualTo(expectedExitStatus);
    return BenchReport.readJson(jsonFile);
  }
}
