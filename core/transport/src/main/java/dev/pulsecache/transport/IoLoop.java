package dev.pulsecache.transport;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.netty.channel.EventLoop;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An epoll event loop on one daemon thread.
 *
 * <p>An iteration (1) reads the ready sockets, (2) runs queued tasks and due timers for about one
 * millisecond at most, (3) runs the iteration hooks and before-flush tasks, and (4) writes once to
 * each socket that has output. An exception from any task is logged and does not stop the loop.
 * Methods are thread-safe unless they say otherwise.
 */
public final class IoLoop implements Executor, AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(IoLoop.class);
  private static final long TASK_QUANTUM_MS = 1;
  private static final long SHUTDOWN_TIMEOUT_S = 5;

  private final List<Runnable> iterationHooks = new CopyOnWriteArrayList<>();
  private final Queue<Runnable> beforeFlushTasks = new ArrayDeque<>();
  private final Queue<Runnable> flushTasks = new ArrayDeque<>();
  private final NettyLoop nettyLoop;

  /** A scheduled task. */
  public interface Timer {
    /** Prevents further runs. Thread-safe and idempotent. */
    void cancel();
  }

  public IoLoop(String threadName) {
    nettyLoop = new NettyLoop(task -> new LoopThread(task, threadName));
  }

  /** Returns whether the caller is the loop's platform thread, and not a virtual thread on it. */
  public boolean inEventLoop() {
    return nettyLoop.inEventLoop();
  }

  /** Throws {@link IllegalStateException} unless {@link #inEventLoop}. */
  public void checkInEventLoop() {
    if (!inEventLoop()) {
      throw new IllegalStateException("Expected the event loop, not " + Thread.currentThread());
    }
  }

  /** Enqueues {@code task}; never runs it inline. Makes no system call while the loop is awake. */
  @Override
  public void execute(Runnable task) {
    nettyLoop.execute(task);
  }

  /** Enqueues {@code task} and returns its outcome. */
  public <T> CompletableFuture<T> submit(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, this);
  }

  /** Runs {@code task} on the loop and waits for it, or does nothing if the loop has stopped. */
  public void runUnlessStopped(Runnable task) {
    if (inEventLoop()) {
      task.run();
    } else if (!nettyLoop.isShuttingDown()) {
      CompletableFuture.runAsync(task, this).join();
    }
  }

  /** Runs {@code task} once, after {@code delayNs}. */
  @CanIgnoreReturnValue
  public Timer schedule(Runnable task, long delayNs) {
    Future<?> future = nettyLoop.schedule(() -> runTask(task), delayNs, TimeUnit.NANOSECONDS);
    return () -> future.cancel(false);
  }

  /** Runs {@code task} repeatedly, with {@code delayNs} before each run. */
  @CanIgnoreReturnValue
  public Timer scheduleWithFixedDelay(Runnable task, long delayNs) {
    Future<?> future =
        nettyLoop.scheduleWithFixedDelay(
            () -> runTask(task), delayNs, delayNs, TimeUnit.NANOSECONDS);
    return () -> future.cancel(false);
  }

  /**
   * Runs {@code hook} in every iteration, before the flush. A hook with work left over calls {@link
   * #execute}, so that the loop does not block before the next iteration.
   */
  public void addIterationHook(Runnable hook) {
    iterationHooks.add(hook);
  }

  /** Runs {@code task} once, before this iteration's flush. Event loop only. */
  public void executeBeforeFlush(Runnable task) {
    checkInEventLoop();
    beforeFlushTasks.add(task);
  }

  /** Runs {@code flushTask}, which writes to a socket, last in this iteration. Event loop only. */
  public void requestFlush(Runnable flushTask) {
    checkInEventLoop();
    flushTasks.add(flushTask);
  }

  EventLoop getNettyLoop() {
    return nettyLoop;
  }

  /** Closes the loop's sockets and stops its thread. Waits for that, unless called on the loop. */
  @Override
  public void close() {
    var termination = nettyLoop.shutdownGracefully(0, SHUTDOWN_TIMEOUT_S, TimeUnit.SECONDS);
    if (!inEventLoop()) {
      termination.awaitUninterruptibly(SHUTDOWN_TIMEOUT_S, TimeUnit.SECONDS);
    }
  }

  private void finishIteration() {
    iterationHooks.forEach(IoLoop::runTask);
    while (!beforeFlushTasks.isEmpty() || !flushTasks.isEmpty()) {
      runTask(beforeFlushTasks.isEmpty() ? flushTasks.remove() : beforeFlushTasks.remove());
    }
  }

  private static void runTask(Runnable task) {
    try {
      task.run();
    } catch (Throwable e) {
      logger.error("Event loop task failed", e);
    }
  }

  private final class NettyLoop extends SingleThreadIoEventLoop {
    NettyLoop(ThreadFactory threadFactory) {
      super(
          null,
          threadFactory,
          executor -> new NonEmptyMaskIoHandler(EpollIoHandler.newFactory().newHandler(executor)),
          Integer.MAX_VALUE,
          RejectedExecutionHandlers.reject(),
          TASK_QUANTUM_MS);
    }

    @Override
    protected void afterRunningAllTasks() {
      super.afterRunningAllTasks();
      finishIteration();
    }
  }

  static final class LoopThread extends FastThreadLocalThread {
    /** The output buffer of {@link SystemClock} on this thread. */
    final long[] timespec = new long[2];

    LoopThread(Runnable task, String name) {
      super(task, name);
      setDaemon(true);
    }
  }
}
