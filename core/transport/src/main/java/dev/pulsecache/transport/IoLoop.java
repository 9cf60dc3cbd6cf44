package dev.pulsecache.transport;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * A single-threaded event loop: an {@link EpollLoop} in production, or a simulated one.
 *
 * <p>An iteration (1) reads the ready sockets, (2) runs queued tasks and due timers, (3) runs the
 * iteration hooks and before-flush tasks, and (4) writes once to each socket that has output. An
 * exception from any task is logged and does not stop the loop. Methods are thread-safe unless they
 * say otherwise.
 */
public interface IoLoop extends Executor, AutoCloseable {
  /** A scheduled task. */
  interface Timer {
    /** Prevents further runs. Thread-safe and idempotent. */
    void cancel();
  }

  /** Returns whether the caller is the loop's platform thread, and not a virtual thread on it. */
  boolean inEventLoop();

  /** Throws {@link IllegalStateException} unless {@link #inEventLoop}. */
  default void checkInEventLoop() {
    if (!inEventLoop()) {
      throw new IllegalStateException("Expected the event loop, not " + Thread.currentThread());
    }
  }

  /** Enqueues {@code task}; never runs it inline. */
  @Override
  void execute(Runnable task);

  /** Enqueues {@code task} and returns its outcome. */
  default <T> CompletableFuture<T> submit(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, this);
  }

  /** Runs {@code task} on the loop and waits for it, or does nothing if the loop has stopped. */
  void runUnlessStopped(Runnable task);

  /** Runs {@code task} once, after {@code delayNs}. */
  @CanIgnoreReturnValue
  Timer schedule(Runnable task, long delayNs);

  /**
   * Like {@link CompletableFuture#completeOnTimeout}, but with this loop's timer. A slow handler
   * run is not cached while the JDK's timer is in use.
   */
  default <T> CompletableFuture<T> completeOnTimeout(
      CompletableFuture<T> future, T value, long timeoutNs) {
    Timer timer = schedule(() -> future.complete(value), timeoutNs);
    var _ = future.whenComplete((_, _) -> timer.cancel());
    return future;
  }

  /** Runs {@code task} repeatedly, with {@code delayNs} before each run. */
  @CanIgnoreReturnValue
  Timer scheduleWithFixedDelay(Runnable task, long delayNs);

  /**
   * Runs {@code hook} in every iteration, before the flush. A hook with work left over calls {@link
   * #execute}, so that the loop does not block before the next iteration.
   */
  void addIterationHook(Runnable hook);

  /** Runs {@code task} before this iteration's hooks, or in the next one. Event loop only. */
  default void executePreemptibly(PreemptibleTask task) {
    execute(
        () -> {
          Runnable code = task.prepareRun();
          if (code != null) {
            code.run();
            task.finishRun();
          }
        });
  }

  /** Runs {@code task} once, before this iteration's flush. Event loop only. */
  void executeBeforeFlush(Runnable task);

  /** Runs {@code flushTask}, which writes to a socket, last in this iteration. Event loop only. */
  void requestFlush(Runnable flushTask);

  /**
   * Records the time that a call has spent in the network. A busy loop delays its polls by a share
   * of it; see {@link PollThrottle}. Event loop only.
   */
  default void recordTransit(long transitNs) {}

  /** Closes the loop's sockets and stops the loop. Waits for that, unless called on the loop. */
  @Override
  void close();
}
