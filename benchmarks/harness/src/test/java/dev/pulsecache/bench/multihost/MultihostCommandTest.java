package dev.pulsecache.bench.multihost;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pulsecache.bench.report.BenchReport;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.config.ProcessConfig;
import dev.pulsecache.launcher.local.ConcurrentTasks;
import dev.pulsecache.launcher.local.LocalCluster;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

/** Uses addresses of the loopback network as hosts. */
class MultihostCommandTest {
  private static final String WORKLOAD = "src/test/resources/all-steps.yaml";

  /** A random subnet keeps concurrent runs of this test from sharing an address. */
  private final String subnet =
      "127.%d.%d."
          .formatted(
              ThreadLocalRandom.current().nextInt(1, 255),
              ThreadLocalRandom.current().nextInt(256));

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"strict, 0", "ttl, 1"})
  void mergesAndChecksTheHistoriesOfThreeGenerators(String mode, int expectedExitStatus)
      throws Exception {
    assertThat(placeWorkload(3, WORKLOAD + " --generators=3 --mode=" + mode)).isZero();
    List<Integer> indexes = List.of(1, 2, 3);
    try {
      assertThat(
              ConcurrentTasks.runAll(
                  indexes,
                  (Integer index) ->
                      runCommand(
                          "launch --host=" + subnet + index + " --state-dir=DIR/host" + index)))
          .containsOnly(0);
      List<String> commands = new ArrayList<>(List.of("coordinate --state-dir=DIR/results"));
      indexes.forEach(
          index ->
              commands.add(
                  "generate --state-dir=DIR/load --index=" + (index - 1) + " --threads=" + index));
      assertThat(ConcurrentTasks.runAll(commands, this::runCommand))
          .containsExactly(expectedExitStatus, 0, 0, 0);
    } finally {
      for (int index : indexes) {
        try (var host = LocalCluster.open(directory.resolve("host" + index))) {
          host.stopAll();
        }
      }
    }

    BenchReport report = BenchReport.readJson(directory.resolve("results/report.json"));
    assertThat(report.repliesReceived()).isEqualTo(4 * 20 * 3).isEqualTo(report.repliesChecked());
    assertThat(report.violations().get("freshness") > 0).isEqualTo(mode.equals("ttl"));
    assertThat(report.violations()).containsEntry("durability", 0L);
    assertThat(report.scored().offeredRps()).isGreaterThanOrEqualTo(20);
    assertThat(report.scored().writeP50Ms()).isPositive();
    assertThat(report.objectives().getFirst().met()).isTrue();
  }

  @Test
  void balancesTheFullSizeWorkload() {
    assertThat(placeWorkload(200, "../workloads/pullwick-peak.yaml --scale=1")).isZero();

    ClusterFile file = Plan.readClusterFile(directory.resolve("plan"));
    ClusterConfig config = file.getConfig();
    Map<String, Long> processCounts =
        config.getProcesses().stream()
            .collect(
                Collectors.groupingBy(
                    process -> process.linkAddress().host(), Collectors.counting()));
    assertThat(processCounts).hasSize(200);
    assertThat(Collections.max(processCounts.values()) - Collections.min(processCounts.values()))
        .isLessThanOrEqualTo(1);
    assertThat(config.store().shards())
        .isNotEmpty()
        .allSatisfy(
            shard ->
                assertThat(shard.replicas())
                    .extracting(replica -> replica.linkAddress().host())
                    .doesNotHaveDuplicates());
    Map<String, Long> generatorCounts =
        IntStream.range(0, 9)
            .boxed()
            .flatMap(
                index -> GenerateCommand.selectGateways(file, index, 9).getProcesses().stream())
            .collect(Collectors.groupingBy(ProcessConfig::id, Collectors.counting()));
    assertThat(generatorCounts.values()).hasSize(455).containsOnly(1L);
  }

  @Test
  void spreadsPreferredLeadersOverHosts() {
    assertThat(placeWorkload(6, WORKLOAD + " --shards=6")).isZero();
    assertThat(Plan.readClusterFile(directory.resolve("plan")).getConfig().store().shards())
        .extracting(shard -> shard.replicas().getFirst().linkAddress().host())
        .hasSize(6)
        .doesNotHaveDuplicates();
  }

  @Test
  void refusesToPlaceTwoReplicasOfOneShardOnOneHost() {
    ClusterConfig config = ClusterFile.of(Map.of()).getConfig();
    List<String> hosts = List.of("first", "second", "first");
    assertThatThrownBy(() -> new Placement(7000).placeProcesses(config, hosts, hosts, directory))
        .hasMessageContaining("3 distinct store hosts");
  }

  private int placeWorkload(int hostCount, String arguments) {
    String hosts =
        IntStream.rangeClosed(1, hostCount)
            .mapToObj(index -> subnet + index)
            .collect(Collectors.joining(","));
    return runCommand(
        "place "
            + arguments
            + " --data-dir=DIR/data --coordinator="
            + subnet
            + "1 --hosts="
            + hosts);
  }

  private int runCommand(String arguments) {
    return new CommandLine(new MultihostCommand())
        .execute(
            Arrays.stream((arguments + " --plan=DIR/plan").split(" "))
                .map(argument -> argument.replace("DIR", directory.toString()))
                .toArray(String[]::new));
  }
}
