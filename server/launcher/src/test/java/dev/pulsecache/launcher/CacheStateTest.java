package dev.pulsecache.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pulsecache.config.CacheMode;
import dev.pulsecache.config.CacheModes;
import dev.pulsecache.runtime.ServiceNode;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** An audit failure or an override reaches every instance of a service, and survives restarts. */
class CacheStateTest {
  private static final String ENDPOINT = UntrackedCluster.UNTRACKED.getName();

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
