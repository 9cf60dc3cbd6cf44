package dev.pulsecache.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pulsecache.config.CacheMode;
import dev.pulsecache.config.CacheModes;
import dev.pulsecache.http.AdminClient;
import dev.pulsecache.http.CacheRoutes;
import dev.pulsecache.http.CacheRoutes.ModeChange;
import dev.pulsecache.runtime.ServiceNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class CacheStateKnownIssuesTest {
  @Test
  @ExpectedToFail(
      value = "Without a writable directory, only running instances hold overrides",
      withExceptions = AssertionError.class)
  void overrideSurvivesStopOfAllInstancesThatCannotSaveIt(@TempDir Path directory)
      throws IOException {
    // Unlike a permission, a file in place of the directory also stops root.
    Files.createFile(directory.resolve("cluster.yaml.cache-state"));
    try (var cluster = new UntrackedCluster(2, directory.resolve("cluster.yaml"))) {
      cluster.startInstance("shop-0").overrideCacheMode("shop", CacheMode.OFF).join();

      assertThat(cluster.startInstance("shop-0").findEndpoint("shop.get").getMode())
          .isEqualTo(CacheMode.OFF);
    }
  }

  @Test
  @ExpectedToFail(
      value = "After a full stop, a new instance caches until one with saved state starts",
      withExceptions = AssertionError.class)
  void overrideAppliesToANewInstanceThatStartsFirst(@TempDir Path directory) throws IOException {
    try (var cluster = new UntrackedCluster(2, directory.resolve("cluster.yaml"))) {
      cluster.startInstance("shop-0").overrideCacheMode("shop", CacheMode.OFF).join();
    }

    try (var cluster = new UntrackedCluster(2, directory.resolve("cluster.yaml"))) {
      assertThat(cluster.startInstance("shop-1").findEndpoint("shop.get").getMode())
          .isEqualTo(CacheMode.OFF);
    }
  }

  @Test
  @ExpectedToFail(
      value = "A command that a paused instance receives late replaces later ones",
      withExceptions = AssertionError.class)
  void delayedCommandDoesNotUndoALaterOne() throws IOException {
    try (var cluster = new UntrackedCluster(2)) {
      ServiceNode paused = cluster.startInstance("admin-0");
      ServiceNode shop = cluster.startInstance("shop-0");
      var earlier = new ModeChange(CacheModes.CLUSTER, CacheMode.ON);
      sendChange(shop, "shop-0", earlier);
      sendChange(shop, "shop-0", new ModeChange("shop", CacheMode.OFF));
      long laterTimeMs = System.currentTimeMillis() + 10;
      await().until(() -> System.currentTimeMillis() > laterTimeMs);

      sendChange(paused, "admin-0", earlier);

      assertThat(cluster.startInstance("shop-1").findEndpoint("shop.get").getMode())
          .isEqualTo(CacheMode.OFF);
    }
  }

  private static void sendChange(ServiceNode node, String id, ModeChange change) {
    try (var client = new AdminClient(node.getConfig(), Duration.ofMinutes(1))) {
      client
          .postJson(
              node.getConfig().getProcess(id).adminAddress(),
              CacheRoutes.MODES_PATH,
              change,
              CacheRoutes.EndpointStates.class)
          .join();
    }
  }
}
