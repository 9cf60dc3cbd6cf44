package dev.pulsecache.checker;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Processes lists on several threads. Unlike a parallel stream it takes the items in order, so all
 * threads work on the same period of the run and can share memoized results.
 */
record WorkerPool(int threadCount) {
  <T> void processAll(List<T> items, Consumer<T> action) {
    var nextIndex = new AtomicInteger();
    Runnable worker =
        () -> {
          for (int index; (index = nextIndex.getAndIncrement()) < items.size(); ) {
            action.accept(items.get(index));
          }
        };
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      Stream.generate(() -> CompletableFuture.runAsync(worker, executor))
          .limit(threadCount)
          .toList()
          .forEach(CompletableFuture::join);
    }
  }
}
