package dev.pulsecache.runtime;

import static dev.pulsecache.runtime.TestCluster.waitUntil;
import static dev.pulsecache.runtime.TestEndpoints.FRONT;
import static dev.pulsecache.runtime.TestEndpoints.LEAF;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.protocol.manager.CachedResponse;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SurvivalTest {
  private static final int KEY_COUNT = 40;

  @AutoClose private final TestCluster cluster = new TestCluster();

  /** Stands for a deploy: the new instance computes other results for odd keys. */
  private final AtomicInteger oddOffset = new AtomicInteger();

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void onlyResultsWhoseInputsChangedAreComputedAgain(boolean isDrained) {
    cluster.addRead(LEAF, (_, key) -> key + key % 2 * oddOffset.get());
    cluster.addRead(FRONT, (context, key) -> context.call(LEAF, key));
    cluster.start("front-0", "leaf-0");
    for (int key = 0; key < KEY_COUNT; key++) {
      int request = key;
      waitUntil(() -> cluster.invoke(FRONT, request).join() instanceof CachedResponse);
    }
    long initialRunCount = cluster.getRunCount(FRONT);

    oddOffset.set(1000);
    cluster.start("leaf-1");
    if (isDrained) {
      cluster.getNode("leaf-0").drain().join();
    }
    cluster.stop("leaf-0");
    waitUntil(
        () -> cluster.getNode("front-0").getStats().join().revokedResultCount() == KEY_COUNT / 2);

    for (int key = 0; key < KEY_COUNT; key++) {
      assertThat(cluster.call(FRONT, key)).isEqualTo(key + key % 2 * 1000);
    }
    assertThat(cluster.getRunCount(FRONT) - initialRunCount).isEqualTo(KEY_COUNT / 2);
    waitUntil(
        () -> cluster.getNode("front-0").getStats().join().migratedEntryCount() == KEY_COUNT / 2);
    oddOffset.set(0);
    cluster.invalidate("leaf-1");
    assertThat(cluster.getNode("front-0").getStats().join().revokedResultCount())
        .isGreaterThanOrEqualTo(KEY_COUNT);
  }
}
