package dev.pulsecache.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.config.CacheMode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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
      value =
          "After a full stop, an instance on a new host caches until one with saved state starts",
      withExceptions = AssertionError.class)
  void overrideAppliesOnANewHostThatStartsFirst(@TempDir Path directory) throws IOException {
    try (var cluster = new UntrackedCluster(2, directory.resolve("cluster.yaml"))) {
      cluster.startInstance("shop-0").overrideCacheMode("shop", CacheMode.OFF).join();
    }

    try (var cluster = new UntrackedCluster(2, directory.resolve("other-host.yaml"))) {
      assertThat(cluster.startInstance("shop-1").findEndpoint("shop.get").getMode())
          .isEqualTo(CacheMode.OFF);
    }
  }
}
