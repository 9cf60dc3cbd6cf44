package dev.pulsecache.runtime;

import static dev.pulsecache.runtime.TestEndpoints.FRONT;
import static dev.pulsecache.runtime.TestEndpoints.LEAF;
import static dev.pulsecache.runtime.TestEndpoints.MIDDLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.protocol.Status;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class RoutingKnownIssuesTest {
  @AutoClose private final TestCluster cluster = new TestCluster();

  @Test
  @ExpectedToFail(
      value = "An instance that cannot reach a dependency keeps getting calls",
      withExceptions = AssertionError.class)
  void readsLeaveInstanceThatCannotReachItsDependency() {
    cluster.addRead(FRONT, (context, key) -> context.call(MIDDLE, key));
    cluster.addRead(MIDDLE, (context, key) -> context.call(LEAF, key));
    cluster.addRead(LEAF, (_, key) -> key);
    cluster.start("front-0", "middle-0", "middle-1");
    ClusterConfig configWithoutLeaf = cluster.getNode("middle-0").getConfig();
    cluster.start("leaf-0");
    cluster.getNode("middle-0").updateConfig(configWithoutLeaf);

    assertThat(IntStream.range(0, 200).mapToObj(key -> cluster.getStatus(FRONT, key)))
        .containsOnly(Status.OK);
  }
}
