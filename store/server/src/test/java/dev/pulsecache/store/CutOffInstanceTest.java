package dev.pulsecache.store;

import static dev.pulsecache.store.TestApplication.GET;
import static dev.pulsecache.store.TestApplication.READER;
import static dev.pulsecache.store.TestApplication.WRITER;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

final class CutOffInstanceTest extends StoreScenario {
  @Test
  @ExpectedToFail(
      value = "An instance waits for the store as in a failover, and its caller waits for it",
      withExceptions = AssertionError.class)
  void readsSoonLeaveAnInstanceThatCannotReachTheStore() {
    startCluster(1);
    List<String> names = IntStream.range(0, 100).mapToObj(index -> "key-" + index).toList();
    List<String> replicaIds = listReplicaIds(0);
    getRows(READER, List.of(TestApplication.COUNTERS.getKey("other")));
    cluster
        .getNetwork()
        .blockTraffic(
            (senderId, receiverId) -> senderId.equals(WRITER) && replicaIds.contains(receiverId));

    var values =
        cluster.evaluateAsync(
            READER, Duration.ofSeconds(2), context -> context.callAll(GET, names));

    assertThat(values).succeedsWithin(StoreCluster.TIMEOUT);
  }
}
