package dev.pulsecache.runtime;

import static dev.pulsecache.runtime.TestCluster.waitUntil;
import static dev.pulsecache.runtime.TestEndpoints.FRONT;
import static dev.pulsecache.runtime.TestEndpoints.LEAF;
import static dev.pulsecache.runtime.TestEndpoints.MIDDLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.api.ServiceException;
import dev.pulsecache.config.CacheMode;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The live audit, shadow mode and the off switch, on a leaf whose input is not tracked. */
class AuditTest {
  private static final int FALLBACK = -1;

  @AutoClose private final TestCluster cluster = new TestCluster();
  private final AtomicInteger divisor = new AtomicInteger(1);

  @BeforeEach
  void startChain() {
    cluster.addRead(FRONT, (context, key) -> context.call(MIDDLE, key));
    cluster.addRead(
        MIDDLE,
        (context, key) -> {
          try {
            return context.call(LEAF, 0) + context.call(LEAF, key);
          } catch (ServiceException _) {
            return FALLBACK;
          }
        });
    cluster.addRead(LEAF, (_, key) -> key == 0 ? 0 : key / divisor.get());
    cluster.start("front-0", "middle-0", "leaf-0");
  }

  private List<String> listFailedEndpoints() {
    return List.of(FRONT, MIDDLE, LEAF).stream()
        .filter(
            endpoint ->
                List.of("front-0", "middle-0", "leaf-0").stream()
                    .anyMatch(id -> cluster.getNode(id).hasFailedAudit(endpoint.getName())))
        .map(endpoint -> endpoint.getName())
        .toList();
  }

  private long countLeafRuns(Runnable calls) {
    long initialCount = cluster.getRunCount(LEAF);
    calls.run();
    return cluster.getRunCount(LEAF) - initialCount;
  }

  @Test
  void auditStopsCachingOnlyTheEndpointWithTheUntrackedInput() {
    cluster.call(FRONT, 10);
    divisor.set(2);
    assertThat(cluster.call(FRONT, 10)).isEqualTo(10);

    cluster.setField("audit_sample_rate", 1);
    waitUntil(() -> cluster.call(FRONT, 10) == 5);

    assertThat(listFailedEndpoints()).containsExactly(LEAF.getName());
    divisor.set(5);
    assertThat(cluster.call(FRONT, 10)).isEqualTo(2);

    cluster.setField("audit_sample_rate", 0);
    cluster.getNode("leaf-0").overrideCacheMode("leaf", null).join();
    waitUntil(() -> countLeafRuns(() -> cluster.call(FRONT, 10)) == 0);
  }

  @Test
  void auditIgnoresFallbackAfterError() {
    cluster.call(FRONT, 10);
    divisor.set(0);
    long initialCount = cluster.getRunCount(FRONT);
    cluster.setField("audit_sample_rate", 1);

    waitUntil(
        () -> {
          assertThat(cluster.call(FRONT, 10)).isEqualTo(10);
          return cluster.getRunCount(FRONT) >= initialCount + 3;
        });

    assertThat(listFailedEndpoints()).isEmpty();
  }

  @Test
  void shadowModeServesUncachedAndReportsMismatch() {
    cluster.setField("caching", "shadow");
    cluster.call(FRONT, 10);
    assertThat(countLeafRuns(() -> cluster.call(FRONT, 10))).isEqualTo(2);
    assertThat(cluster.getNode("front-0").caller.getAuditor().getComparisonCount()).isEqualTo(1);
    assertThat(listFailedEndpoints()).isEmpty();

    divisor.set(2);
    assertThat(cluster.call(FRONT, 10)).isEqualTo(5);
    assertThat(listFailedEndpoints()).containsExactly(LEAF.getName());
  }

  @Test
  void shadowModeAcceptsChangeAfterInvalidation() {
    cluster.setField("caching", "shadow");
    cluster.call(FRONT, 10);
    cluster.invalidate("leaf-0");
    divisor.set(2);
    assertThat(cluster.call(FRONT, 10)).isEqualTo(5);
    assertThat(listFailedEndpoints()).isEmpty();
  }

  @Test
  void switchingOneEndpointOffUncachesItsCallersUntilOverridden() {
    cluster.call(FRONT, 10);
    cluster.setField("cache_modes", Map.of(LEAF.getName(), "off"));
    waitUntil(() -> countLeafRuns(() -> cluster.call(FRONT, 10)) == 2);
    assertThat(countLeafRuns(() -> cluster.call(FRONT, 10))).isEqualTo(2);

    cluster.getNode("leaf-0").overrideCacheMode("", CacheMode.ON).join();
    waitUntil(() -> countLeafRuns(() -> cluster.call(FRONT, 10)) == 0);
  }
}
