package dev.pulsecache.replication.raft;

import dev.pulsecache.transport.IoLoop;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/**
 * Runs a replica's tasks until it stops, and stops it when one fails. Confined to the event loop,
 * except {@link #close}.
 */
final class TaskRunner implements AutoCloseable {
  interface Task {
    void run() throws IOException;
  }

  private final IoLoop loop;
  private final Consumer<Throwable> failureHandler;
  private final ExecutorService diskThreads =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("pulse-disk-", 0).daemon().factory());
  private boolean stopped;

  TaskRunner(IoLoop loop, Consumer<Throwable> failureHandler) {
    this.loop = loop;
    this.failureHandler = failureHandler;
  }

  boolean isStopped() {
    return stopped;
  }

  void stopTasks() {
    stopped = true;
  }

  void runTask(Task task) {
    if (!stopped) {
      try {
        task.run();
      } catch (Throwable e) {
        reportFailure(e);
      }
    }
  }

  /** Runs {@code work} on another thread, and then the task that it returns on the event loop. */
  void runInBackground(Callable<Task> work) {
    diskThreads.execute(
        () -> {
          try {
            Task continuation = work.call();
            loop.execute(() -> runTask(continuation));
          } catch (Throwable e) {
            loop.execute(() -> reportFailure(e));
          }
        });
  }

  void reportFailure(Throwable cause) {
    if (!stopped) {
      stopped = true;
      failureHandler.accept(cause);
    }
  }

  /** Waits for the background work to end. */
  @Override
  public void close() {
    diskThreads.close();
  }
}
