package dev.pulsecache.runtime;

import static dev.pulsecache.runtime.TestCluster.waitUntil;
import static dev.pulsecache.runtime.TestEndpoints.FRONT;
import static dev.pulsecache.runtime.TestEndpoints.LEAF;
import static dev.pulsecache.runtime.TestEndpoints.MIDDLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.protocol.Outcome;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.runtime.call.Failures;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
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
    cluster.addRead(LEAF, (_, key) -> key);
    cluster.start("front-0", "middle-0", "leaf-0");
    var isLeafSlow = new AtomicBoolean(true);
    cluster
        .getLoop("leaf-0")
        .addIterationHook(() -> LockSupport.parkNanos(isLeafSlow.get() ? 60_000_000 : 0));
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
}
