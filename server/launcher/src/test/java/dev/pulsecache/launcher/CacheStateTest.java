package dev.pulsecache.launcher;

import static dev.pulsecache.launcher.UntrackedCluster.INNER;
import static dev.pulsecache.launcher.UntrackedCluster.OUTER;
import static dev.pulsecache.launcher.UntrackedCluster.UNTRACKED;
import static dev.pulsecache.launcher.UntrackedCluster.isCached;
import static dev.pulsecache.launcher.UntrackedCluster.readValue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pulsecache.config.CacheMode;
import dev.pulsecache.config.CacheModes;
import dev.pulsecache.config.InvalidInputException;
import dev.pulsecache.http.CacheRoutes;
import dev.pulsecache.http.CacheRoutes.ChangeResult;
import dev.pulsecache.http.CacheRoutes.EndpointStates;
import dev.pulsecache.http.CacheRoutes.ModeChange;
import dev.pulsecache.runtime.ServiceNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An audit failure or an override reaches every instance, and survives restarts. */
class CacheStateTest {
  private static final String ENDPOINT = UNTRACKED.getName();

  @TempDir private Path directory;
  @AutoClose private UntrackedCluster cluster;

  @BeforeEach
  void startStore() throws IOException {
    cluster = new UntrackedCluster(directory);
    cluster.startStore();
  }

  @Test
  void auditFailureRevokesResultsOfOtherAndRestartedInstances() throws IOException {
    ServiceNode first = cluster.startInstance("shop-0");
    ServiceNode second = cluster.startInstance("shop-1");
    int cached = readValue(second, UNTRACKED);

    waitUntil(
        () -> {
          readValue(first, UNTRACKED);
          return second.hasFailedAudit(ENDPOINT);
        });

    await().until(() -> readValue(second, UNTRACKED) != cached);
    cluster.stopProcess("shop-1");
    assertThat(cluster.startInstance("shop-0").hasFailedAudit(ENDPOINT)).isTrue();

    setMode("shop-0", "shop", null);
    assertThat(cluster.startInstance("shop-1").hasFailedAudit(ENDPOINT)).isFalse();
  }

  @Test
  void overrideSurvivesStopOfAllInstancesThatCannotWriteAFile() throws IOException {
    // Unlike a permission, a file in place of the directory also stops root.
    Files.createFile(directory.resolve("cluster.yaml.cache-state"));
    cluster.startInstance("shop-0");

    assertThat(setMode("shop-0", "shop", CacheMode.OFF).isSaved()).isTrue();

    assertThat(getMode(cluster.startInstance("shop-0"))).isEqualTo(CacheMode.OFF);
    setMode("shop-0", "shop", null);
    assertThat(getMode(cluster.startInstance("shop-0"))).isEqualTo(CacheMode.ON);
  }

  @Test
  void overrideAppliesOnANewHostThatStartsFirst() throws IOException {
    cluster.startInstance("admin-0");
    setMode("admin-0", CacheModes.CLUSTER, CacheMode.OFF);
    setMode("admin-0", "admin", CacheMode.ON);
    cluster.stopProcess("admin-0");
    cluster.stopStore();
    assertThat(directory.resolve("cluster.yaml.cache-state")).doesNotExist();

    PulseProcess added = cluster.startProcess("shop-1");
    ServiceNode node = added.findServiceNode().orElseThrow();
    assertThat(getMode(node)).isEqualTo(CacheMode.OFF);
    cluster.startStore();
    waitUntil(() -> !added.isWaitingForCacheState());

    assertThat(getMode(node)).isEqualTo(CacheMode.OFF);
    assertThat(cluster.startInstance("admin-0").findEndpoint(INNER.getName()).getMode())
        .isEqualTo(CacheMode.ON);
  }

  @Test
  void instanceOfALargeClusterReleasesTheRowBetweenPolls() throws IOException {
    try (var large =
        new UntrackedCluster(
            Files.createDirectory(directory.resolve("large")),
            /* auditSampleRate= */ 0,
            /* adminCount= */ 2500)) {
      large.startStore();
      large.startInstance("shop-0");
      waitUntil(() -> large.readMetrics("shop-0").contains("pulse_entries 1.0"));

      waitUntil(() -> large.readMetrics("shop-0").contains("pulse_entries 0.0"));
    }
  }

  @Test
  void servesWithoutCachingUntilTheStoreAnswers() throws IOException {
    cluster.stopStore();
    PulseProcess process = cluster.startProcess("admin-0");
    ServiceNode node = process.findServiceNode().orElseThrow();
    waitUntil(process::isReady);
    readValue(node, INNER);
    assertThat(isCached(node, INNER)).isFalse();

    cluster.startStore();
    waitUntil(() -> !process.isWaitingForCacheState());

    readValue(node, INNER);
    assertThat(isCached(node, INNER)).isTrue();
  }

