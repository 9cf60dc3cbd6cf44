package dev.pulsecache.runtime;

import static dev.pulsecache.runtime.TestCluster.waitUntil;
import static dev.pulsecache.runtime.TestEndpoints.FRONT;
import static dev.pulsecache.runtime.TestEndpoints.LEAF;
import static dev.pulsecache.runtime.TestEndpoints.MIDDLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.protocol.manager.CachedResponse;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class AuditBudgetTest {
  private static final List<Integer> KEYS = IntStream.range(0, 100).boxed().toList();

  @AutoClose private final TestCluster cluster = new TestCluster();

  @Test
  void auditsSampleOfWideDiamondAndFindsItsUntrackedInput() {
    var untrackedInput = new AtomicInteger();
    cluster.addRead(FRONT, (context, _) -> context.callAll(MIDDLE, KEYS).size());
    cluster.addRead(MIDDLE, (context, _) -> context.callAll(LEAF, KEYS).size());
    cluster.addRead(LEAF, (_, _) -> untrackedInput.get());
    cluster.start("front-0", "middle-0", "leaf-0");
    waitUntil(() -> cluster.invoke(FRONT, 0).join() instanceof CachedResponse);
    long initialCount = cluster.getRunCount(LEAF);
    ServiceNode front = cluster.getNode("front-0");
    front.getAuditor().setSampleRate(1);

    cluster.invoke(FRONT, 0).join();
    waitUntil(() -> front.getAuditor().getComparisonCount() > 0);

    // The diamond has 10,000 paths. The sample has 500 on average.
    assertThat(cluster.getRunCount(LEAF) - initialCount).isLessThan(3000);

    untrackedInput.set(1);
    waitUntil(
        () -> {
          var _ = front.createDetachedContext().call(FRONT, 0);
          return cluster.getNode("leaf-0").hasFailedAudit(LEAF.getName());
        });
  }
}
