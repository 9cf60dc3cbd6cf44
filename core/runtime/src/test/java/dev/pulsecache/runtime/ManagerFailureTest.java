package dev.pulsecache.runtime;

import static dev.pulsecache.runtime.TestEndpoints.FRONT;
import static dev.pulsecache.runtime.TestEndpoints.LEAF;
import static dev.pulsecache.runtime.TestEndpoints.MIDDLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.manager.CachedResponse;
import dev.pulsecache.protocol.manager.Diagnostics;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ManagerFailureTest {
  @AutoClose private final TestCluster cluster = new TestCluster();

  @Test
  void instanceStopsServingWhenItsManagerThrows() {
    cluster.setField("lease", Map.of("duration", "2s"));
    cluster.addRead(LEAF, (_, value) -> value);
    cluster.addRead(MIDDLE, (context, value) -> context.call(LEAF, value));
    cluster.addRead(FRONT, (context, value) -> context.call(MIDDLE, value));
    cluster.start("front-0", "middle-0", "leaf-0");
    TestCluster.waitUntil(() -> cluster.invoke(FRONT, 1).join() instanceof CachedResponse);
    ServiceNode middle = cluster.getNode("middle-0");
    cluster
        .getLoop("middle-0")
        .runUnlessStopped(
            () ->
                Diagnostics.setTransitionListener(
                    middle.manager,
                    (_, next) -> {
                      if (next.name().equals("REVOKING")) {
                        throw new OutOfMemoryError("injected");
                      }
                    }));

    cluster.getNode("leaf-0").clearCache(_ -> true).join();

    assertThat(middle.getTermination())
        .failsWithin(TestCluster.TIMEOUT)
        .withThrowableThat()
        .withMessageContaining("injected");
    assertThat(middle.isReady()).isFalse();
    // The front's own result may hit until its lease ends (R26), so the leaf must wait that long.
    ServiceNode leaf = cluster.getNode("leaf-0");
    TestCluster.waitUntil(() -> leaf.getStats().join().revokingResultCount() == 0);
    assertThat(cluster.getStatus(FRONT, 1)).isNotEqualTo(Status.OK);
    assertThat(leaf.getStats().join().timedOutGrantCount()).isPositive();
    TestCluster.waitUntil(() -> cluster.getStatus(FRONT, 1) == Status.UNAVAILABLE);
  }
}
