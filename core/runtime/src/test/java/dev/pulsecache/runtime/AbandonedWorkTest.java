package dev.pulsecache.runtime;

import static dev.pulsecache.runtime.TestCluster.waitUntil;
import static dev.pulsecache.runtime.TestEndpoints.FRONT;
import static dev.pulsecache.runtime.TestEndpoints.FRONT_WRITE;
import static dev.pulsecache.runtime.TestEndpoints.LEAF;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pulsecache.api.CallFuture;
import dev.pulsecache.api.Handler;
import dev.pulsecache.api.NotFoundException;
import dev.pulsecache.api.ReadContext;
import dev.pulsecache.api.ServiceException;
import dev.pulsecache.protocol.CachedResponse;
import dev.pulsecache.protocol.Outcome;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.runtime.integration.IntegrationContext;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A handler that stops waiting for its own work may return a fallback, which is not cached. */
class AbandonedWorkTest {
  private static final int FALLBACK = -1;

  @AutoClose private final TestCluster cluster = new TestCluster();
  private final OffsetClock clock = new OffsetClock();
  private final CountDownLatch gate = new CountDownLatch(1);

  private void startCluster(Handler<ReadContext, Integer, Integer> front) {
    cluster.setClock(clock);
    cluster.addRead(FRONT, front);
    cluster.addRead(
        LEAF,
        (_, key) -> {
          gate.await();
          return key;
        });
    cluster.start("front-0", "leaf-0");
  }

  @Test
  void doesNotCacheFallbackAfterTimeoutOfTaskThatLaterFinishes() {
    startCluster(
        (context, key) -> {
          try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
            Future<Integer> value = executor.submit(() -> context.call(LEAF, key));
            try {
              return value.get(gate.getCount() == 0 ? 60_000 : 1, TimeUnit.MILLISECONDS);
            } catch (TimeoutException _) {
              gate.countDown();
              return FALLBACK;
            }
          }
        });

