package dev.pulsecache.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.pulsecache.config.CacheMode;
import dev.pulsecache.config.CacheModes;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.http.AdminClient;
import dev.pulsecache.http.CacheRoutes;
import dev.pulsecache.http.CacheRoutes.ModeChange;
import dev.pulsecache.runtime.ServiceNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An audit failure or an override reaches every instance of a service, and survives restarts. */
class CacheStateTest {
  private static final String ENDPOINT = UntrackedCluster.UNTRACKED.getName();
  private static final Map<String, Integer> FIVE_SERVICES =
      Map.of("admin", 1, "basket", 1, "catalog", 1, "delivery", 1, "shop", 1);

  @TempDir private Path directory;
  @AutoClose private UntrackedCluster cluster = new UntrackedCluster(2);

  @Test
  void auditFailureRevokesResultsOfOtherAndRestartedInstances() throws IOException {
    ServiceNode first = cluster.startInstance("shop-0");
    ServiceNode second = cluster.startInstance("shop-1");
    int cached = UntrackedCluster.readValue(second);

    await()
        .atMost(Duration.ofSeconds(60))
        .until(
            () -> {
              var _ = UntrackedCluster.readValue(first);
              return second.hasFailedAudit(ENDPOINT);
            });

    await().until(() -> UntrackedCluster.readValue(second) != cached);
    assertThat(cluster.startInstance("shop-0").hasFailedAudit(ENDPOINT)).isTrue();
  }

  @Test
  void overrideSurvivesStopOfAllInstances() throws IOException {
    cluster = new UntrackedCluster(2, directory.resolve("cluster.yaml"));
    cluster.startInstance("shop-0").overrideCacheMode("shop", CacheMode.OFF).join();
    cluster.stopInstance("shop-0");
    cluster.startInstance("admin-0");

    ServiceNode restarted = cluster.startInstance("shop-0");
    assertThat(restarted.findEndpoint(ENDPOINT).getMode()).isEqualTo(CacheMode.OFF);

    cluster.stopInstance("admin-0");
    restarted.overrideCacheMode("shop", null).join();
    assertThat(cluster.startInstance("shop-0").findEndpoint(ENDPOINT).getMode())
        .isEqualTo(CacheMode.ON);
  }

  @Test
  void auditFailureSurvivesStopOfAllInstances() throws IOException {
    cluster = new UntrackedCluster(2, directory.resolve("cluster.yaml"));
    ServiceNode node = cluster.startInstance("shop-0");
    await()
        .atMost(Duration.ofSeconds(60))
        .until(
            () -> {
              var _ = UntrackedCluster.readValue(node);
              return Files.exists(directory.resolve("cluster.yaml.cache-state/shop-0.json"));
            });

    assertThat(cluster.startInstance("shop-0").hasFailedAudit(ENDPOINT)).isTrue();
  }

  @Test
  void resetReplacesTheSavedStateOfAStoppedInstance() throws IOException {
    cluster = new UntrackedCluster(2, directory.resolve("cluster.yaml"));
    cluster.startInstance("shop-0").overrideCacheMode("shop", CacheMode.OFF).join();
    ServiceNode peer = cluster.startInstance("shop-1");
    cluster.stopInstance("shop-0");

    peer.overrideCacheMode("shop", null).join();

    assertThat(cluster.startInstance("shop-0").findEndpoint(ENDPOINT).getMode())
        .isEqualTo(CacheMode.ON);
  }

  @Test
  void backupThatMissedAResetDoesNotSwitchCachingOn() throws IOException {
    cluster = new UntrackedCluster(2, directory.resolve("cluster.yaml"));
    cluster.startInstance("admin-0").overrideCacheMode("shop", CacheMode.ON).join();
    ServiceNode node = cluster.startInstance("shop-0");
    assertThat(node.getCacheState().overrides().findMode(ENDPOINT)).isEqualTo(CacheMode.ON);

    node.overrideCacheMode("shop", null).join();

    assertThat(cluster.startInstance("shop-0").getCacheState().overrides().findMode(ENDPOINT))
        .isNull();
  }

  @Test
  void commandForAnotherServiceKeepsASavedOverride() throws IOException {
    cluster = new UntrackedCluster(2, directory.resolve("cluster.yaml"));
    cluster.startInstance("admin-0").overrideCacheMode("admin", CacheMode.OFF).join();
    cluster.stopInstance("admin-0");
    cluster.startInstance("shop-0").overrideCacheMode("shop", CacheMode.ON).join();

    assertThat(cluster.startInstance("admin-0").findEndpoint("admin.get").getMode())
        .isEqualTo(CacheMode.OFF);
  }

  @Test
  void savedOverrideReachesANewInstanceThatStartedFirst() throws IOException {
    cluster = new UntrackedCluster(2, directory.resolve("cluster.yaml"));
    cluster.startInstance("shop-0").overrideCacheMode("shop", CacheMode.OFF).join();
    cluster.stopInstance("shop-0");
    ServiceNode added = cluster.startInstance("shop-1");

    cluster.startInstance("shop-0");

    await()
        .atMost(Duration.ofSeconds(60))
        .until(() -> added.findEndpoint(ENDPOINT).getMode() == CacheMode.OFF);
  }

