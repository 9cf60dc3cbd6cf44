package dev.pulsecache.launcher;

import static dev.pulsecache.launcher.UntrackedCluster.INITIAL_OFFSET;
import static dev.pulsecache.launcher.UntrackedCluster.OUTER_OFFSET;
import static dev.pulsecache.launcher.UntrackedCluster.isCached;
import static dev.pulsecache.launcher.UntrackedCluster.readValue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.runtime.ServiceNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.TimeZone;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No instance serves a result of the previous default once {@code setDefault} has returned. */
class RegionalDefaultsTest {
  private static final int HOUR_MS = 3_600_000;

  @Test
  void dropsResultsBeforeSetDefaultReturns(@TempDir Path directory) throws IOException {
    TimeZone original = TimeZone.getDefault();
    setDefaultOffset(0);
    // An audit that spans a change would turn the caching of its endpoint off.
    try (var cluster = new UntrackedCluster(directory, /* auditSampleRate= */ 0)) {
      cluster.startStore();
      ServiceNode admin = cluster.startInstance("admin-0");
      ServiceNode shop = cluster.startInstance("shop-0");
      waitUntilCached(admin, INITIAL_OFFSET);

      for (int hours = 1; hours <= 3; hours++) {
        waitUntilCached(shop, OUTER_OFFSET);
        setDefaultOffset(hours);

        assertThat(isCached(shop, OUTER_OFFSET)).isFalse();
        assertThat(readValue(shop, OUTER_OFFSET)).isEqualTo(hours * HOUR_MS);
        assertThat(readValue(admin, INITIAL_OFFSET)).isEqualTo(hours * HOUR_MS);
        assertThat(isCached(admin, INITIAL_OFFSET)).isFalse();
      }
    } finally {
      TimeZone.setDefault(original);
    }
  }

  private static void setDefaultOffset(int hours) {
    TimeZone.setDefault(TimeZone.getTimeZone(ZoneOffset.ofHours(hours)));
  }

  private static void waitUntilCached(ServiceNode node, ReadEndpoint<Integer, Integer> endpoint) {
    await()
        .atMost(Duration.ofSeconds(60))
        .ignoreExceptions()
        .until(
            () -> {
              readValue(node, endpoint);
              return isCached(node, endpoint);
            });
  }
}
