package dev.pulsecache.runtime;

import static dev.pulsecache.runtime.TestCluster.waitUntil;
import static dev.pulsecache.runtime.TestEndpoints.FRONT;
import static dev.pulsecache.runtime.TestEndpoints.LEAF;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.api.CallFuture;
import dev.pulsecache.api.Handler;
import dev.pulsecache.api.ReadContext;
import dev.pulsecache.api.ServiceException;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.protocol.manager.CachedResponse;
import dev.pulsecache.protocol.manager.Outcome;
import dev.pulsecache.runtime.handler.HostedEndpoint;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A fallback after a timeout or a refused task is never cached. */
class FallbackTest {
  private static final int FALLBACK = -1;

  private final CountDownLatch gate = new CountDownLatch(1);
  @AutoClose private final TestCluster cluster = new TestCluster();

  @BeforeEach
  void checkHandlers() {
    String name = FallbackTest.class.getName();
    cluster.checkHandlers(name + ".waitForGate", name + ".openGate");
  }

  @Test
  void doesNotCacheFallbackAfterPolling() {
    cluster.addRead(FRONT, (_, _) -> new CompletableFuture<Integer>().getNow(-1));
    cluster.start("front-0");

    assertUntracked(7, FALLBACK);
  }

  @Test
  void doesNotCacheFallbackOfOneRefusedTask() {
    Executor fullExecutor =
        _ -> {
          throw new RejectedExecutionException();
        };
    cluster.addRead(LEAF, (_, key) -> key);
    cluster.addRead(
        FRONT,
        (context, key) -> {
          int base = CompletableFuture.supplyAsync(() -> context.call(LEAF, 0)).join();
          try {
            return CompletableFuture.supplyAsync(() -> context.call(LEAF, key), fullExecutor)
                .join();
          } catch (RejectedExecutionException _) {
            return base;
          }
        });
    cluster.start("front-0", "leaf-0");

    for (int index = 0; index < 500; index++) {
      assertUntracked(7, 0);
    }
  }

  @Test
  void doesNotCacheFallbackAfterTimeoutOnPlatformThread() {
    try (var executor = Executors.newSingleThreadExecutor()) {
      Callable<Integer> task =
          () -> new CountDownLatch(1).await(50, TimeUnit.MILLISECONDS) ? 0 : -1;
      cluster.addRead(FRONT, (_, _) -> executor.submit(task).get());
      cluster.start("front-0");

      for (int index = 0; index < 20; index++) {
        assertUntracked(7, FALLBACK);
      }
    }
  }

  @Test
  void doesNotCacheFallbackThatIsSetDuringOtherWork() {
    cluster.addRead(
        FRONT,
        (_, _) -> {
          var value =
              new CompletableFuture<Integer>().completeOnTimeout(-1, 50, TimeUnit.MILLISECONDS);
          while (!value.isDone()) {
            Thread.sleep(100);
          }
          return value.join();
        });
    cluster.start("front-0");

    assertUntracked(7, FALLBACK);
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
    cluster.addRead(FRONT, (_, _) -> timeout.call());
    cluster.start("front-0");

    assertUntracked(7, FALLBACK);
    assertThat(explainCall())
        .containsPattern("uses java\\.(util\\.concurrent\\.(Co|Ex)|lang\\.Object\\.wait)");
  }

  @Test
  void doesNotCacheFallbackAfterTimeoutOfTaskThatLaterFinishes() {
    startWithBlockedLeaf(
        (context, key) -> {
          try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
            Future<Integer> value = executor.submit(() -> context.call(LEAF, key));
            try {
              return value.get(1, TimeUnit.MILLISECONDS);
            } catch (TimeoutException _) {
              openGate();
              return FALLBACK;
            }
          }
        });

    assertUntracked(7, FALLBACK);
    waitUntil(() -> cluster.call(FRONT, 7) == 7);
  }

  @Test
  void doesNotCacheFallbackThatIsSetDuringCall() {
    startWithBlockedLeaf(
        (context, key) -> {
          CallFuture<Integer> base = context.callAsync(LEAF, key);
          var discount =
              new CompletableFuture<Integer>()
                  .completeOnTimeout(FALLBACK, 500, TimeUnit.MILLISECONDS);
          var _ = discount.thenRunAsync(this::openGate);
          return base.join() + discount.join();
        });

    assertUntracked(7, 7 + FALLBACK);
  }

  @Test
  void doesNotCacheFallbackOfTaskQueuedBehindBlockedTask() throws Exception {
    try (var executor = Executors.newSingleThreadExecutor();
        AutoCloseable _ = this::openGate) {
      startWithBlockedLeaf(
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

      assertUntracked(7, FALLBACK);
    }
  }

  /** A pause or a refusal could have replaced the task's value, however short the run is. */
  @Test
  void doesNotCacheRunWhoseTaskSucceeds() {
    openGate();
    startWithBlockedLeaf(
        (context, key) -> CompletableFuture.supplyAsync(() -> context.call(LEAF, key)).join());

    for (int index = 0; index < 20; index++) {
      assertUntracked(7, 7);
    }
    assertThat(explainCall()).contains("CompletableFuture.supplyAsync");
  }

  private void startWithBlockedLeaf(Handler<ReadContext, Integer, Integer> front) {
    cluster.addRead(LEAF, (_, key) -> waitForGate(key));
    cluster.addRead(FRONT, front);
    cluster.start("front-0", "leaf-0");
  }

  private int waitForGate(int value) throws InterruptedException {
    gate.await();
    return value;
  }

  private void openGate() {
    gate.countDown();
  }

  private void assertUntracked(int key, int expectedValue) {
    CompletableFuture<Outcome> response = cluster.invoke(FRONT, key);

    assertThat(TestCluster.decodeResponse(FRONT, response)).isEqualTo(expectedValue);
    assertThat(response.join())
        .isInstanceOfSatisfying(
            Outcome.Unsaved.class,
            outcome -> assertThat(outcome.reason()).isEqualTo(UnsavedReason.UNTRACKED_INPUT));
  }

  private String explainCall() {
    ServiceNode node = cluster.getNode("front-0");
    HostedEndpoint endpoint = requireNonNull(node.findEndpoint(FRONT.getName()));
    return new NodeDiagnostics(node)
        .explainCall(endpoint, endpoint.createKey(new byte[] {'7'}))
        .state();
  }

  @Test
  void cachesAnswerButNotFallbackOfCallWithTimeout() {
    startWithBlockedLeaf(
        (context, key) -> {
          try {
            return context.callAsync(LEAF, key, Duration.ofMillis(100)).join();
          } catch (ServiceException _) {
            return FALLBACK;
          }
        });

    assertThat(cluster.call(FRONT, 7)).isEqualTo(FALLBACK);
    openGate();

    waitUntil(() -> cluster.invoke(FRONT, 7).join() instanceof CachedResponse);
    assertThat(cluster.call(FRONT, 7)).isEqualTo(7);
  }

  @Test
  void explainsUnlistedCall() {
    cluster.addRead(FRONT, (_, _) -> (int) System.nanoTime());
    cluster.start("front-0");

    assertThat(explainCall())
        .contains("uses java.lang.System.nanoTime", "application.trusted_calls");
  }
}