  @ParameterizedTest
  @ValueSource(strings = {"shop-0", "admin-0"})
  void overrideAppliesToANewInstanceThatStartsFirst(String earlierId) throws IOException {
    cluster = new UntrackedCluster(2, directory.resolve("cluster.yaml"));
    cluster.startInstance(earlierId).overrideCacheMode("", CacheMode.OFF).join();
    cluster.stopInstance(earlierId);
    Files.writeString(directory.resolve("cluster.yaml.cache-state/damaged.json"), "{");

    assertThat(cluster.startInstance("shop-1").findEndpoint(ENDPOINT).getMode())
        .isEqualTo(CacheMode.OFF);
  }

  /** Only the first three services have a backup. */
  @ParameterizedTest
  @ValueSource(strings = {"admin-0", "delivery-0"})
  void savedOverrideReachesANewServiceOnAnotherHost(String earlierId) throws IOException {
    cluster = new UntrackedCluster(FIVE_SERVICES, null);
    Path clusterFile = directory.resolve("cluster.yaml");
    cluster.startInstance(earlierId, clusterFile).overrideCacheMode("", CacheMode.OFF).join();
    cluster.stopInstance(earlierId);
    cluster.startInstance("basket-0");
    ServiceNode added = cluster.startInstance("shop-0");

    cluster.startInstance(earlierId, clusterFile);

    await()
        .atMost(Duration.ofSeconds(60))
        .until(() -> added.findEndpoint(ENDPOINT).getMode() == CacheMode.OFF);
  }

  @Test
  void newServiceCopiesOverrideWhileTheBackupsAreDown() throws IOException {
    cluster = new UntrackedCluster(FIVE_SERVICES, null);
    cluster.startInstance("delivery-0").overrideCacheMode("", CacheMode.OFF).join();

    assertThat(cluster.startInstance("shop-0").findEndpoint(ENDPOINT).getMode())
        .isEqualTo(CacheMode.OFF);
  }

  @Test
  void delayedCommandDoesNotUndoALaterOne() throws IOException {
    ServiceNode paused = cluster.startInstance("admin-0");
    ServiceNode shop = cluster.startInstance("shop-0");
    var earlier = new ModeChange(CacheModes.CLUSTER, CacheMode.ON, 1L);
    sendChange(shop, "shop-0", new ModeChange("shop", CacheMode.OFF, 2L));

    sendChange(shop, "shop-0", earlier);
    sendChange(paused, "admin-0", earlier);

    assertThat(shop.findEndpoint(ENDPOINT).getMode()).isEqualTo(CacheMode.OFF);
    assertThat(cluster.startInstance("shop-1").findEndpoint(ENDPOINT).getMode())
        .isEqualTo(CacheMode.OFF);
  }

  private static void sendChange(ServiceNode node, String id, ModeChange change) {
    try (var client = new AdminClient(node.getConfig(), Duration.ofMinutes(1))) {
      client
          .postJson(
              node.getConfig().getProcess(id).adminAddress(),
              CacheRoutes.MODES_PATH,
              change,
              Object.class)
          .join();
    }
  }

  @Test
  void refusesDamagedSavedState() throws IOException {
    cluster = new UntrackedCluster(2, directory.resolve("cluster.yaml"));
    Path stateDirectory = Files.createDirectory(directory.resolve("cluster.yaml.cache-state"));
    Path file = Files.writeString(stateDirectory.resolve("shop-0.json"), "{}");

    assertThatThrownBy(() -> cluster.startInstance("shop-0"))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining(file.toString());
  }

  @Test
  void copiesOverrideFromTheOnlyRunningInstance() throws IOException {
    cluster = new UntrackedCluster(40);
    cluster.startInstance("shop-39").overrideCacheMode("", CacheMode.OFF).join();

    for (int startCount = 0; startCount < 3; startCount++) {
      assertThat(cluster.startInstance("shop-0").findEndpoint(ENDPOINT).getMode())
          .isEqualTo(CacheMode.OFF);
    }
  }

  @Test
  void restartedBackupKeepsAnotherServicesException() throws IOException {
    ServiceNode backup = cluster.startInstance("admin-0");
    cluster.startInstance("shop-1").overrideCacheMode("", CacheMode.OFF).join();
    backup.overrideCacheMode("", CacheMode.OFF).join();
    backup.overrideCacheMode("admin", CacheMode.ON).join();

    CacheModes overrides = cluster.startInstance("shop-0").getCacheState().overrides();

    assertThat(overrides.findMode("admin.get")).isEqualTo(CacheMode.ON);
  }

  @Test
  void overrideSurvivesRestartOfItsOnlyInstance() throws IOException {
    ServiceNode backup = cluster.startInstance("admin-0");
    backup.overrideCacheMode("shop", CacheMode.OFF).join();

    assertThat(cluster.startInstance("shop-0").findEndpoint(ENDPOINT).getMode())
        .isEqualTo(CacheMode.OFF);

    backup.overrideCacheMode("shop", null).join();

    assertThat(cluster.startInstance("shop-0").findEndpoint(ENDPOINT).getMode())
        .isEqualTo(CacheMode.ON);
  }
}
