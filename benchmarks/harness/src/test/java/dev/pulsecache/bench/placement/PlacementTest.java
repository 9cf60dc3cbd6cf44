package dev.pulsecache.bench.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pulsecache.bench.load.Balancing;
import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.config.ProcessConfig;
import dev.pulsecache.workload.Overrides;
import dev.pulsecache.workload.WorkloadFile;
import java.nio.file.Path;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class PlacementTest {
  private final Map<Flow, Double> rates = new LinkedHashMap<>();

  /** Returns the ids of each host's processes. */
  private Collection<Set<String>> placeProcesses(String clusterText, String... hostNames) {
    List<String> hosts = List.of(hostNames);
    return new Placement(7000, new LoadEstimate(rates), Map.of())
            .placeProcesses(
                ClusterFile.parse(clusterText).getConfig(), hosts, hosts, Path.of("/data"))
            .stream()
            .collect(
                Collectors.groupingBy(
                    process -> process.linkAddress().host(),
                    Collectors.mapping(ProcessConfig::id, Collectors.toSet())))
            .values();
  }

  @Test
  void putsInstancesThatCallEachOtherOnOneHost() {
    for (int index = 0; index < 3; index++) {
      rates.put(
          new Flow.Exchanges(new ProcessId("view", index), new ProcessId("stock", (index + 1) % 3)),
          1000.0);
    }

    assertThat(
            placeProcesses(
                "{services: {view: {instances: 3}, stock: {instances: 3}}, store: {shards: 0}}",
                "a",
                "b",
                "c"))
        .containsExactlyInAnyOrder(
            Set.of("view-0", "stock-1"), Set.of("view-1", "stock-2"), Set.of("view-2", "stock-0"));
  }

  @Test
  void reservesCapacityForAFollowerThatBecomesLeader() {
    rates.put(new Flow.HandlerTime(ProcessId.ofReplica(0, 0)), 2.0);
    for (int index = 0; index < 60; index++) {
      rates.put(new Flow.HandlerTime(new ProcessId("view", index)), 0.1);
    }

    Collection<Set<String>> hosts =
        placeProcesses("services: {view: {instances: 60}}", "a", "b", "c", "d");

    // The leader's load equals that of 15 instances.
    int maxCount = hosts.stream().mapToInt(Set::size).max().orElseThrow();
    assertThat(hosts)
        .filteredOn(host -> host.contains("store-0-1") || host.contains("store-0-2"))
        .hasSize(2)
        .allSatisfy(host -> assertThat(maxCount - host.size()).isBetween(6, 9));
  }

  @Test
  void dedicatesAHostToAnInstanceThatFillsOne() {
    rates.put(new Flow.HandlerTime(new ProcessId("auth", 0)), 1.0);

    assertThat(
            placeProcesses(
                "{services: {web: {instances: 4, entry: true}, auth: {}}, store: {shards: 2}}",
                "a",
                "b",
                "c",
                "d"))
        .hasSize(4)
        .contains(Set.of("auth-0"));
  }

  @Test
  void expectsRareWritesToRecomputeWideResults() {
    String text =
        """
        name: test
        duration_s: 10
        services: {web: {instances: 1, entry: true}, wide: {instances: 1}, narrow: {instances: 1}}
        tables: {item: {service: narrow, key: [id], init: 1}}
        endpoints:
          narrow.get_item: {kind: read, args: [id], cpu_us: 1000, steps: [{get: item, key: [id]}]}
          wide.list_items: {kind: read, cpu_us: 1000, steps: [{call: narrow.get_item, args: [id], each: id, over: "range(100)"}]}
          web.get_page: {kind: read, steps: [{call: wide.list_items}]}
        streams: [{name: reads, arrival: even, rate: [[0, 100], [10, 100]], mix: [{call: web.get_page}]}]
        """;

    var estimate =
        LoadEstimate.sampleWorkload(
            WorkloadFile.parse(text, Overrides.NONE),
            ClusterFile.parse("{}").getConfig(),
            Balancing.RANDOM,
            true);

    // Half of 100 calls a second, at 1 ms and 100 lookups each.
    assertThat(estimate.getProcessLoad(new ProcessId("wide", 0))).isBetween(0.08, 0.12);
    assertThat(estimate.getProcessLoad(new ProcessId("narrow", 0))).isZero();
    assertThat(estimate.getProcessLoad(ProcessId.CLIENT)).isFinite();

    // After a zone's loss it also fills caches: a fifth of 100 runs in the sample's 5 s.
    var zonedEstimate =
        LoadEstimate.sampleWorkload(
            WorkloadFile.parse(text, Overrides.NONE),
            ClusterFile.parse("{zones: 3}").getConfig(),
            Balancing.RANDOM,
            true);
    assertThat(zonedEstimate.getProcessLoad(new ProcessId("narrow", 0))).isBetween(0.004, 0.008);
  }

  @Test
  void expectsCallsOnlyWithinAZone() {
    String text =
        """
        name: test
        duration_s: 10
        services: {web: {instances: 6, entry: true}, view: {instances: 9}}
        endpoints:
          view.get_page: {kind: read, args: [shop], returns: "random()"}
          web.get_page: {kind: read, args: [user], steps: [{call: view.get_page, args: ["user % 90"]}]}
        streams: [{name: reads, arrival: even, rate: [[0, 1000], [10, 1000]], mix: [{call: web.get_page, args: [seq]}]}]
        """;

    var estimate =
        LoadEstimate.sampleWorkload(
            WorkloadFile.parse(text, Overrides.NONE),
            ClusterFile.parse("zones: 3").getConfig(),
            Balancing.HOME_ZONE,
            true);

    assertThat(estimate.linkLoads.keySet())
        .filteredOn(link -> link.caller().isInstance())
        .hasSize(6 * 3)
        .allMatch(link -> link.caller().index() % 3 == link.callee().index() % 3);
  }

  @Test
  void givesTwoSharesToAHostThatIsListedTwice() {
    assertThat(
            placeProcesses(
                "{services: {web: {instances: 4, entry: true}, view: {instances: 12}}, store: {shards: 0}}",
                "a",
                "b",
                "c",
                "a"))
        .extracting(Set::size)
        .containsExactlyInAnyOrder(8, 4, 4);
  }

  @Test
  void refusesToPlaceTwoReplicasOfOneShardOnOneHost() {
    assertThatThrownBy(() -> placeProcesses("{}", "first", "second", "first"))
        .hasMessageContaining("3 distinct store hosts");
  }
}
