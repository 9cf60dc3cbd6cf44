package dev.pulsecache.transport;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An {@link IoLoop} on epoll and one daemon thread at a time. An iteration runs tasks and timers
 * for about one millisecond at most, and {@link #execute} makes no system call while the loop is
 * awake.
 */
public final class EpollLoop implements IoLoop {
  private static final Logger logger = LoggerFactory.getLogger(EpollLoop.class);
  private static final long SHUTDOWN_TIMEOUT_S = 5;

  private final List<Runnable> iterationHooks = new CopyOnWriteArrayList<>();
  private final Queue<Runnable> beforeFlushTasks = new ArrayDeque<>();
  private final Queue<Runnable> flushTasks = new ArrayDeque<>();
  private final NettyLoop nettyLoop;

  public EpollLoop(String threadName) {
    nettyLoop = new NettyLoop(threadName, this::finishIteration, GuardedTask::runTask);
  }

  /**
   * Creates a loop that takes part in {@link CoreSharing} if the property {@code pulse.coreTable}
   * names a file. That cuts the tail latency of a host with more busy loops than cores severalfold.
   * It is off by default because it cannot see the load of other programs; set it on hosts that run
   * little else. See journal/core-sharing.md.
   */
  public static EpollLoop createCoordinated(String threadName) {
    var loop = new EpollLoop(threadName);
    String tableFile = System.getProperty("pulse.coreTable", "");
    if (!tableFile.isEmpty()) {
      try {
        var sharing = new CoreSharing(new CoreTable(Path.of(tableFile)), loop.nettyLoop.throttle);
        loop.execute(() -> loop.nettyLoop.setOwnerChangeListener(sharing::releaseThread));
        loop.scheduleWithFixedDelay(sharing::updateAssignment, CoreSharing.INTERVAL_NS);
      } catch (IOException e) {
        logger.warn(
            "Cores are not shared, because pulse.coreTable={} cannot be mapped", tableFile, e);
      }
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
