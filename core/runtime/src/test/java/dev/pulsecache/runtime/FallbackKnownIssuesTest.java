package dev.pulsecache.runtime;

import static dev.pulsecache.runtime.TestEndpoints.FRONT;
import static dev.pulsecache.runtime.TestEndpoints.LEAF;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pulsecache.protocol.Outcome;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class FallbackKnownIssuesTest {
  @AutoClose private final TestCluster cluster = new TestCluster();

  @Test
  @ExpectedToFail(
      value = "A handler that polls a task which never starts shows no timeout",
      withExceptions = AssertionError.class)
  void doesNotCacheFallbackAfterPolling() {
    cluster.addRead(FRONT, (_, _) -> new CompletableFuture<Integer>().getNow(-1));
    cluster.start("front-0");

    assertThat(cluster.invoke(FRONT, 7).join()).isInstanceOf(Outcome.Unsaved.class);
  }

  @Test
  @ExpectedToFail(
      value = "A refused task leaves no trace in a short run whose other task ran",
      withExceptions = AssertionError.class)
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

    // The first run misses, and a slow one is not saved either.
    assertThat(IntStream.range(0, 500).mapToObj(_ -> cluster.invoke(FRONT, 7).join()))
        .allMatch(Outcome.Unsaved.class::isInstance);
  }

  @Test
  @ExpectedToFail(
      value = "A timed wait of a platform thread is invisible to the runtime",
      withExceptions = AssertionError.class)
  void doesNotCacheFallbackAfterTimeoutOnPlatformThread() {
    try (var executor = Executors.newSingleThreadExecutor()) {
      Callable<Integer> task =
          () -> new CountDownLatch(1).await(50, TimeUnit.MILLISECONDS) ? 0 : -1;
      cluster.addRead(FRONT, (_, _) -> executor.submit(task).get());
      cluster.start("front-0");

      // A run beside any timer of CompletableFuture is not saved.
      assertThat(IntStream.range(0, 20).mapToObj(_ -> cluster.invoke(FRONT, 7).join()))
          .allMatch(Outcome.Unsaved.class::isInstance);
    }
  }

  @Test
  @ExpectedToFail(
      value = "A timer that fires while the handler sleeps or computes wakes no thread",
      withExceptions = AssertionError.class)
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
}
