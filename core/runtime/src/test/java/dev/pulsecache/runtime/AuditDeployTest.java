package dev.pulsecache.runtime;

import static dev.pulsecache.runtime.TestCluster.waitUntil;
import static dev.pulsecache.runtime.TestEndpoints.FRONT;
import static dev.pulsecache.runtime.TestEndpoints.LEAF;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.protocol.manager.CachedResponse;
import dev.pulsecache.runtime.handler.EndpointBinding;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two versions of a callee give different outputs, and neither has an untracked input. */
class AuditDeployTest {
  private static final List<Integer> KEYS = IntStream.range(0, 200).boxed().toList();

  @AutoClose private final TestCluster cluster = new TestCluster();

  private void startLeaf(String id, int version) {
    cluster.start(id);
    cluster.getNode(id).addEndpoint(new EndpointBinding<>(LEAF, (_, _) -> version));
  }

  @ParameterizedTest
  @ValueSource(strings = {"on", "shadow"})
  void newVersionOfCalleeFailsNoEndpoint(String mode) {
    cluster.setField("caching", mode);
    cluster.addRead(
        FRONT,
        (context, _) -> context.callAll(LEAF, KEYS).stream().mapToInt(Integer::intValue).sum());
    cluster.start("front-0");
    startLeaf("leaf-0", 0);
    waitUntil(() -> cluster.invoke(FRONT, 0).join() instanceof CachedResponse);
    startLeaf("leaf-1", 1);
    ServiceNode front = cluster.getNode("front-0");
    front.getAuditor().setSampleRate(1);

    waitUntil(() -> cluster.call(FRONT, 0) > 0);

    assertThat(front.getCacheState().failedEndpoints()).isEmpty();
    assertThat(front.getAuditor().getMismatchCount()).isZero();
  }
}
