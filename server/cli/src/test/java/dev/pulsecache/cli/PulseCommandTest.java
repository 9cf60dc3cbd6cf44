package dev.pulsecache.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pulsecache.config.Address;
import dev.pulsecache.config.PortAllocator;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

class PulseCommandTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  private final Path directory;
  private final PulseCli pulse;

  PulseCommandTest(@TempDir Path directory) {
    this.directory = directory;
    this.pulse = new PulseCli(directory);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"demo", "up", "status", "start", "stop", "down", "run", "bench", "validate"})
  void printsHelp(String command) throws Exception {
    assertThat(pulse.getOutput(command, "--help")).startsWith("Usage: pulse " + command);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          stauts                                | Did you mean
          stop                                  | Missing required parameter: 'ID'
          status                                | has no cluster
          up                                    | has no cluster
          up --config absent.yaml               | absent.yaml: no such file
          up --config counts.yaml --mode ttl    | --workload
          validate invalid.yaml                 | invalid.yaml:2: cachng: unknown field
          run --config counts.yaml --id stock-0 | counts.yaml:1: services.stock.instances: expected a list
          """)
  void rejectsInvalidInput(String arguments, String expectedMessage) throws Exception {
    Files.writeString(directory.resolve("invalid.yaml"), "name: shop\ncachng: false");
    Files.writeString(directory.resolve("counts.yaml"), "services: {stock: {instances: 2}}");

    PulseCli.Result result = pulse.runCommand(arguments.split(" "));

    assertThat(result.errorOutput()).contains(expectedMessage).doesNotContain("\tat ");
    assertThat(result.exitStatus()).isEqualTo(2);
  }

  @Test
  void showsCauseOfFailedStartAndLeavesNothingRunning() throws Exception {
    Files.writeString(
        directory.resolve("cluster.yaml"),
        """
        application: {class: dev.pulsecache.grocery.GroceryApplication}
        services: {stock: {}, stokc: {}}
        """);

    PulseCli.Result result = pulse.runCommand("up", "--config", "cluster.yaml");
    List<JsonNode> processes = pulse.getProcesses();
    pulse.getOutput("down");

    assertThat(result.exitStatus()).isEqualTo(1);
    assertThat(result.errorOutput())
        .contains("stokc-0 exited", "registers no endpoint", "pulse up --host");
    assertThat(processes).hasSize(5).allMatch(process -> process.get("pid").isNull());
  }

  @Test
  void runsInForegroundUntilSigterm() throws Exception {
    Address admin = PortAllocator.allocateAddress();
    Files.writeString(
        directory.resolve("it's a cluster.yaml"),
        """
        application: {class: dev.pulsecache.grocery.GroceryApplication}
        services: {stock: {instances: [{id: only, link: "%s", admin: "%s"}]}}
        store: {shards: 0}
        """
            .formatted(PortAllocator.allocateAddress(), admin));
    Process process =
        pulse.createCommand("run", "--config", "it's a cluster.yaml", "--id", "only").start();
    try {
      JsonNode report =
          await()
              .atMost(TIMEOUT)
              .ignoreExceptions()
              .until(
                  () -> PulseCli.fetchJson("GET", "http://" + admin + "/status"),
                  status -> status.get("ready").asBoolean());
      assertThat(report.get("pid").asLong()).isEqualTo(process.pid());

      process.toHandle().destroy();

      assertThat(process.waitFor(TIMEOUT)).isTrue();
      assertThat(process.exitValue()).isZero();
    } finally {
      process.destroyForcibly();
    }
  }

  @Test
  void demoChecksReadsWithAndWithoutCache() throws Exception {
    assertThat(pulse.getOutput("demo", "--duration", "2"))
        .containsPattern("Reads checked +[1-9][\\d,]* +[1-9]")
        .containsPattern("Stale reads +0 +0");
  }

  @Test
  void killedDemoLeavesNoProcess() throws Exception {
    Process demo = pulse.createCommand("demo", "--state-dir", "demo").start();
    try {
      await()
          .atMost(TIMEOUT)
          .until(() -> Files.exists(directory.resolve("demo/uncached/pids/store_db-0")));
    } finally {
      demo.destroyForcibly().waitFor();
    }

    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(
                        pulse.getOutput("status", "--state-dir", "demo/uncached").lines().skip(1))
                    .hasSize(11)
                    .allMatch(line -> line.contains("stopped")));
  }
}
