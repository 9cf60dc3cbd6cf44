package dev.pulsecache.runtime;

import static dev.pulsecache.runtime.TestEndpoints.FRONT;
import static dev.pulsecache.runtime.TestEndpoints.FRONT_WRITE;
import static dev.pulsecache.runtime.TestEndpoints.LEAF;
import static dev.pulsecache.runtime.TestEndpoints.LEAF_WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.api.Endpoint;
import dev.pulsecache.protocol.Status;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(180)
class IsolationKnownIssuesTest {
  @AutoClose private final TestCluster cluster = new TestCluster();

  private static List<Integer> listKeys(int firstKey, int count) {
    return IntStream.range(firstKey, firstKey + count).boxed().toList();
  }

  private List<Status> invokeConcurrently(Endpoint<Integer, ?> endpoint, int count) {
    var responses =
        listKeys(1, count).stream()
            .map(key -> cluster.invoke(endpoint, key, Duration.ofSeconds(2)))
            .toList();
    return responses.stream().map(response -> response.join().status()).toList();
  }

  private void startTwoLeaves() {
    cluster.addRead(
        FRONT, (context, key) -> context.callAll(LEAF, listKeys(100 * key, 100)).size());
    cluster.addRead(LEAF, (_, key) -> key);
    cluster.addWrite(FRONT_WRITE, (context, key) -> context.call(LEAF_WRITE, key));
    cluster.addWrite(LEAF_WRITE, (_, key) -> key);
    cluster.start("front-0", "leaf-0", "leaf-1");
  }

  @Test
  @ExpectedToFail(
      value = "Reads stay on a paused instance once the retry budget is used",
      withExceptions = AssertionError.class)
  void movesBulkReadsFromPausedInstance() {
    startTwoLeaves();
    cluster.invoke(FRONT, 0).join();
    var _ = cluster.pause("leaf-0");

    assertThat(invokeConcurrently(FRONT, 40)).containsOnly(Status.OK);
  }
}
