package dev.pulsecache.inmemory;

import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Runs the loops of one window on the calling thread and on helpers. Threads take loops as they
 * become free, so a helper that the operating system has not scheduled delays nothing.
 */
final class WindowRunner implements AutoCloseable {
  private static final int MIN_LOOPS_PER_THREAD = 8;

  private final int threadCount;
  private final ForkJoinPool helpers;

  WindowRunner(int threadCount) {
    this.threadCount = threadCount;
    this.helpers = new ForkJoinPool(threadCount);
  }

  void runLoops(List<SimulatedLoop> loops, long endNs) {
    var nextIndex = new AtomicInteger();
    var unfinished = new CountDownLatch(loops.size());
    Runnable worker =
        () -> {
          for (int index; (index = nextIndex.getAndIncrement()) < loops.size(); ) {
            try {
              loops.get(index).runUntil(endNs);
            } finally {
              unfinished.countDown();
            }
          }
        };
    for (int count = 1;
        count < Math.min(threadCount, loops.size() / MIN_LOOPS_PER_THREAD);
        count++) {
      helpers.execute(worker);
    }
    worker.run();
    try {
      unfinished.await();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted in the window that ends at " + endNs + " ns", e);
    }
  }

  @Override
  public void close() {
    helpers.close();
  }
}
