package dev.pulsecache.scale;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.pulsecache.api.Key;
import dev.pulsecache.bench.service.WorkloadSchema;
import dev.pulsecache.runtime.routing.KeyRing;
import dev.pulsecache.runtime.routing.RoutingHash;
import dev.pulsecache.workload.Overrides;
import dev.pulsecache.workload.Workload;
import dev.pulsecache.workload.WorkloadFile;
import dev.pulsecache.workload.expression.ListValue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class ScaleCommandTest {
  private static final String WORKLOAD =
      """
      name: shops
      duration_s: 20
      warmup_s: 10
      params: {SHOPS: 20, ITEMS: 400}
      scaled_params: [SHOPS]
      services:
        gateway: {instances: 6, entry: true}
        pages: {instances: 10}
        stock: {instances: 12}
      tables:
        level: {service: stock, key: [shop, item], init: 1}
      endpoints:
        stock.get_level: {kind: read, args: [shop, item], wait_us: 100, steps: [{get: level, key: [shop, item], as: row}], returns: row}
        stock.add_unit: {kind: write, args: [shop, item], steps: [{put: level, key: [shop, item], value: "old + 1"}]}
        pages.get_page: {kind: read, args: [shop, item], cpu_us: 20, steps: [{call: stock.get_level, args: [shop, item], as: units}], returns: units}
        gateway.get_page: {kind: read, args: [shop, item], steps: [{call: pages.get_page, args: [shop, item], as: page}], returns: page}
        gateway.add_unit: {kind: write, args: [shop, item], steps: [{call: stock.add_unit, args: [shop, item]}]}
      distributions:
        any_shop: {type: uniform, size: SHOPS}
        popular_item: {type: zipf, size: ITEMS, s: 1.0, q: 2}
      streams:
        - name: shoppers
          arrival: poisson
          rate: [[0, 1000], [20, 1000]]
          mix:
            - {share: 0.95, call: gateway.get_page, variables: {shop: any_shop, item: popular_item}, args: [shop, item]}
            - {share: 0.05, call: gateway.add_unit, variables: {shop: any_shop, item: popular_item}, args: [shop, item],
               follow_ups: [{call: gateway.get_page, args: [shop, item]}]}
      """;

  private static final String FAULTS =
      """
      faults:
        - {at_s: 2, action: crash, target: {type: row_leader, table: level, key: [0, 0]}, duration_s: 2}
        - {at_s: 6, action: pause, target: {type: row_leader, table: level, key: [0, 0]}, duration_s: 3}
        - {at_s: 7, action: resize, factor: 1.2, target: {type: all_instances, services: [pages]}}
        - {at_s: 10, action: partition, target: {type: instance, service: pages, index: 1}, duration_s: 3}
        - {at_s: 11, action: pause, target: {type: instance, service: gateway, index: 0}, duration_s: 3}
        - {at_s: 12, action: crash, target: {type: instance, service: stock, index: 3}, duration_s: 1}
        - {at_s: 13, action: rolling_restart, target: {type: all_instances, services: [pages]}, duration_s: 5}
      """;

  @TempDir Path directory;

  static JsonNode runCommand(Path directory, String workload, String... options)
      throws IOException {
    Path file = Files.writeString(directory.resolve("workload.yaml"), workload);
    Path json = directory.resolve("report.json");
    String[] arguments =
        Stream.concat(Stream.of(file.toString(), "--json", json.toString()), Stream.of(options))
            .toArray(String[]::new);
    assertThat(ScaleCommand.createCommandLine().execute(arguments)).isZero();
    return JsonMapper.shared().readTree(json);
  }

  @ParameterizedTest
  @CsvSource({
    "crash, 0, 0.01",
    "pause, 0, 0.01",
    "'partition, cuts_balancer: true', 0, 0.01",
    "partition, 0, 0.001"
  })
  void measuresTheLossOfAZone(String action, double minErrorShare, double maxErrorShare)
      throws IOException {
    String faults =
        "faults: [{at_s: 3, duration_s: 14, action: "
            + action
            + ", target: {type: zone, index: 0}}]";
    JsonNode report =
        runCommand(
            directory,
            WORKLOAD + faults,
            "--zones=3",
            "--zone-round-trip=2ms",
            "--hosts=6",
            "--warmup=1",
            "--idle=10");

    JsonNode cost = report.at("/faults/0/cost");
    // The figure covers 20 s, so a lasting error share sets its lower bound.
    assertThat(cost.get("lost_checkout_seconds").asDouble())
        .isBetween(minErrorShare, 2 + 20 * maxErrorShare);
    assertThat(cost.at("/outage/start_s").asInt()).isEqualTo(13);
    assertThat(cost.at("/outage/error_share").asDouble()).isBetween(minErrorShare, maxErrorShare);
    assertThat(cost.at("/return/start_s").asInt()).isEqualTo(17);
    assertThat(report.at("/timeline/1/cross_zone_byte_share").doubleValue()).isZero();
    assertThat(report.at("/timeline/10/cpu_cores_by_zone/zone-0").asDouble() > 0)
        .isEqualTo(action.startsWith("partition"));
  }

  @Test
  void countsTheBytesOfCallsThatLeaveTheirZone() throws IOException {
    // With one instance of pages in each zone, only another zone can replace it.
    String workload =
        WORKLOAD.replace("pages: {instances: 10}", "pages: {instances: 3}")
            + "faults: [{at_s: 3, duration_s: 14, action: crash, target: {type: instance, service: pages, index: 0}}]";

    JsonNode report = runCommand(directory, workload, "--zones=3", "--hosts=6");

    assertThat(report.at("/timeline/1/cross_zone_byte_share").doubleValue()).isZero();
    assertThat(report.at("/timeline/10/cross_zone_byte_share").doubleValue()).isBetween(0.05, 0.7);
  }

  @Test
  void countsEveryCallOfAnUncachedRun() throws IOException {
    JsonNode report = runCommand(directory, WORKLOAD, "--no-cache");

    // A read makes three calls, and a write two. There is one write in 21 requests.
    assertThat(report.get("remote_calls_per_request").asDouble())
        .isCloseTo(3 - 1.0 / 21, withinPercentage(1));
    JsonNode framesByType = report.at("/breakdown/frames_per_request_by_type");
    // The gateways ping the replicas for their readiness.
    double pingFrameCount =
        framesByType.get("Ping").asDouble() + framesByType.get("Pong").asDouble();
    assertThat(report.get("frames_per_request").asDouble() - pingFrameCount)
        .isCloseTo(2 * (3 - 1.0 / 21), withinPercentage(1));
    assertThat(report.get("lease_frames_per_request").asDouble()).isZero();
    assertThat(report.get("process_count").asInt()).isEqualTo(28 + 2 * 3);
    assertThat(report.at("/breakdown/link_count_by_edge/gateway -> pages").asInt()).isEqualTo(60);
    assertThat(report.get("error_count").asInt()).isZero();
  }

  @Test
  void instancesThatAreRoutedByRowKeyLinkToFewShards() throws IOException {
    String workload =
        WORKLOAD.replace("key: [shop, item]", "key: [shop]").replace("SHOPS: 20", "SHOPS: 5000");

    JsonNode links =
        runCommand(directory, workload, "--shards=10", "--duration=3", "--warmup=1", "--idle=1")
            .at("/breakdown/link_count_by_edge");

    assertThat(links.get("gateway -> stock").asInt())
        .as("every instance has keys")
        .isGreaterThan(55);
    // Routed by the shop's number, each of the 12 instances links to all 10 shards.
    assertThat(links.get("stock -> store").asInt())
        .isEqualTo(countRequiredStoreLinks(directory.resolve("workload.yaml")))
        .isEqualTo(57);
  }

  /** Counts the pairs of a stock instance and a shard that own the same one of 5,000 shops. */
  private static int countRequiredStoreLinks(Path workloadFile) {
    Workload workload = WorkloadFile.read(List.of(workloadFile), Overrides.NONE).workload();
    var schema = new WorkloadSchema(workload);
    var endpoint = schema.getEndpoint(workload.getEndpoint("stock.get_level"));
    var ring = new KeyRing(IntStream.range(0, 12).mapToObj(index -> "stock-" + index).toList());
    Set<List<Integer>> pairs = new HashSet<>();
    for (int shop = 0; shop < 5000; shop++) {
      var key = (Key<?>) endpoint.getRoutingKey(ListValue.ofLongs(shop, 0));
      pairs.add(
          List.of(
              ring.findOwner(RoutingHash.hashRequest(key, new byte[0], 10)),
              Math.floorMod(key.getPartitionHash(), 10)));
    }
    return pairs.size();
  }

  @Test
  void auditsOfLargeCallTreesAreRare() throws IOException {
    Path config = Files.writeString(directory.resolve("base.yaml"), "audit_sample_rate: 1");
    String workload =
        """
        name: wide
        duration_s: 41
        warmup_s: 1
        services: {web: {instances: 1, entry: true}, leaf: {instances: 1}}
        endpoints:
          leaf.get_item: {kind: read, args: [item], returns: item}
          web.get_page: {kind: read, steps: [{call: leaf.get_item, args: [item], each: item, over: "range(100)", mode: parallel}]}
        streams: [{name: hits, arrival: even, rate: [[0, 10], [41, 10]], mix: [{call: web.get_page}]}]
        """;

    JsonNode report = runCommand(directory, workload, "--base-config=" + config, "--idle=1");

    // Every call belongs to an audit. Two audits a second would make 20 per request.
    assertThat(report.get("remote_calls_per_request").asDouble()).isBetween(0.5, 2.0);
  }

  @Test
  void mergedKeysGiveTheCallsOfTheExactRun() throws IOException {
    double exact = runCommand(directory, WORKLOAD).get("remote_calls_per_request").asDouble();
    double merged =
        runCommand(directory, WORKLOAD, "--key-share", "0.25")
            .get("remote_calls_per_request")
            .asDouble();

    assertThat(merged).isCloseTo(exact, withinPercentage(15)).isLessThan(2);
  }

  @Test
  void faultsCauseNoViolationAndTheThreadCountChangesNothing() throws IOException {
    JsonNode report = runCommand(directory, WORKLOAD + FAULTS, "--threads", "1");

    assertThat(report.at("/check/replies_checked").asInt())
        .isGreaterThan(15_000)
        .isEqualTo(report.at("/check/replies_received").asInt());
    assertThat(report.at("/check/violation_count").asInt()).isZero();
    assertThat(report.at("/timeline/19/error_count").asInt()).isZero();
    assertThat(runCommand(directory, WORKLOAD + FAULTS, "--threads", "3")).isEqualTo(report);
  }

  @Test
  void refusesInvalidInput() {
    assertThat(
            ScaleCommand.createCommandLine().execute(directory.resolve("missing.yaml").toString()))
        .isEqualTo(2);
    assertThat(ScaleCommand.createCommandLine().execute("any.yaml", "--key-share", "2"))
        .isEqualTo(2);
  }
}
