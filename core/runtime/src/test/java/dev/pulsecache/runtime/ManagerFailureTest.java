package dev.pulsecache.runtime;

import static dev.pulsecache.runtime.TestEndpoints.FRONT;
import static dev.pulsecache.runtime.TestEndpoints.LEAF;
import static dev.pulsecache.runtime.TestEndpoints.MIDDLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.manager.CachedResponse;
import dev.pulsecache.protocol.manager.Diagnostics;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ManagerFailureTest {
  @AutoClose private final TestCluster cluster = new TestCluster();

  @Test
  void instanceStopsServingWhenItsManagerThrows() {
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
    // The front's own result may hit until its lease ends (R26), for which the leaf still waits.
    ServiceNode front = cluster.getNode("front-0");
    TestCluster.waitUntil(() -> front.getStats().join().suspendedResultCount() == 1);
    front.clearCache(_ -> true).join();
    assertThat(cluster.getStatus(FRONT, 1)).isEqualTo(Status.UNAVAILABLE);
    assertThat(cluster.getNode("leaf-0").getStats().join().revokingResultCount()).isOne();
  }
}
