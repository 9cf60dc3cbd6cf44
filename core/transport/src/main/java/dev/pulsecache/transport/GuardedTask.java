package dev.pulsecache.transport;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a task whose failure must not end its thread or cancel its timer. */
public final class GuardedTask {
  private static final Logger logger = LoggerFactory.getLogger(GuardedTask.class);

  private GuardedTask() {}

  /**
   * Starts a daemon thread that runs {@code task} at {@code interval} until {@code isStopped}.
   * Unpark it to end a wait. Unlike an executor's thread, it allocates nothing between runs, so it
   * survives a full heap.
   */
  public static Thread startPolling(
      String threadName, Runnable task, Duration interval, BooleanSupplier isStopped) {
    long intervalNs = interval.toNanos();
    Runnable pollLoop =
        () -> {
          while (!isStopped.getAsBoolean()) {
            runTask(task);
            LockSupport.parkNanos(intervalNs);
          }
        };
    return Thread.ofPlatform().name(threadName).daemon().start(pollLoop);
  }

  /** Runs {@code task} and logs whatever it throws. Never throws. */
  public static void runTask(Runnable task) {
    try {
      task.run();
    } catch (Throwable e) {
      try {
        logger.error("A background or event loop task failed", e);
      } catch (OutOfMemoryError _) {
        // Logging allocates, so it fails too while the heap is full.
      }
    }
  }
}
