package dev.pulsecache.transport;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a task whose failure must not end its thread or cancel its timer. */
public final class GuardedTask {
  private static final Logger logger = LoggerFactory.getLogger(GuardedTask.class);

  private GuardedTask() {}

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
