package dev.pulsecache.dashboard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pulsecache.api.Application;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.Registry;
import dev.pulsecache.api.Table;
import dev.pulsecache.api.WriteEndpoint;
import dev.pulsecache.config.ClusterFile;
import dev.pulsecache.config.InstanceConfig;
import dev.pulsecache.config.ProcessConfig;
import dev.pulsecache.config.ReplicaConfig;
import dev.pulsecache.dashboard.IncidentLog.Kind;
import dev.pulsecache.http.DrainRoutes;
import dev.pulsecache.launcher.local.LaunchOptions;
import dev.pulsecache.launcher.local.LocalCluster;
import dev.pulsecache.runtime.Cordon.Stage;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/**
 * Checks the dashboard's state during zone events in a cluster of real processes. The test starts
 * each poll itself, so it decides what happens between two of them.
 */
public class LiveZonesTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  /** Only the gateway uses the store. */
  public static final class Shop implements Application {
    @Override
    public void register(Registry registry) {
      var prices = Table.of("prices", Integer.class);
      var getTax = ReadEndpoint.of("taxes.get_tax", Integer.class, Integer.class);
      registry.addRead(getTax, (_, cents) -> cents / 5);
      registry.addRead(
          ReadEndpoint.of("gateway.get_tax", Integer.class, Integer.class),
          (context, cents) -> context.call(getTax, cents));
      registry.addWrite(
          WriteEndpoint.of("gateway.set_price", Integer.class, Integer.class),
          (context, cents) -> {
            context.getStore().put(prices.getKey("milk"), cents);
            return cents;
          });
    }
  }

  @AutoClose private final GatewayClient client = new GatewayClient();
  @AutoClose private LocalCluster cluster;
  private ClusterHistory history;

  @Test
  void showsOnlyTheApplicationsTrafficAndThePauseOfTheLeadersZone() throws Exception {
    String file =
        """
        application: {class: "%s"}
        audit_sample_rate: 0
        zones: [a, b, c]
        services: {gateway: {entry: true, instances: 3}, taxes: {instances: 1}}
        store: {shards: 1, replicas: 3}
        """
            .formatted(Shop.class.getName());
    cluster = LocalCluster.startOwned(null, ClusterFile.parse(file), LaunchOptions.DEFAULT);
    history =
        new ClusterHistory(
            "shop", new ClusterPoller(cluster.getConfig()::getProcesses, cluster.getAdminClient()));
    waitUntil(() -> assertThat(setPrice(getGateway("a")).join().statusCode()).isEqualTo(200));
    checkWarmUp();
    checkEdges();
    checkPauseOfTheLeadersZone();
  }

  /** Clients use zone a, and the gateway of zone b replays their reads if it asks that zone. */
  private void checkWarmUp() {
    InstanceConfig gateway = getGateway("b");
    requestStage(gateway, Stage.UNREADY);
    pollUntil(state -> listSubjects(state, Kind.DRAINED).contains(gateway.id()));
    waitUntil(
        () -> {
          if (fetchSum(gateway, "not_ready") == 0) {
            requestStage(gateway, Stage.UNREADY);
          }
          requestStage(gateway, Stage.SERVING);
          client.sendRequest(getGateway("a"), "GET", "get_tax?value=100").join();
          client.sendRequest(getGateway("c"), "GET", "get_tax?value=100").join();
          // More than the miss and one hit.
          assertThat(fetchSum(gateway, "warm_up_reads_total")).isGreaterThan(3);
          assertThat(fetchSum(gateway, "call_misses_total")).isPositive();
        });

    assertThat(fetchSum(gateway, "request_hits_total")).isZero();
    assertThat(fetchSum(gateway, "request_misses_total")).isZero();
  }

  /** Every instance has polled the cache modes before it became ready. */
  private void checkEdges() {
    ClusterHistory.State state = pollUntil(polled -> polled.edges().size() >= 2);

    assertThat(state.edges())
        .map(edge -> edge.caller() + " → " + edge.callee())
        .containsExactly("gateway → $store", "gateway → taxes");
  }

  /** The stall begins and ends between two polls. */
  private void checkPauseOfTheLeadersZone() throws Exception {
    List<ZoneSummary> zones = pollUntil(LiveZonesTest::isHealthy).zones();
    String leaderZone =
        zones.stream().filter(zone -> zone.leaderCount() == 1).findAny().orElseThrow().name();
    String otherZone = leaderZone.equals("a") ? "c" : "a";
    InstanceConfig gateway = getGateway(otherZone);
    String leaderId = getReplicaId(leaderZone);
    String followerId = getReplicaId(otherZone);

    for (ProcessConfig process : cluster.getConfig().getProcesses()) {
      // The paused follower prevents an election until the write has stalled.
      if (leaderZone.equals(process.zone()) || process.id().equals(followerId)) {
        cluster.pauseProcess(process.id());
      }
    }
    var write = setPrice(gateway);
    waitUntil(
        () -> assertThat(write.isDone() || fetchSum(gateway, "stalled_handlers") > 0).isTrue());
    cluster.resumeProcess(followerId);
    waitUntil(() -> assertThat(setPrice(gateway).join().statusCode()).isEqualTo(200));
    write.join();

    ClusterHistory.State stalled = pollUntil(state -> state.summary().stalledCount() > 0);
    assertThat(stalled.summary().silentCount()).isPositive();
    assertThat(listSubjects(stalled, Kind.REQUESTS_STALLED)).contains("gateway");
    ClusterHistory.State replaced =
        pollUntil(
            state ->
                listSubjects(state, Kind.LEADER_CHANGED).stream()
                    .anyMatch(subject -> subject.startsWith(leaderId + " → ")));
    assertThat(listSubjects(replaced, Kind.LEADER_AWAITED)).contains(leaderId);
    assertThat(replaced.zones())
        .filteredOn(zone -> zone.name().equals(leaderZone))
        .allMatch(zone -> zone.leaderCount() == 0);
  }

  private static boolean isHealthy(ClusterHistory.State state) {
    return state.summary() != null
        && state.summary().silentCount() == 0
        && state.summary().stalledCount() == 0
        && state.zones().stream().mapToLong(ZoneSummary::leaderCount).sum() == 1;
  }

  private static List<String> listSubjects(ClusterHistory.State state, Kind kind) {
    return state.incidents().stream()
        .filter(incident -> incident.isActive() && incident.condition().kind() == kind)
        .map(incident -> incident.condition().subject())
        .toList();
  }

  private ClusterHistory.State pollUntil(Predicate<ClusterHistory.State> condition) {
    return await()
        .atMost(TIMEOUT)
        .until(
            () -> {
              history.pollCluster();
              return history.getState("");
            },
            condition);
  }

  private static void waitUntil(ThrowingRunnable assertion) {
    await().atMost(TIMEOUT).ignoreExceptions().untilAsserted(assertion);
  }

  private InstanceConfig getGateway(String zone) {
    return cluster.getConfig().services().get("gateway").instances().stream()
        .filter(instance -> zone.equals(instance.zone()))
        .findAny()
        .orElseThrow();
  }

  private String getReplicaId(String zone) {
    return cluster.getConfig().getProcesses().stream()
        .filter(process -> process instanceof ReplicaConfig && zone.equals(process.zone()))
        .findAny()
        .orElseThrow()
        .id();
  }

  private void requestStage(InstanceConfig instance, Stage stage) {
    DrainRoutes.requestStage(cluster.getAdminClient(), instance.adminAddress(), stage).join();
  }

  private double fetchSum(InstanceConfig instance, String metric) {
    String text = cluster.getAdminClient().getText(instance.adminAddress(), "/metrics").join();
    return MetricSeries.parseSamples(text).entrySet().stream()
        .filter(sample -> sample.getKey().name().equals(metric))
        .mapToDouble(Map.Entry::getValue)
        .sum();
  }

  private CompletableFuture<HttpResponse<Void>> setPrice(InstanceConfig gateway) {
    return client.sendRequest(gateway, "POST", "set_price?value=100");
  }
}
