package dev.pulsecache.runtime;

import static dev.pulsecache.runtime.TestEndpoints.FRONT_WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class CordonTest {
  @AutoClose private final TestCluster cluster = new TestCluster();

  @Test
  void isNotEmptyWhileAClientsWriteRuns() throws Exception {
    var started = new CompletableFuture<Integer>();
    var result = new CompletableFuture<Integer>();
    cluster.addWrite(FRONT_WRITE, (_, value) -> started.complete(value) ? result.join() : 0);
    cluster.start("front-0");
    var write = cluster.invoke(FRONT_WRITE, 1);
    started.join();
    Cordon cordon = cluster.getNode("front-0").getCordon();

    cordon.evictCallers();
    Thread.sleep(Duration.ofNanos(Drain.MIGRATION_TIMEOUT_NS).plusSeconds(1));
    assertThat(cordon.getStage()).isEqualTo(Cordon.Stage.MIGRATING);

    result.complete(7);
    TestCluster.waitUntil(() -> cordon.getStage() == Cordon.Stage.EMPTY);
    assertThat(TestCluster.decodeResponse(FRONT_WRITE, write)).isEqualTo(7);
  }
}
