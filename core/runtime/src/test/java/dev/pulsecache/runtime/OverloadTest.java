package dev.pulsecache.runtime;

import static dev.pulsecache.runtime.TestCluster.waitUntil;
import static dev.pulsecache.runtime.TestEndpoints.FRONT;
import static dev.pulsecache.runtime.TestEndpoints.FRONT_WRITE;
import static dev.pulsecache.runtime.TestEndpoints.LEAF;
import static dev.pulsecache.runtime.TestEndpoints.MIDDLE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.api.ServiceException;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.manager.Outcome;
import dev.pulsecache.runtime.call.Failures;
import dev.pulsecache.runtime.handler.Admission;
import dev.pulsecache.transport.IoLoop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class OverloadTest {
  @AutoClose private final TestCluster cluster = new TestCluster();
  private final AtomicInteger nextKey = new AtomicInteger();

  private List<CompletableFuture<Outcome>> sendRequests(int count) {
    return IntStream.range(0, count)
        .mapToObj(_ -> cluster.invoke(FRONT, nextKey.incrementAndGet()))
        .toList();
  }

  @Test
  void entryServiceShedsWhileLeafIsCongestedAndThenRecovers() {
    cluster.addRead(FRONT, (context, key) -> context.call(MIDDLE, key));
    cluster.addRead(MIDDLE, (context, key) -> context.call(LEAF, key));
    var workMs = new AtomicLong();
    cluster.addRead(
        LEAF,
        (_, key) -> {
          workMs.addAndGet(20);
          return key;
        });
    cluster.start("front-0", "middle-0", "leaf-0");
    var isLeafSlow = new AtomicBoolean(true);
    // The leaf's capacity is 50 calls per second.
    cluster
        .getLoop("leaf-0")
        .addIterationHook(
            () -> LockSupport.parkNanos(isLeafSlow.get() ? workMs.getAndSet(0) * 1_000_000 : 0));
    var wasShedAtEntry = new AtomicBoolean();

    waitUntil(
        () -> {
          for (CompletableFuture<Outcome> response : sendRequests(2)) {
            var _ =
                response.thenAccept(
                    outcome -> wasShedAtEntry.compareAndSet(false, outcome.equals(Failures.SHED)));
          }
          return wasShedAtEntry.get();
        });

    isLeafSlow.set(false);
    waitUntil(
        () ->
            sendRequests(100).stream().allMatch(response -> response.join().status() == Status.OK));
    assertThat(cluster.getRunCount(MIDDLE)).isLessThan(nextKey.get());
  }

  @Test
  void steadyLatencyShedsNothing() {
    cluster.addRead(FRONT, (context, key) -> context.call(LEAF, key));
    cluster.addRead(
        LEAF,
        (_, key) -> {
          Thread.sleep(300);
          return key;
        });
    cluster.start("front-0", "leaf-0");

    for (int round = 0; round < 4; round++) {
      assertThat(sendRequests(200)).allMatch(response -> response.join().status() == Status.OK);
    }
  }

  @Test
  void idleClusterCompletesBulkCallThatCongestsItsCallee() {
    List<Integer> keys = IntStream.range(0, 30_000).boxed().toList();
    cluster.addRead(FRONT, (context, _) -> context.callAll(LEAF, keys).size());
    cluster.addRead(LEAF, (_, key) -> key);
    cluster.start("front-0", "leaf-0");
    var isLeafSlow = new AtomicBoolean(true);
    cluster
        .getLoop("leaf-0")
        .addIterationHook(() -> LockSupport.parkNanos(isLeafSlow.get() ? 550_000_000 : 0));

    CompletableFuture<Outcome> response = cluster.invoke(FRONT, 0);
    waitUntil(() -> cluster.getRunCount(LEAF) > 4096);
    isLeafSlow.set(false);

    assertThat(TestCluster.decodeResponse(FRONT, response)).isEqualTo(keys.size());
  }

  @Test
  void heldCallTimesOut() {
    cluster.addRead(
        FRONT,
        (context, _) -> {
          IntStream.range(0, 4096)
              .forEach(
                  key -> {
                    var _ = context.callAsync(LEAF, key);
                  });
          try {
            return context.callAsync(LEAF, -1, Duration.ofMillis(100)).join();
          } catch (ServiceException e) {
            return 7;
          }
        });
    var release = new CompletableFuture<Integer>();
    cluster.addRead(LEAF, (_, _) -> release.join());
    cluster.start("front-0", "leaf-0");

    try {
      var response = cluster.invoke(FRONT, 0).orTimeout(30, TimeUnit.SECONDS);
      assertThat(TestCluster.decodeResponse(FRONT, response)).isEqualTo(7);
    } finally {
      release.complete(0);
    }
  }

  @Test
  void nestedReadOfWriteIsNeitherShedNorQueuedBehindBacklogOfReads() {
    List<Integer> keys = IntStream.range(0, 4096).boxed().toList();
    int joinedKey = keys.getLast();
    var startedCount = new AtomicInteger();
    var isReleased = new AtomicBoolean();
    cluster.addRead(FRONT, (context, _) -> context.callAll(LEAF, keys).size());
    cluster.addWrite(FRONT_WRITE, (context, key) -> context.call(LEAF, key));
    cluster.addRead(
        LEAF,
        (_, key) -> {
          startedCount.incrementAndGet();
          long endNs = System.nanoTime() + 90_000_000;
          while (!isReleased.get() && System.nanoTime() < endNs) {
            Thread.onSpinWait();
          }
          return key;
        });
    cluster.start("front-0", "leaf-0");
    CompletableFuture<Outcome> bulkResponse = cluster.invoke(FRONT, 0);
    Admission admission = cluster.getNode("leaf-0").dispatcher.getAdmission();
    IoLoop loop = cluster.getLoop("leaf-0");
    try {
      waitUntil(() -> loop.submit(admission::getStandingDelayNs).get() > 1_000_000_000);

      assertThat(cluster.call(FRONT_WRITE, joinedKey)).isEqualTo(joinedKey);

      assertThat(startedCount).hasValueLessThan(keys.size() - 1000);
    } finally {
      isReleased.set(true);
    }
    assertThat(TestCluster.decodeResponse(FRONT, bulkResponse)).isEqualTo(keys.size());
  }

  @Test
  void requestThatNeverYieldsRunsOnceAndDelaysNoOthers() {
    var spinCount = new AtomicInteger();
    var isReleased = new AtomicBoolean();
    cluster.addRead(FRONT, (context, key) -> context.call(LEAF, key));
    cluster.addRead(
        LEAF,
        (_, key) -> {
          if (key < 0) {
            spinCount.incrementAndGet();
            while (!isReleased.get()) {
              Thread.onSpinWait();
            }
          }
          return key;
        });
    cluster.start("front-0", "leaf-0");
    waitUntil(
        () ->
            sendRequests(1).getFirst().join().status() == Status.OK
                && cluster.getNode("leaf-0").scheduler.getInlineSliceCount() > 0);
    try {
      assertThat(cluster.invoke(FRONT, -1, Duration.ofSeconds(1)).join().status())
          .isEqualTo(Status.OUTCOME_UNKNOWN);
      assertThat(sendRequests(20)).allMatch(response -> response.join().status() == Status.OK);
      waitUntil(
          () ->
              cluster.getNode("leaf-0").findEndpoint(LEAF.getName()).getOverdueHandlerCount() == 1);

      assertThat(cluster.invoke(FRONT, -1).join().body())
          .asString(UTF_8)
          .contains("still computing");
      assertThat(spinCount).hasValue(1);
    } finally {
      isReleased.set(true);
    }
  }

  @Test
  void skipsHandlerWhoseDeadlineHasPassed() {
    var runCount = new AtomicInteger();
    cluster.addRead(FRONT, (_, _) -> runCount.incrementAndGet());
    cluster.start("front-0");

    assertThat(cluster.invoke(FRONT, 1, Duration.ZERO).join().status())
        .isEqualTo(Status.OUTCOME_UNKNOWN);
    assertThat(cluster.call(FRONT, 2)).isOne();
  }
}