    assertThat(cluster.call(FRONT, 7)).isEqualTo(FALLBACK);
    assertThat(cluster.call(FRONT, 7)).isEqualTo(7);
    waitUntil(() -> cluster.invoke(FRONT, 7).join() instanceof CachedResponse);
  }

  @Test
  void doesNotCacheRunWhoseTaskHitsAfterProcessPause() {
    gate.countDown();
    startCluster(
        (context, key) -> {
          context.call(LEAF, key);
          clock.monotonicOffsetNs.addAndGet(TimeUnit.SECONDS.toNanos(1));
          return CompletableFuture.supplyAsync(() -> context.call(LEAF, key)).join();
        });

    assertThat(cluster.invoke(FRONT, 7).join()).isInstanceOf(Outcome.Unsaved.class);
  }

  @Test
  void revokesResultWhenAbandonedTaskUsesContext() {
    var firstContext = new AtomicReference<ReadContext>();
    startCluster((context, key) -> firstContext.compareAndSet(null, context) ? FALLBACK : key);
    assertThat(cluster.call(FRONT, 7)).isEqualTo(FALLBACK);

    assertThatThrownBy(() -> requireNonNull(firstContext.get()).call(LEAF, 7))
        .isInstanceOf(IllegalStateException.class);
    awaitRevocations();

    assertThat(cluster.call(FRONT, 7)).isEqualTo(7);
  }

  @Test
  void lateUseOfContextLetsOtherRunningHandlersBeSaved() {
    var contexts = new ConcurrentHashMap<Integer, ReadContext>();
    startCluster(
        (context, key) -> {
          contexts.put(key, context);
          return key == 0 ? 0 : context.call(LEAF, key);
        });
    cluster.call(FRONT, 0);
    CompletableFuture<Outcome> other = cluster.invoke(FRONT, 1);
    waitUntil(() -> contexts.containsKey(1));

    assertThatThrownBy(() -> requireNonNull(contexts.get(0)).call(LEAF, 0))
        .isInstanceOf(IllegalStateException.class);
    cluster.getLoop("front-0").submit(() -> true).join();
    gate.countDown();

    assertThat(other.join()).isInstanceOf(CachedResponse.class);
  }

  static Stream<Named<Callable<Integer>>> listTimeouts() {
    return Stream.of(
        Named.of(
            "completeOnTimeout",
            () -> {
              var value = new CompletableFuture<Integer>();
              return value.completeOnTimeout(FALLBACK, 500, TimeUnit.MILLISECONDS).join();
            }),
        Named.of(
            "asynchronous stage",
            () ->
                new CompletableFuture<Integer>()
                    .orTimeout(500, TimeUnit.MILLISECONDS)
                    .exceptionallyAsync(_ -> FALLBACK)
                    .join()),
        Named.of(
            "delayed executor",
            () ->
                CompletableFuture.supplyAsync(
                        () -> FALLBACK,
                        CompletableFuture.delayedExecutor(500, TimeUnit.MILLISECONDS))
                    .join()),
        Named.of(
            "timed wait of a virtual thread",
            () -> {
              try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
                return executor
                    .submit(
                        () ->
                            new CountDownLatch(1).await(500, TimeUnit.MILLISECONDS) ? 0 : FALLBACK)
                    .get();
              }
            }),
        Named.of(
            "scheduled executor that wakes a virtual thread",
            () -> {
              try (var timer = Executors.newSingleThreadScheduledExecutor();
                  var executor = Executors.newVirtualThreadPerTaskExecutor()) {
                var value = new CompletableFuture<Integer>();
                var _ = timer.schedule(() -> value.complete(FALLBACK), 1, TimeUnit.SECONDS);
                return executor.submit(value::join).get();
              }
            }),
        Named.of(
            "timed wait",
            () -> new CountDownLatch(1).await(500, TimeUnit.MILLISECONDS) ? 0 : FALLBACK),
        Named.of(
            "Object.wait",
            () -> {
              var monitor = new Object();
              synchronized (monitor) {
                do {
                  monitor.wait(500);
                } while (Thread.interrupted());
              }
              return FALLBACK;
            }),
        Named.of(
            "scheduled executor",
            () -> {
              try (var timer = Executors.newSingleThreadScheduledExecutor()) {
                var value = new CompletableFuture<Integer>();
                var _ = timer.schedule(() -> value.complete(FALLBACK), 500, TimeUnit.MILLISECONDS);
                return value.join();
              }
            }));
  }

  @ParameterizedTest
  @MethodSource("listTimeouts")
  void doesNotCacheFallbackOfTaskThatNeverUsesContext(Callable<Integer> timeout) {
    startCluster((_, _) -> timeout.call());

    assertThat(cluster.invoke(FRONT, 7).join()).isInstanceOf(Outcome.Unsaved.class);
  }

  @Test
  void doesNotCacheFallbackThatIsSetDuringCall() {
    startCluster(
        (context, key) -> {
          CallFuture<Integer> base = context.callAsync(LEAF, key);
          var discount =
              new CompletableFuture<Integer>()
                  .completeOnTimeout(FALLBACK, 500, TimeUnit.MILLISECONDS);
          var _ = discount.thenRunAsync(gate::countDown);
          return base.join() + discount.join();
        });

    assertThat(cluster.invoke(FRONT, 7).join()).isInstanceOf(Outcome.Unsaved.class);
  }

  @Test
  void cachesHandlerThatSleepsAndJoinsComputation() {
    startCluster(
        (_, key) -> {
          Thread.sleep(30);
          return CompletableFuture.supplyAsync(() -> key).get(60, TimeUnit.SECONDS);
        });

    assertThat(cluster.invoke(FRONT, 7).join()).isInstanceOf(CachedResponse.class);
  }

  @Test
  void doesNotCacheFallbackOfTaskQueuedBehindBlockedTask() {
    try (var executor = Executors.newSingleThreadExecutor()) {
      startCluster(
          (context, key) -> {
            var value = CompletableFuture.supplyAsync(() -> context.call(LEAF, key), executor);
            if (key != 0) {
              Thread.sleep(100);
              value.complete(FALLBACK);
            }
            return value.join();
          });
      var _ = cluster.invoke(FRONT, 0);
      waitUntil(() -> cluster.getRunCount(LEAF) == 1);

      Outcome outcome = cluster.invoke(FRONT, 7).join();
      gate.countDown();

      assertThat(outcome).isInstanceOf(Outcome.Unsaved.class);
    }
  }

  @Test
  void cachesComputationOnScheduledExecutor() {
    try (var executor = Executors.newSingleThreadScheduledExecutor()) {
      startCluster(
          (_, key) -> {
            Thread handlerThread = Thread.currentThread();
            return CompletableFuture.supplyAsync(
                    () -> {
                      waitUntil(() -> handlerThread.getState() == Thread.State.WAITING);
                      return key;
                    },
                    executor)
                .join();
          });

      assertThat(cluster.invoke(FRONT, 7).join()).isInstanceOf(CachedResponse.class);
    }
  }

  /** A negative key stands for a task that is refused, and one above 100 for an unseen timeout. */
  @Test
  void doesNotCacheRunThatMayLackOneOfItsTasks() {
    gate.countDown();
    startCluster(
        (context, key) -> {
          if (key < 0) {
            return FALLBACK;
          }
          if (key > 100) {
            Thread.sleep(100);
          }
          return CompletableFuture.supplyAsync(() -> context.call(LEAF, 0)).join();
        });
    Outcome earlyFallback = cluster.invoke(FRONT, -1).join();
    waitUntil(() -> cluster.invoke(FRONT, 7).join() instanceof CachedResponse);

    assertThat(cluster.invoke(FRONT, -2).join()).isInstanceOf(Outcome.Unsaved.class);
    assertThat(cluster.invoke(FRONT, 101).join()).isInstanceOf(Outcome.Unsaved.class);
    assertThat(((CachedResponse) earlyFallback).isValid()).isFalse();
  }

  private void awaitRevocations() {
    cluster.getNode("front-0").clearCache(_ -> false).join();
  }

  @Test
  void joinAllWaitsForCompositeFutureAfterFailure() {
    gate.countDown();
    var joinedValue = new AtomicInteger();
    startCluster(
        (context, key) -> {
          CallFuture<Integer> failed =
              () -> {
                throw new NotFoundException("absent");
              };
          CallFuture<Integer> composite = () -> joinedValue.addAndGet(context.call(LEAF, key));
          assertThatThrownBy(() -> context.joinAll(List.of(failed, composite)))
              .isInstanceOf(NotFoundException.class);
          return joinedValue.get();
        });

    assertThat(cluster.call(FRONT, 7)).isEqualTo(7);
  }

  @Test
  void doesNotCacheRunWithUnfinishedExternalRead() {
    startCluster(
        (context, key) -> {
          var operation = IntegrationContext.of(context).startExternalRead();
          if (key == 0) {
            operation.close();
          }
          return key;
        });

    assertThat(cluster.invoke(FRONT, 0).join()).isInstanceOf(CachedResponse.class);
    assertThat(cluster.invoke(FRONT, 1).join()).isInstanceOf(Outcome.Unsaved.class);
  }

  @Test
  void reportsUnknownOutcomeForUnfinishedExternalWrite() {
    cluster.addWrite(
        FRONT_WRITE,
        (context, _) -> {
          var _ = IntegrationContext.of(context).startExternalWrite();
          throw new ServiceException(ServiceException.Kind.UNAVAILABLE, "a parallel call failed");
        });
    cluster.start("front-0");

    assertThat(cluster.getStatus(FRONT_WRITE, 0)).isEqualTo(Status.OUTCOME_UNKNOWN);
  }
}
