package dev.pulsecache.transport;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An {@link IoLoop} on epoll and one daemon thread at a time. An iteration runs tasks and timers
 * for about one millisecond at most, and {@link #execute} makes no system call while the loop is
 * awake.
 */
public final class EpollLoop implements IoLoop {
  private static final long SHUTDOWN_TIMEOUT_S = 5;

  private static volatile @Nullable Function<IoLoop, LoopObserver> observerFactory;

  private final List<Runnable> iterationHooks = new CopyOnWriteArrayList<>();
  private final Queue<Runnable> beforeFlushTasks = new ArrayDeque<>();
  private final Queue<Runnable> flushTasks = new ArrayDeque<>();
  private final NettyLoop nettyLoop;

  public EpollLoop(String threadName) {
    nettyLoop = new NettyLoop(threadName, this::finishIteration, GuardedTask::runTask);
  }

  /** Sets the source of the observers of the loops that {@link #createCoordinated} creates. */
  public static void setObserverFactory(Function<IoLoop, LoopObserver> factory) {
    observerFactory = factory;
  }

  /** Creates a loop that serves requests, and so has an observer if a tool has set a factory. */
  public static EpollLoop createCoordinated(String threadName) {
    var loop = new EpollLoop(threadName);
    Function<IoLoop, LoopObserver> factory = observerFactory;
    if (factory != null) {
      loop.execute(() -> loop.nettyLoop.setObserver(factory.apply(loop)));
    }
    return loop;
  }

  @Override
  public boolean inEventLoop() {
    return nettyLoop.inEventLoop();
  }

  @Override
  public void execute(Runnable task) {
    nettyLoop.execute(task);
  }

  @Override
  public void runUnlessStopped(Runnable task) {
    if (inEventLoop()) {
      task.run();
    } else if (!nettyLoop.isShuttingDown()) {
      CompletableFuture.runAsync(task, this).join();
    }
  }

  @Override
  public Timer schedule(Runnable task, long delayNs) {
    Future<?> future =
        nettyLoop.schedule(() -> GuardedTask.runTask(task), delayNs, TimeUnit.NANOSECONDS);
    return () -> future.cancel(false);
  }

  @Override
  public Timer scheduleWithFixedDelay(Runnable task, long delayNs) {
    Future<?> future =
        nettyLoop.scheduleWithFixedDelay(
            () -> GuardedTask.runTask(task), delayNs, delayNs, TimeUnit.NANOSECONDS);
    return () -> future.cancel(false);
  }

  @Override
  public void addIterationHook(Runnable hook) {
    iterationHooks.add(hook);
  }

  @Override
  public void executePreemptibly(PreemptibleTask task) {
    checkInEventLoop();
    nettyLoop.addPreemptibleTask(task);
  }

  @Override
  public void executeBeforeFlush(Runnable task) {
    checkInEventLoop();
    beforeFlushTasks.add(task);
  }

  @Override
  public void requestFlush(Runnable flushTask) {
    checkInEventLoop();
    flushTasks.add(flushTask);
  }

  @Override
  public void recordTransit(long transitNs) {
    nettyLoop.recordTransit(transitNs);
  }

  /** Returns the Netty loop of {@code loop}, which must be an {@code EpollLoop} to own sockets. */
  static EventLoop getNettyLoop(IoLoop loop) {
    return ((EpollLoop) loop).nettyLoop;
  }

  @Override
  public void close() {
    var termination = nettyLoop.shutdownGracefully(0, SHUTDOWN_TIMEOUT_S, TimeUnit.SECONDS);
    if (!inEventLoop()) {
      termination.awaitUninterruptibly(SHUTDOWN_TIMEOUT_S, TimeUnit.SECONDS);
    }
  }

  private void finishIteration() {
    iterationHooks.forEach(GuardedTask::runTask);
    while (!beforeFlushTasks.isEmpty() || !flushTasks.isEmpty()) {
      GuardedTask.runTask(
          beforeFlushTasks.isEmpty() ? flushTasks.remove() : beforeFlushTasks.remove());
    }
  }
}
