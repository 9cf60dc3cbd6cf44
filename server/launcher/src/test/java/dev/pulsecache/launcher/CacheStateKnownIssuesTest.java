package dev.pulsecache.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.config.CacheMode;
import java.io.IOException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class CacheStateKnownIssuesTest {
  @AutoClose private final UntrackedCluster cluster = new UntrackedCluster(2);

  @Test
  @ExpectedToFail(
      value = "Only running instances hold overrides and audit failures",
      withExceptions = AssertionError.class)
  void overrideSurvivesStopOfAllInstances() throws IOException {
    cluster.startInstance("shop-0").overrideCacheMode("shop", CacheMode.OFF).join();

    assertThat(cluster.startInstance("shop-0").findEndpoint("shop.get").getMode())
        .isEqualTo(CacheMode.OFF);
  }
}
