package dev.pulsecache.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.config.CacheMode;
import dev.pulsecache.config.ProcessConfig;
import dev.pulsecache.protocol.manager.ManagerStats;
import dev.pulsecache.runtime.GuardControls;
import dev.pulsecache.runtime.ServiceNode;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BiPredicate;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Combines guards, early cutoff, eviction, scans, batches, mode switches, crashes, partitions and
 * resharding on the real runtime and store. For a long campaign, set {@code stress.rounds} and
 * {@code stress.seed}.
 */
final class StressTest {
  private static final int ROUND_COUNT = Integer.getInteger("stress.rounds", 2);
  private static final long SEED = Long.getLong("stress.seed", 1);
  private static final List<String> SERVICES = List.of("gateway", "views", "rows");
  private static final int RESULT_BYTES = 64 << 10;
  private static final int DEPENDENCY_BYTES = 64 << 10;
  private static final Map<String, ?> SETTINGS =
      Map.of(
          "memory", Map.of("results", "64KiB", "dependencies", "64KiB"),
          "lease",
              Map.of(
                  "duration",
                  "600ms",
                  "interval",
                  "150ms",
                  "link_timeout",
                  "300ms",
                  "clock_interval",
                  "300ms"),
          "audit_sample_rate", 0);

  private final Random random = new Random(SEED);
  @TempDir private Path directory;
  @AutoClose private StoreCluster cluster;
  private int maxGatewayGuardCount;
  private long maxResultBytes;

  @Test
  void everyReadIsFresh() throws Exception {
    cluster =
        new StoreCluster(
            directory,
            2,
            Map.of("gateway", 2, "views", 2, "rows", 2),
            SETTINGS,
            new StressApplication());
    listInstances().forEach(node -> GuardControls.setThreshold(node, 3));

    try (var clients = new StressClients(cluster, SEED)) {
      for (int round = 0; round < ROUND_COUNT && !clients.hasFailed(); round++) {
        runWithoutFaults(clients);
        switchMode(clients);
        String instanceId = selectProcessId("views", "rows");
        partitionNetwork(
            (sender, receiver) -> sender.equals(instanceId) || receiver.equals(instanceId));
        runWithoutFaults(clients);
        String leaderId = cluster.awaitLeaderId(random.nextInt(2));
        partitionNetwork(
            (sender, receiver) -> sender.equals(leaderId) || receiver.equals(leaderId));
        runWithoutFaults(clients);
        restartLeader(clients);
        String relayedLeaderId = cluster.awaitLeaderId(random.nextInt(2));
        partitionNetwork(
            (sender, receiver) -> sender.equals(relayedLeaderId) && receiver.startsWith("rows"));
        runWithoutFaults(clients);
        String senderId = selectProcessId("");
        String receiverPrefix = SERVICES.get(random.nextInt(SERVICES.size()));
        partitionNetwork(
            (sender, receiver) -> sender.equals(senderId) && receiver.startsWith(receiverPrefix));
      }
      cluster.resizeStore(3);
      cluster.reshardStore("rows-0", 3, Map.of());
      runWithoutFaults(clients);
      assertThat(clients.hitCount.get()).as("hits at the gateways").isPositive();
    }

    assertThat(maxGatewayGuardCount).as("guards that reached a gateway").isPositive();
    assertThat(sumStats(ManagerStats::unchangedResultCount)).as("early cutoffs").isPositive();
    assertThat(sumStats(ManagerStats::evictionCount)).as("evictions").isPositive();
    assertThat(sumStats(ManagerStats::linkTimeoutCount)).as("late links").isPositive();
    assertThat(maxResultBytes).as("peak of the bodies").isGreaterThan(RESULT_BYTES * 7 / 8);
  }

  private void runWithoutFaults(StressClients clients) {
    clients.waitForProgress();
    maxGatewayGuardCount =
        Math.max(maxGatewayGuardCount, GuardControls.countGuards(cluster.getInstance("gateway-0")));
    for (ServiceNode node : listInstances()) {
      ManagerStats stats = node.getStats().join();
      assertThat(stats.resultBytes()).isLessThanOrEqualTo(RESULT_BYTES);
      assertThat(stats.dependencyBytes()).isLessThanOrEqualTo(DEPENDENCY_BYTES);
      maxResultBytes = Math.max(maxResultBytes, stats.resultBytes());
    }
  }

  private void switchMode(StressClients clients) {
    String service = SERVICES.get(random.nextInt(SERVICES.size()));
    ServiceNode node = cluster.getInstance(selectProcessId(service));
    for (CacheMode mode : new CacheMode[] {CacheMode.OFF, CacheMode.SHADOW, null}) {
      node.overrideCacheMode(service, mode).join();
      clients.waitForProgress();
    }
  }

  private void restartLeader(StressClients clients) {
    String leaderId = cluster.awaitLeaderId(random.nextInt(2));
    StoreCluster.waitUntil(
        () ->
            cluster.getConfig().store().shards().stream()
                .flatMap(shard -> shard.replicas().stream())
                .allMatch(replica -> cluster.getReplica(replica.id()).isReady()));
    cluster.stopProcess(leaderId);
    runWithoutFaults(clients);
    cluster.startProcess(leaderId);
    StoreCluster.waitUntil(cluster.getReplica(leaderId)::isReady);
  }

  /** Lasts longer than a lease, so that writes complete without the processes that are cut off. */
  private void partitionNetwork(BiPredicate<String, String> isBlocked) throws InterruptedException {
    cluster.getNetwork().blockTraffic(isBlocked);
    Thread.sleep(random.nextInt(900, 1800));
    cluster.getNetwork().unblockTraffic();
  }

  private String selectProcessId(String... prefixes) {
    String prefix = prefixes[random.nextInt(prefixes.length)];
    List<String> ids =
        cluster.getConfig().getProcesses().stream()
            .map(ProcessConfig::id)
            .filter(id -> id.startsWith(prefix))
            .sorted()
            .toList();
    return ids.get(random.nextInt(ids.size()));
  }

  private List<ServiceNode> listInstances() {
    return SERVICES.stream()
        .flatMap(service -> List.of(service + "-0", service + "-1").stream())
        .map(cluster::getInstance)
        .toList();
  }

  private long sumStats(ToLongFunction<ManagerStats> counter) {
    return listInstances().stream().map(node -> node.getStats().join()).mapToLong(counter).sum();
  }
}
