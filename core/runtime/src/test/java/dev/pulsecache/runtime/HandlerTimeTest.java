package dev.pulsecache.runtime;

import static dev.pulsecache.runtime.TestCluster.waitUntil;
import static dev.pulsecache.runtime.TestEndpoints.FRONT;
import static dev.pulsecache.runtime.TestEndpoints.FRONT_WRITE;
import static dev.pulsecache.runtime.TestEndpoints.LEAF;
import static dev.pulsecache.runtime.TestEndpoints.LEAF_WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.api.ServiceException;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.manager.CachedResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Cached results obey the request's deadline and the wall clock. */
class HandlerTimeTest {
  @AutoClose private final TestCluster cluster = new TestCluster();
  private final OffsetClock clock = new OffsetClock();

  @BeforeEach
  void setClock() {
    cluster.setClock(clock);
  }

  @Test
  void cachedCallFailsAfterDeadline() {
    var secondCall = new CompletableFuture<Object>();
    cluster.addRead(LEAF, (_, key) -> key);
    cluster.addRead(
        FRONT,
        (context, key) -> {
          context.call(LEAF, key);
          clock.monotonicOffsetNs.set(TimeUnit.SECONDS.toNanos(20));
          try {
            secondCall.complete(context.call(LEAF, key));
          } catch (ServiceException e) {
            secondCall.complete(e.getKind());
          }
          return key;
        });
    cluster.start("front-0", "leaf-0");

    cluster.invoke(FRONT, 1, Duration.ofSeconds(20)).join();

    assertThat(secondCall.join()).isEqualTo(ServiceException.Kind.OUTCOME_UNKNOWN);
  }

  @Test
  void backwardClockStepRevokesResultsAtEveryLevel() {
    Instant saleStart = Instant.now().plusSeconds(3600);
    cluster.addRead(LEAF, (context, _) -> context.getClock().hasReached(saleStart) ? 50 : 100);
    cluster.addRead(FRONT, (context, key) -> context.call(LEAF, key));
    cluster.start("front-0", "leaf-0");
    clock.epochOffsetMs.set(TimeUnit.DAYS.toMillis(1));
    waitUntil(() -> cluster.invoke(FRONT, 1).join() instanceof CachedResponse);
    assertThat(cluster.call(FRONT, 1)).isEqualTo(50);

    clock.epochOffsetMs.set(0);

    Awaitility.await().untilAsserted(() -> assertThat(cluster.call(FRONT, 1)).isEqualTo(100));
  }

  @Test
  void resumedInstanceDoesNotStartExpiredWrite() {
    List<Integer> writtenValues = new CopyOnWriteArrayList<>();
    cluster.addWrite(
        LEAF_WRITE,
        (_, value) -> {
          writtenValues.add(value);
          return value;
        });
    cluster.addWrite(FRONT_WRITE, (context, value) -> context.call(LEAF_WRITE, value));
    cluster.start("front-0", "leaf-0");
    cluster.call(FRONT_WRITE, 1);
    Runnable resume = cluster.pause("leaf-0");
    assertThat(cluster.invoke(FRONT_WRITE, 2, Duration.ofMillis(500)).join().status())
        .isNotEqualTo(Status.OK);

    resume.run();
    cluster.call(FRONT_WRITE, 3);

    assertThat(writtenValues).containsExactly(1, 3);
  }

  @Test
  void resumedInstanceStartsWriteThatHasTimeLeft() throws InterruptedException {
    cluster.addWrite(LEAF_WRITE, (_, value) -> value);
    cluster.addWrite(FRONT_WRITE, (context, value) -> context.call(LEAF_WRITE, value));
    cluster.start("front-0", "leaf-0");
    cluster.call(FRONT_WRITE, 1);
    Runnable resume = cluster.pause("leaf-0");
    var write = cluster.invoke(FRONT_WRITE, 2, Duration.ofSeconds(5));

    Thread.sleep(2700);
    resume.run();

    assertThat(write.join().status()).isEqualTo(Status.OK);
  }
}
