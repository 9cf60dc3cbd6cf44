package dev.pulsecache.bench.multihost;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.bench.CheckCommand;
import dev.pulsecache.bench.fault.FaultOutcome;
import dev.pulsecache.bench.process.ProcessZones;
import dev.pulsecache.bench.report.BenchReport;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.config.ProcessConfig;
import dev.pulsecache.launcher.local.ConcurrentTasks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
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
    Path overlay =
        Files.writeString(
            directory.resolve("faults.yaml"),
            """
            faults:
              - {at_s: 2, action: pause, duration_s: 0.2, target: {type: row_leader, table: counter, key: [0]}}
              - {at_s: 3, action: crash, target: {type: all_caches}}
            """);
    assertThat(placeWorkload(3, WORKLOAD + " " + overlay + " --generators=3 --mode=" + mode))
        .isZero();

    assertThat(runParticipants(3, 3)).containsExactly(expectedExitStatus, 0, 0, 0, 0, 0, 0);

    BenchReport report = BenchReport.readJson(directory.resolve("results/report.json"));
    assertThat(report.check().repliesReceived())
        .isEqualTo(4 * 20 * 3)
        .isEqualTo(report.check().repliesChecked());
    assertThat(report.check().violations().get("freshness") > 0).isEqualTo(mode.equals("ttl"));
    assertThat(report.check().violations()).containsEntry("durability", 0L);
    assertThat(report.scored().offeredRps()).isGreaterThanOrEqualTo(20);
    assertThat(report.scored().writeP50Ms()).isPositive();
    assertThat(report.objectives().getFirst().met()).isTrue();
    assertThat(report.hosts())
        .hasSize(6)
        .allMatch(host -> host.sentPacketsPerS() > 0 && host.cpuCores() > 0);
    assertThat(report.faults()).hasSize(2).allMatch(FaultOutcome::injected);
    ClusterConfig config = Plan.readClusterFile(directory.resolve("plan")).getConfig();
    List<String> pausedIds = report.faults().getFirst().targets();
    assertThat(
            groupByHost(config).get(config.getProcess(pausedIds.getFirst()).linkAddress().host()))
        .extracting(ProcessConfig::id)
        .containsExactlyInAnyOrderElementsOf(pausedIds);

    assertThat(new CommandLine(new CheckCommand()).execute(directory.resolve("results").toString()))
        .isEqualTo(expectedExitStatus);
    assertThat(BenchReport.readJson(directory.resolve("results/report.json")).check().violations())
        .isEqualTo(report.check().violations());
  }

  @Test
  void startsNoServerIfOneHostIsUnreachable() throws Exception {
    assertThat(placeWorkload(3, WORKLOAD)).isZero();
    Plan plan = Plan.readPlan(directory.resolve("plan"));
    ClusterConfig config = Plan.readClusterFile(directory.resolve("plan")).getConfig();
    String silentHost = subnet + 3;
    // This host reaches the coordinator, but does not answer the others.
    var barrierFailure = new CompletableFuture<Exception>();
    Thread.startVirtualThread(
        () -> {
          try (var coordinator = new CoordinatorClient(plan, config, silentHost)) {
            coordinator.passBarrier(Stage.LISTENING, List.of());
            coordinator.passBarrier(Stage.PROBED, List.of());
            barrierFailure.complete(null);
          } catch (IOException | InterruptedException e) {
            barrierFailure.complete(e);
          }
        });

    assertThat(runParticipants(2, 1)).containsOnly(1);
    assertThat(barrierFailure.get()).hasMessageContaining(silentHost + ", 3 failed");
    assertThat(directory.resolve("host1")).doesNotExist();
  }

  @Test
  void peakScenarioKeepsTheStorefrontMix() throws IOException {
    List<String> mixLines =
        Files.readAllLines(Path.of("../workloads/pullwick-peak.yaml")).stream()
            .filter(line -> line.contains("- {share:"))
            .toList();

    assertThat(Files.readAllLines(Path.of("../workloads/pullwick-full-size.yaml")))
        .containsSequence(mixLines);
  }

  @Test
  void balancesTheFullSizeWorkloadByLoad() {
    assertThat(
            placeWorkload(
                200,
                "../workloads/pullwick-peak.yaml ../workloads/pullwick-full-size.yaml --scale=1"))
        .isZero();

    ClusterFile file = Plan.readClusterFile(directory.resolve("plan"));
    ClusterConfig config = file.getConfig();
    Collection<List<ProcessConfig>> hosts = groupByHost(config).values();
    double meanProcessCount = config.getProcesses().size() / 200.0;
    assertThat(hosts).hasSize(200).allMatch(host -> host.size() < 2 * meanProcessCount);
    // Every read calls one of the 16 instances of auth.
    assertThat(hosts)
        .filteredOn(host -> host.stream().anyMatch(process -> process.id().startsWith("auth-")))
        .hasSize(16)
        .allMatch(host -> host.size() < 0.75 * meanProcessCount);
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
  void keepsEachHostInOneZoneAndSpreadsEveryServiceAndShard() {
    assertThat(
            placeWorkload(12, "../workloads/pullwick-peak.yaml --scale=0.05 --shards=6 --zones=3"))
        .isZero();

    ClusterConfig config = Plan.readClusterFile(directory.resolve("plan")).getConfig();
    assertThat(groupByHost(config).values())
        .hasSize(12)
        .allMatch(host -> host.stream().map(ProcessConfig::zone).distinct().count() == 1);
    assertThat(config.getProcesses())
        .allMatch(
            process -> process.zone().equals(ProcessZones.findZone(config.zones(), process.id())));
    assertThat(config.services().values()).allMatch(service -> service.instances().size() >= 3);
    assertThat(config.store().shards())
        .extracting(shard -> shard.replicas().getFirst().id())
        .containsExactly(
            "store-0-0", "store-1-1", "store-2-2", "store-3-0", "store-4-1", "store-5-2");
  }

  private static Map<String, List<ProcessConfig>> groupByHost(ClusterConfig config) {
    return config.getProcesses().stream()
        .collect(Collectors.groupingBy(process -> process.linkAddress().host()));
  }

  /** Returns the exit statuses, the coordinator's first. */
  private List<Integer> runParticipants(int hostCount, int generatorCount) throws Exception {
    List<String> commands = new ArrayList<>(List.of("coordinate --state-dir=DIR/results"));
    for (int index = 1; index <= hostCount; index++) {
      commands.add("serve --host=" + subnet + index + " --state-dir=DIR/host" + index);
    }
    for (int index = 0; index < generatorCount; index++) {
      commands.add("generate --state-dir=DIR/load --index=" + index + " --threads=" + (index + 1));
    }
    return ConcurrentTasks.runAll(commands, this::runCommand);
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
