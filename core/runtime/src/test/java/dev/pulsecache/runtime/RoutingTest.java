package dev.pulsecache.runtime;

import static dev.pulsecache.runtime.TestCluster.waitUntil;
import static dev.pulsecache.runtime.TestEndpoints.FRONT;
import static dev.pulsecache.runtime.TestEndpoints.FRONT_WRITE;
import static dev.pulsecache.runtime.TestEndpoints.LEAF;
import static dev.pulsecache.runtime.TestEndpoints.LEAF_WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.api.WriteEndpoint;
import dev.pulsecache.protocol.Status;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RoutingTest {
  @AutoClose private final TestCluster cluster = new TestCluster();
  private final AtomicInteger nextKey = new AtomicInteger();
  private final AtomicInteger appliedWriteCount = new AtomicInteger();

  @BeforeEach
  void addEndpoints() {
    cluster.addRead(FRONT, (context, key) -> context.call(LEAF, key));
    cluster.addRead(LEAF, (_, key) -> key);
    cluster.addWrite(FRONT_WRITE, (context, key) -> context.call(LEAF_WRITE, key));
    cluster.addWrite(LEAF_WRITE, (_, _) -> appliedWriteCount.incrementAndGet());
  }

  private void readNewKeys(int count) {
    for (int index = 0; index < count; index++) {
      int key = nextKey.incrementAndGet();
      assertThat(cluster.call(FRONT, key)).isEqualTo(key);
    }
  }

  private void waitUntilRoutedTo(String id) {
    long previousRunCount = cluster.getRunCount(id, LEAF);
    waitUntil(
        () -> {
          readNewKeys(10);
          return cluster.getRunCount(id, LEAF) > previousRunCount + 1;
        });
  }

  @Test
  void readsAvoidCrashedInstanceUntilItRestarts() {
    cluster.start("front-0", "leaf-0", "leaf-1");
    waitUntilRoutedTo("leaf-1");

    cluster.stop("leaf-1");
    readNewKeys(50);

    cluster.start("leaf-1");
    waitUntilRoutedTo("leaf-1");
  }

  @Test
  void callsInstancesThatHaveReturnedSinceTheLastCall() throws Exception {
    cluster.start("front-0", "leaf-0", "leaf-1", "leaf-2", "leaf-3");
    List<List<String>> pairs = List.of(List.of("leaf-0", "leaf-1"), List.of("leaf-2", "leaf-3"));
    for (int round = 0; round < 20; round++) {
      List<String> pair = pairs.get(round % 2);
      pair.forEach(cluster::stop);
      Thread.sleep(300); // Longer than the probe interval.
      readNewKeys(40);
      cluster.start(pair.toArray(String[]::new));
    }
  }

  @Test
  void readsAvoidPausedInstanceUntilItResumes() {
    cluster.start("front-0", "leaf-0", "leaf-1");
    waitUntilRoutedTo("leaf-1");

    Runnable resume = cluster.pause("leaf-1");
    readNewKeys(200);

    resume.run();
    waitUntilRoutedTo("leaf-1");
  }

  @Test
  void discoversInstanceFromClusterFile() {
    verifyNewInstanceGetsCalls();
  }

  private void verifyNewInstanceGetsCalls() {
    cluster.start("front-0", "leaf-0");
    readNewKeys(1);

    cluster.start("leaf-1");

    waitUntilRoutedTo("leaf-1");
  }

  @Test
  void keepsPollingDnsAfterAnOutOfMemoryError() {
    cluster.useDns("leaf");
    cluster.start("front-0", "leaf-0");
    cluster.call(FRONT, 1);
    cluster.failsNextLookup.set(true);
    waitUntil(() -> !cluster.failsNextLookup.get());

    cluster.start("leaf-1");

    waitUntilRoutedTo("leaf-1");
  }

  @Test
  void emptyDnsAnswersKeepAHealthyInstanceUntilAnotherIsPublished() {
    cluster.useDns("leaf");
    cluster.start("front-0", "leaf-0");
    readNewKeys(1);

    cluster.unpublishedIds.add("leaf-0");
    cluster.lookupCount.set(0);
    waitUntil(() -> cluster.lookupCount.get() > 6);

    readNewKeys(1);
    cluster.start("leaf-1");
    waitUntil(
        () ->
            cluster.call(FRONT, 1) == 1
                && cluster.call(FRONT, 2) == 2
                && cluster.getRunCount("leaf-1", LEAF) == 2);
  }

  @Test
  void discoversInstanceFromDns() {
    cluster.useDns("leaf");
    verifyNewInstanceGetsCalls();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void outputOfRemovedInstanceIsDroppedAlthoughItKeepsRunning(boolean usesDns) {
    if (usesDns) {
      cluster.useDns("leaf");
    }
    cluster.start("front-0", "leaf-0");
    cluster.call(FRONT, 1);
    cluster.start("leaf-1");

    cluster.removeMember("leaf-0");

    waitUntil(() -> cluster.call(FRONT, 1) == 1 && cluster.getRunCount("leaf-1", LEAF) == 1);
  }

  @Test
  void writeInProgressOnRemovedInstanceSucceeds() {
    var started = new CompletableFuture<Void>();
    var released = new CompletableFuture<Integer>();
    var slow = WriteEndpoint.of("leaf.set_slowly", Integer.class, Integer.class);
    var front = WriteEndpoint.of("front.set_slowly", Integer.class, Integer.class);
    cluster.addWrite(front, (context, key) -> context.call(slow, key));
    cluster.addWrite(
        slow,
        (_, _) -> {
          started.complete(null);
          return released.join();
        });
    cluster.start("front-0", "leaf-0");
    cluster.call(FRONT, 1);
    var write = cluster.invoke(front, 1);
    started.join();

    cluster.removeMember("leaf-0");
    released.complete(7);

    assertThat(TestCluster.decodeResponse(front, write)).isEqualTo(7);
    waitUntil(() -> cluster.getStatus(FRONT, 1) == Status.UNAVAILABLE);
  }

  @Test
  void callToUnknownServiceIsUnavailable() {
    cluster.start("front-0");

    assertThat(cluster.getStatus(FRONT, 1)).isEqualTo(Status.UNAVAILABLE);
  }

  @Test
  void writesWithEqualRoutingKeysReachOneInstanceOfTheSubset() {
    var routed = WriteEndpoint.of("front.set_routed", Integer.class, Integer.class);
    cluster.addWrite(
        routed, (context, key) -> context.call(LEAF_WRITE.withRoutingKey(_ -> "constant"), key));
    cluster.setField("routing", Map.of("subset_size", 2));
    List<String> leaves = IntStream.range(0, 8).mapToObj(index -> "leaf-" + index).toList();
    cluster.start(leaves.toArray(String[]::new));
    cluster.start("front-0");

    // A stall on a loaded machine diverts calls, so each count gets several rounds.
    waitUntil(() -> countInstancesReached(routed, leaves) == 1);
    waitUntil(() -> countInstancesReached(FRONT_WRITE, leaves) == 2);
  }

  private long countInstancesReached(WriteEndpoint<Integer, Integer> endpoint, List<String> ids) {
    List<Long> previousCounts =
        ids.stream().map(id -> cluster.getRunCount(id, LEAF_WRITE)).toList();
    IntStream.range(0, 100).forEach(key -> cluster.call(endpoint, key));
    return IntStream.range(0, ids.size())
        .filter(
            index -> cluster.getRunCount(ids.get(index), LEAF_WRITE) > previousCounts.get(index))
        .count();
  }

  @Test
  void rollingRestartFailsNoRequest() {
    cluster.start("front-0", "leaf-0", "leaf-1");
    var isStopped = new AtomicBoolean();
    var acknowledgedWriteCount = new AtomicInteger();
    Runnable client =
        () -> {
          while (!isStopped.get()) {
            readNewKeys(1);
            cluster.call(FRONT_WRITE, nextKey.get());
            acknowledgedWriteCount.incrementAndGet();
          }
        };
    var clients =
        IntStream.range(0, 3)
            .mapToObj(_ -> CompletableFuture.runAsync(client, Thread::startVirtualThread))
            .toList();

    for (String id : List.of("leaf-0", "leaf-1", "leaf-0", "leaf-1")) {
      cluster.getNode(id).drain().join();
      assertThat(cluster.getNode(id).isReady()).isFalse();
      cluster.stop(id);
      cluster.start(id);
      waitUntilRoutedTo(id);
    }

    isStopped.set(true);
    clients.forEach(CompletableFuture::join);
    assertThat(appliedWriteCount).hasValue(acknowledgedWriteCount.get());
  }

  @Test
  void drainedCallerLeavesNoGrantForWritesToWaitOn() {
    cluster.start("front-0", "leaf-0");
    readNewKeys(10);
    assertThat(cluster.getNode("leaf-0").getStats().join().grantCount()).isEqualTo(10);

    cluster.getNode("front-0").drain().join();
    cluster.stop("front-0");

    // The wait is shorter than the lease, so only releases can remove the grants in time.
    waitUntil(() -> cluster.getNode("leaf-0").getStats().join().grantCount() == 0);
  }
}
