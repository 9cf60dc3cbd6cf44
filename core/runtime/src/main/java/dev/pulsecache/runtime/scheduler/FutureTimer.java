package dev.pulsecache.runtime.scheduler;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Observes the one JDK thread behind {@code orTimeout}, {@code completeOnTimeout} and {@code
 * delayedExecutor}. It runs only when some code of the process sets, cancels or fires such a timer.
 */
final class FutureTimer {
  static final FutureTimer INSTANCE = new FutureTimer();

  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();

  // Method references, because a lambda of this class would wait for its initialization.
  private final Thread thread =
      CompletableFuture.supplyAsync(
              Thread::currentThread,
              CompletableFuture.delayedExecutor(0, TimeUnit.NANOSECONDS, Runnable::run))
          .join();

  private FutureTimer() {}

  /** Returns a value that changes whenever the timer's thread runs. */
  long getCpuTimeNs() {
    return threads.getThreadCpuTime(thread.threadId());
  }
}
