package dev.pulsecache.runtime;

import static dev.pulsecache.runtime.TestCluster.waitUntil;
import static dev.pulsecache.runtime.TestEndpoints.FRONT;
import static dev.pulsecache.runtime.TestEndpoints.LEAF;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.api.ServiceException;
import dev.pulsecache.protocol.CachedResponse;
import dev.pulsecache.protocol.Outcome;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.runtime.handler.HostedEndpoint;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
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
    cluster.checkHandlers(FallbackTest.class.getName() + ".waitForGate");
  }

  @Test
  void doesNotCacheFallbackAfterPolling() {
    cluster.addRead(FRONT, (_, _) -> new CompletableFuture<Integer>().getNow(-1));
    cluster.start("front-0");

    assertThat(cluster.invoke(FRONT, 7).join()).isInstanceOf(Outcome.Unsaved.class);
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

    assertThat(IntStream.range(0, 500).mapToObj(_ -> cluster.invoke(FRONT, 7).join()))
        .allMatch(Outcome.Unsaved.class::isInstance);
  }

  @Test
  void doesNotCacheFallbackAfterTimeoutOnPlatformThread() {
    try (var executor = Executors.newSingleThreadExecutor()) {
      Callable<Integer> task =
          () -> new CountDownLatch(1).await(50, TimeUnit.MILLISECONDS) ? 0 : -1;
      cluster.addRead(FRONT, (_, _) -> executor.submit(task).get());
      cluster.start("front-0");

      assertThat(IntStream.range(0, 20).mapToObj(_ -> cluster.invoke(FRONT, 7).join()))
          .allMatch(Outcome.Unsaved.class::isInstance);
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

    assertThat(cluster.invoke(FRONT, 7).join()).isInstanceOf(Outcome.Unsaved.class);
  }

  static Stream<Named<Callable<Integer>>> listTimeouts() {
    return Stream.of(
        Named.of(
            "completeOnTimeout",
            () -> {
              var value = new CompletableFuture<Integer>();
              return value.completeOnTimeout(FALLBACK, 50, TimeUnit.MILLISECONDS).join();
            }),
        Named.of(
            "asynchronous stage",
            () ->
                new CompletableFuture<Integer>()
                    .orTimeout(50, TimeUnit.MILLISECONDS)
                    .exceptionallyAsync(_ -> FALLBACK)
                    .join()),
        Named.of(
            "delayed executor",
            () ->
                CompletableFuture.supplyAsync(
                        () -> FALLBACK,
                        CompletableFuture.delayedExecutor(50, TimeUnit.MILLISECONDS))
                    .join()),
        Named.of(
            "timed wait of a virtual thread",
            () -> {
              try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
                return executor
                    .submit(
                        () -> new CountDownLatch(1).await(50, TimeUnit.MILLISECONDS) ? 0 : FALLBACK)
                    .get();
              }
            }),
        Named.of(
            "scheduled executor that wakes a virtual thread",
            () -> {
              try (var timer = Executors.newSingleThreadScheduledExecutor();
                  var executor = Executors.newVirtualThreadPerTaskExecutor()) {
                var value = new CompletableFuture<Integer>();
                var _ = timer.schedule(() -> value.complete(FALLBACK), 50, TimeUnit.MILLISECONDS);
                return executor.submit(value::join).get();
              }
            }),
        Named.of(
            "timed wait",
            () -> new CountDownLatch(1).await(50, TimeUnit.MILLISECONDS) ? 0 : FALLBACK),
        Named.of(
            "Object.wait",
            () -> {
              var monitor = new Object();
              synchronized (monitor) {
                do {
                  monitor.wait(50);
                } while (Thread.interrupted());
              }
              return FALLBACK;
            }),
        Named.of(
            "scheduled executor",
            () -> {
              try (var timer = Executors.newSingleThreadScheduledExecutor()) {
                var value = new CompletableFuture<Integer>();
                var _ = timer.schedule(() -> value.complete(FALLBACK), 50, TimeUnit.MILLISECONDS);
                return value.join();
              }
            }));
  }

  @ParameterizedTest
  @MethodSource("listTimeouts")
  void doesNotCacheFallbackOfTaskThatNeverUsesContext(Callable<Integer> timeout) {
    cluster.addRead(FRONT, (_, _) -> timeout.call());
    cluster.start("front-0");

    assertThat(cluster.invoke(FRONT, 7).join())
        .isInstanceOfSatisfying(
            Outcome.Unsaved.class,
            outcome -> assertThat(outcome.reason()).isEqualTo(UnsavedReason.UNTRACKED_INPUT));
  }

  private int waitForGate(int value) throws InterruptedException {
    gate.await();
    return value;
  }

  @Test
  void cachesAnswerButNotFallbackOfCallWithTimeout() {
    cluster.addRead(LEAF, (_, key) -> waitForGate(key));
    cluster.addRead(
        FRONT,
        (context, key) -> {
          try {
            return context.callAsync(LEAF, key, Duration.ofMillis(100)).join();
          } catch (ServiceException _) {
            return FALLBACK;
          }
        });
    cluster.start("front-0", "leaf-0");

    assertThat(cluster.call(FRONT, 7)).isEqualTo(FALLBACK);
    gate.countDown();

    waitUntil(() -> cluster.invoke(FRONT, 7).join() instanceof CachedResponse);
    assertThat(cluster.call(FRONT, 7)).isEqualTo(7);
  }

  @Test
  void explainsUnlistedCall() {
    cluster.addRead(FRONT, (_, _) -> (int) System.nanoTime());
    cluster.start("front-0");

    ServiceNode node = cluster.getNode("front-0");
    HostedEndpoint endpoint = requireNonNull(node.findEndpoint(FRONT.getName()));

    assertThat(
            new NodeDiagnostics(node)
                .explainCall(endpoint, endpoint.createKey(new byte[] {'7'}))
                .state())
        .contains("uses java.lang.System.nanoTime", "application.trusted_calls");
  }
}
