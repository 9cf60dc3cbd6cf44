package dev.pulsecache.store;

import static dev.pulsecache.store.StoreCluster.TIMEOUT;
import static dev.pulsecache.store.StoreCluster.waitUntil;
import static dev.pulsecache.store.TestApplication.ADD;
import static dev.pulsecache.store.TestApplication.COUNTERS;
import static dev.pulsecache.store.TestApplication.GET;
import static dev.pulsecache.store.TestApplication.INCREMENT;
import static dev.pulsecache.store.TestApplication.READER;
import static dev.pulsecache.store.TestApplication.SQUARES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.api.ServiceException;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.manager.Outcome;
import io.micrometer.core.instrument.binder.MeterBinder;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a shard's clients send while it is slow or unavailable. */
final class ShardOutageTest {
  private static final int CALL_COUNT = 1000;
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

  @AutoClose private StoreCluster cluster;
  private List<String> followerIds;

  @BeforeEach
  void startCluster(@TempDir Path directory) {
    cluster = TestApplication.startCluster(directory, 1, Map.of());
    cluster.call(READER, INCREMENT, "key");
    String leaderId = cluster.awaitLeaderId(0);
    followerIds =
        Stream.of("store-0-0", "store-0-1", "store-0-2")
            .filter(id -> !id.equals(leaderId))
            .toList();
  }

  @Test
  void callsWaitWithoutRetryingThenFailAtOnceUntilTheMajorityReturns() {
    cluster
        .getNetwork()
        .blockTraffic(
            (sender, receiver) -> sender.startsWith("store") && receiver.startsWith("store"));
    waitUntil(
        () ->
            cluster.invoke(READER, GET, "key", REQUEST_TIMEOUT).join().status()
                == Status.UNAVAILABLE);
    CompletableFuture<?> readsWithLongTimeout = startReads();

    Outcome write = cluster.invoke(READER, INCREMENT, "key", REQUEST_TIMEOUT).join();

    assertThat(readCounter(cluster.getInstance(READER), "pulse.link.sent.frames"))
        .isLessThan(CALL_COUNT);
    assertThat(write.status()).isEqualTo(Status.UNAVAILABLE);
    assertThat(write.body()).asString().contains("no leader of shard 0 of 1 is reachable");

    cluster.getNetwork().unblockTraffic();
    assertThat(readsWithLongTimeout).succeedsWithin(TIMEOUT);
    assertThat(cluster.call(READER, GET, "key")).isOne();
  }

  @Test
  void slowLeaderIsNotReachedThroughAFollower() {
    cluster.getNetwork().delayTraffic(cluster.awaitLeaderId(0), READER, Duration.ofMillis(700));

    for (int round = 0; round < 4; round++) {
      assertThat(startReads()).succeedsWithin(TIMEOUT);
    }

    assertThat(followerIds)
        .extracting(id -> readCounter(cluster.getReplica(id), "pulse.link.sent.frames"))
        .allMatch(frameCount -> frameCount < CALL_COUNT / 10);
  }

  @Test
  void pausedLeaderIsNotReachedThroughAFollower() {
    var resumption = new CompletableFuture<Void>();
    cluster.getLoop(followerIds.getFirst()).execute(resumption::join);
    cluster.getLoop(cluster.awaitLeaderId(0)).execute(resumption::join);
    try {
      var _ = startReads();
      // The answer to the first probe would have been followed by a relayed one.
      StoreNode follower = cluster.getReplica(followerIds.getLast());
      long initialFrameCount = readCounter(follower, "pulse.link.sent.frames");
      waitUntil(() -> readCounter(follower, "pulse.link.sent.frames") >= initialFrameCount + 2);

      assertThat(follower.transport.getStatistics().getSentRequestCount()).isZero();
    } finally {
      resumption.complete(null);
    }
  }

  @Test
  void writeWhoseAttemptsWereAllRefusedHasAKnownOutcome() {
    String leaderId = cluster.awaitLeaderId(0);
    cluster
        .getNetwork()
        .blockTraffic((sender, receiver) -> sender.equals(leaderId) && receiver.equals(READER));
    CompletableFuture<Long> overflowingWrite =
        cluster.evaluateAsync(
            READER,
            TIMEOUT,
            context -> context.getStore().update(COUNTERS.getKey("key"), ADD, Long.MAX_VALUE));
    // The write is repeated through the relay within a tick of the first of these.
    for (int round = 0; round < 10; round++) {
      startReads().join();
    }

    cluster.getNetwork().unblockTraffic();

    assertThat(overflowingWrite).failsWithin(TIMEOUT);
    assertThat(((ServiceException) overflowingWrite.exceptionNow()).getKind())
        .isEqualTo(ServiceException.Kind.FAILED);
  }

  private CompletableFuture<?> startReads() {
    var keys = LongStream.range(0, CALL_COUNT).mapToObj(index -> SQUARES.getKey(index)).toList();
    return cluster.evaluateAsync(READER, TIMEOUT, context -> context.getStore().getAll(keys));
  }

  private static long readCounter(MeterBinder node, String name) {
    var registry = new SimpleMeterRegistry();
    node.bindTo(registry);
    return (long) registry.get(name).functionCounter().count();
  }
}
