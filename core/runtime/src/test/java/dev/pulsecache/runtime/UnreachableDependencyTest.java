package dev.pulsecache.runtime;

import static dev.pulsecache.runtime.TestCluster.waitUntil;
import static dev.pulsecache.runtime.TestEndpoints.FRONT;
import static dev.pulsecache.runtime.TestEndpoints.FRONT_WRITE;
import static dev.pulsecache.runtime.TestEndpoints.LEAF;
import static dev.pulsecache.runtime.TestEndpoints.MIDDLE;
import static dev.pulsecache.runtime.TestEndpoints.MIDDLE_WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.api.Endpoint;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.protocol.Status;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The instance {@code middle-0} cannot reach the service {@code leaf}; {@code middle-1} can. */
class UnreachableDependencyTest {
  private static final ReadEndpoint<Integer, Integer> ENTRY =
      ReadEndpoint.of("entry.get", Integer.class, Integer.class);

  @AutoClose private final TestCluster cluster = new TestCluster();
  private final AtomicInteger nextKey = new AtomicInteger();
  private volatile Duration readDelay = Duration.ZERO;

  @BeforeEach
  void startCluster() {
    cluster.addRead(ENTRY, (context, key) -> context.call(FRONT, key));
    cluster.addRead(FRONT, (context, key) -> context.call(MIDDLE, key));
    cluster.addRead(
        MIDDLE,
        (context, key) -> {
          Thread.sleep(readDelay);
          return context.call(LEAF, key);
        });
    cluster.addRead(LEAF, (_, key) -> key);
    cluster.addWrite(FRONT_WRITE, (context, key) -> context.call(MIDDLE_WRITE, key));
    cluster.addWrite(MIDDLE_WRITE, (context, key) -> context.call(LEAF, key));
    cluster.start("entry-0", "front-0", "front-1", "middle-0", "middle-1");
    ClusterConfig configWithoutLeaf = cluster.getNode("middle-0").getConfig();
    cluster.start("leaf-0");
    cluster.getNode("middle-0").updateConfig(configWithoutLeaf);
    cluster.getLoop("middle-0").submit(() -> true).join();
  }

  private List<Status> sendRequests(Endpoint<Integer, Integer> endpoint, int count) {
    return Stream.generate(() -> cluster.getStatus(endpoint, nextKey.incrementAndGet()))
        .limit(count)
        .toList();
  }

  private boolean trySendWrites() {
    return sendRequests(FRONT_WRITE, 100).stream().allMatch(Status.OK::equals);
  }

  @Test
  void readsLeaveInstanceThatCannotReachItsDependency() {
    assertThat(sendRequests(FRONT, 200)).containsOnly(Status.OK);
  }

  @Test
  void writesFollowReadsAndReturnAfterRecovery() {
    waitUntil(
        () -> {
          sendRequests(FRONT, 20);
          return trySendWrites();
        });
    long previousRunCount = cluster.getRunCount("middle-0", MIDDLE_WRITE);

    cluster.getNode("middle-0").updateConfig(cluster.getNode("middle-1").getConfig());

    waitUntil(
        () -> {
          sendRequests(FRONT, 5);
          sendRequests(FRONT_WRITE, 5);
          return cluster.getRunCount("middle-0", MIDDLE_WRITE) > previousRunCount;
        });
  }

  @Test
  void callsLeaveInstanceWhoseFailuresArriveTooLateForRetry() {
    readDelay = Duration.ofSeconds(2);

    waitUntil(
        () -> {
          Stream.generate(
                  () -> cluster.invoke(FRONT, nextKey.incrementAndGet(), Duration.ofSeconds(4)))
              .limit(10)
              .toList()
              .forEach(CompletableFuture::join);
          return trySendWrites();
        });
  }

  @Test
  void failedWriteIsNotRepeatedAndDivertsLaterWrites() {
    waitUntil(() -> sendRequests(FRONT_WRITE, 10).contains(Status.UNAVAILABLE));
    waitUntil(this::trySendWrites);

    assertThat(cluster.getRunCount(MIDDLE_WRITE)).isEqualTo(nextKey.get());
  }

  @Test
  void outageOfDependencyDoesNotMultiplyReads() {
    cluster.removeMember("leaf-0");

    assertThat(sendRequests(ENTRY, 200)).containsOnly(Status.UNAVAILABLE);

    // A stall on a loaded machine also repeats a read.
    assertThat(cluster.getRunCount(MIDDLE)).isLessThan(250);
  }
}
