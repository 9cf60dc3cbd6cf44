package dev.pulsecache.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pulsecache.config.CacheMode;
import dev.pulsecache.runtime.ServiceNode;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** An audit failure or an override reaches every instance of a service, and survives restarts. */
class CacheStateTest {
  private static final String ENDPOINT = UntrackedCluster.UNTRACKED.getName();

  @AutoClose private final UntrackedCluster cluster = new UntrackedCluster();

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