  @Test
  void outageOfTheStoreKeepsHitsAndDelaysOnlyTheSave() throws IOException {
    cluster.startInstance("admin-0");
    ServiceNode shop = cluster.startInstance("shop-0");
    readValue(shop, OUTER);

    cluster.stopStore();

    Duration lease = Duration.ofNanos(shop.getConfig().lease().leaseDurationNs());
    await()
        .during(lease.plusSeconds(2))
        .atMost(Duration.ofSeconds(60))
        .failFast(() -> !isCached(shop, OUTER))
        .until(() -> true);
    assertThat(setMode("admin-0", "admin", CacheMode.OFF).isSaved()).isFalse();
    assertThat(isCached(shop, OUTER)).isFalse();

    cluster.startStore();
    waitUntil(() -> shop.getCacheState().overrides().findMode("admin.get") == CacheMode.OFF);
  }

  @Test
  void delayedCommandDoesNotUndoALaterOne() throws IOException {
    cluster.startInstance("admin-0");
    ServiceNode shop = cluster.startInstance("shop-0");
    var earlier = new ModeChange(CacheModes.CLUSTER, CacheMode.ON, 1L, false);
    sendChange("shop-0", new ModeChange("shop", CacheMode.OFF, 2L, false));

    sendChange("shop-0", earlier);
    assertThat(sendChange("admin-0", earlier).previousTimeMs()).isEqualTo(2);

    assertThat(getMode(shop)).isEqualTo(CacheMode.OFF);
    assertThat(getMode(cluster.startInstance("shop-1"))).isEqualTo(CacheMode.OFF);
  }

  @Test
  void movesTheFilesOfThePreviousReleaseIntoTheStore() throws IOException {
    writeSavedState("damaged", "{");
    writeSavedState(
        "shop-1",
        """
        {"changes":[{"kind":"OFF","target":"shop","timeMs":5},\
        {"kind":"AUDIT_FAILURE","target":"shop.get","timeMs":6}]}\
        """);
    ServiceNode node = cluster.startInstance("shop-0");
    assertThat(getMode(node)).isEqualTo(CacheMode.OFF);

    Path savedDirectory = directory.resolve("cluster.yaml.cache-state");
    Path movedDirectory = Files.move(savedDirectory, directory.resolve("moved"));
    ServiceNode other = cluster.startInstance("shop-1");
    waitUntil(() -> other.hasFailedAudit(ENDPOINT) && getMode(other) == CacheMode.OFF);

    Files.move(movedDirectory, savedDirectory);
    setMode("shop-0", "shop", null);
    ServiceNode restarted = cluster.startInstance("shop-1");
    assertThat(getMode(restarted)).isEqualTo(CacheMode.ON);
    assertThat(restarted.hasFailedAudit(ENDPOINT)).isFalse();
  }

  @Test
  void storesAnAuditFailureThatThePreviousReleaseReports() throws IOException {
    cluster.startInstance("admin-0");
    ServiceNode shop = cluster.startInstance("shop-0");
    var change = Map.of("kind", "AUDIT_FAILURE", "target", ENDPOINT, "timeMs", 1);
    var report = Map.of("changes", List.of(change));

    assertThat(cluster.postJson("admin-0", "/cache/state", report, Object.class)).isEqualTo(report);

    waitUntil(() -> shop.hasFailedAudit(ENDPOINT));
  }

  @Test
  void refusesDamagedSavedState() throws IOException {
    Path file = writeSavedState("shop-0", "{}");

    assertThatThrownBy(() -> cluster.startInstance("shop-0"))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining(file.toString());
  }

  @CanIgnoreReturnValue
  private Path writeSavedState(String id, String json) throws IOException {
    Path stateDirectory = Files.createDirectories(directory.resolve("cluster.yaml.cache-state"));
    return Files.writeString(stateDirectory.resolve(id + ".json"), json);
  }

  @CanIgnoreReturnValue
  private ChangeResult setMode(String id, String target, CacheMode mode) {
    return sendChange(id, new ModeChange(target, mode));
  }

  @CanIgnoreReturnValue
  private ChangeResult sendChange(String id, ModeChange change) {
    return cluster
        .postJson(id, CacheRoutes.MODES_PATH, change, EndpointStates.class)
        .changeResult();
  }

  private static CacheMode getMode(ServiceNode node) {
    return node.findEndpoint(ENDPOINT).getMode();
  }

  private static void waitUntil(Callable<Boolean> condition) {
    await().atMost(Duration.ofSeconds(60)).until(condition);
  }
}
