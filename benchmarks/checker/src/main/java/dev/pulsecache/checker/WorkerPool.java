package dev.pulsecache.checker;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Processes lists on several threads. Unlike a parallel stream it takes the items in order, so all
 * threads work on the same period of the run and can share memoized results.
 */
record WorkerPool(int threadCount, Consumer<String> progressLog) {
  private static final long PROGRESS_INTERVAL_S = 10;

  /** {@code phase} names the work in the progress log. */
  <T> void processAll(String phase, List<T> items, Consumer<T> action) {
    var nextIndex = new AtomicInteger();
    Runnable worker =
        () -> {
          for (int index; (index = nextIndex.getAndIncrement()) < items.size(); ) {
            action.accept(items.get(index));
          }
        };
    try (ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
        ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      var _ =
          timer.scheduleAtFixedRate(
              () ->
                  progressLog.accept(
                      phase
                          + ": "
                          + Math.min(99, 100L * nextIndex.get() / Math.max(1, items.size()))
                          + "%"),
              PROGRESS_INTERVAL_S,
              PROGRESS_INTERVAL_S,
              TimeUnit.SECONDS);
      Stream.generate(() -> CompletableFuture.runAsync(worker, executor))
          .limit(threadCount)
          .toList()
          .forEach(CompletableFuture::join);
    }
  }
}
