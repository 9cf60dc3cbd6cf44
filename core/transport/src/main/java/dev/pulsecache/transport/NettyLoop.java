package dev.pulsecache.transport;

import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import io.netty.util.internal.ThreadExecutorMap;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Netty's event loop, with an owner thread that can change.
 *
 * <p>The thread that Netty starts runs the iterations until the first {@link PreemptibleTask}
 * arrives. From then on it is the {@link LoopWatchdog}: it starts a thread for the iterations, and
 * another whenever a task overruns. Tasks run outside Netty's own frames, so a preempted thread
 * returns without touching the loop. The first thread takes the loop back to shut it down.
 */
final class NettyLoop extends SingleThreadIoEventLoop {
  private static final long TASK_QUANTUM_MS = 1;
  private static final long TASK_QUANTUM_NS = TimeUnit.MILLISECONDS.toNanos(TASK_QUANTUM_MS);
  private static final long PREEMPTIBLE_QUANTUM_NS = 20_000_000;
  private static final long THREAD_RETRY_DELAY_NS = 50_000_000;

  private final String threadName;
  private final ThreadFactory threadFactory;
  private final Runnable iterationFinisher;
  private final Consumer<Runnable> taskRunner;
  private volatile @Nullable Thread owner;

  // Confined to the owner.
  private final RankedQueue<PreemptibleTask> preemptibleTasks = new RankedQueue<>();
  private final PollThrottle throttle = new PollThrottle();
  private LoopObserver observer = LoopObserver.NONE;
  private @Nullable PreemptibleTask currentTask;
  private boolean isTerminating;

  /**
   * Creates the loop.
   *
   * @param iterationFinisher runs last in each iteration
   * @param taskRunner runs a task and handles its exception
   */
  NettyLoop(String threadName, Runnable iterationFinisher, Consumer<Runnable> taskRunner) {
    this(threadName, task -> new LoopThread(task, threadName), iterationFinisher, taskRunner);
  }

  NettyLoop(
      String threadName,
      ThreadFactory threadFactory,
      Runnable iterationFinisher,
      Consumer<Runnable> taskRunner) {
    super(
        null,
        threadFactory,
        executor -> new NonEmptyMaskIoHandler(EpollIoHandler.newFactory().newHandler(executor)),
        Integer.MAX_VALUE,
        RejectedExecutionHandlers.reject(),
        TASK_QUANTUM_MS);
    this.threadName = threadName;
    this.threadFactory = threadFactory;
    this.iterationFinisher = iterationFinisher;
    this.taskRunner = taskRunner;
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // Threads have identity.
  public boolean inEventLoop(Thread thread) {
    return thread == owner;
  }

  /** Event loop only. */
  void setObserver(LoopObserver observer) {
    this.observer = observer;
  }

  /** Event loop only. */
  void recordTransit(long transitNs) {
    throttle.recordTransit(transitNs);
  }

  void addPreemptibleTask(PreemptibleTask task) {
    preemptibleTasks.add(task, task.getRank());
  }

  @Override
  protected void run() {
    owner = Thread.currentThread();
    while (preemptibleTasks.isEmpty() && !isShuttingDown()) {
      pollSockets();
      runAllTasks(TASK_QUANTUM_NS);
      iterationFinisher.run();
    }
    if (!isShuttingDown()) {
      runWatchdog();
    }
    taskRunner.accept(observer::handleThreadChange);
    isTerminating = true;
    execute(() -> {}); // Keeps the next poll from blocking.
    super.run();
  }

  private void pollSockets() {
    if (!hasTasks()) {
      LockSupport.parkNanos(
          throttle.reservePoll(observer.getMinPollIntervalNs(), System.nanoTime()));
    }
    throttle.recordEvents(runIo());
  }

  private void runWatchdog() {
    Thread.currentThread().setName("watchdog-" + threadName);
    var watchdog = new LoopWatchdog();
    do {
      while (!tryStartOwner(watchdog)) {
        LockSupport.parkNanos(THREAD_RETRY_DELAY_NS);
      }
    } while (watchdog.awaitOverrun());
    owner = Thread.currentThread();
  }

  /** Returns false if the process is at its thread limit, which the JVM logs. */
  private boolean tryStartOwner(LoopWatchdog watchdog) {
    Thread thread = threadFactory.newThread(ThreadExecutorMap.apply(new OwnerTerm(watchdog), this));
    owner = thread;
    try {
      thread.start();
      return true;
    } catch (OutOfMemoryError _) {
      return false;
    }
  }

  /** One thread's period as the owner. */
  private final class OwnerTerm implements Runnable {
    private final LoopWatchdog watchdog;
    private boolean isPreempted;

    OwnerTerm(LoopWatchdog watchdog) {
      this.watchdog = watchdog;
    }

    @Override
    public void run() {
      taskRunner.accept(observer::handleThreadChange);
      if (currentTask != null) {
        taskRunner.accept(currentTask::handlePreemption);
      }
      Runnable iteration = this::runIteration;
      while (!isPreempted && !isShuttingDown()) {
        taskRunner.accept(iteration);
      }
      if (!isPreempted) {
        watchdog.stop();
      }
    }

    private void runIteration() {
      if (!preemptibleTasks.isEmpty()) {
        execute(() -> {}); // Keeps the next poll from blocking.
      }
      pollSockets();
      runAllTasks(TASK_QUANTUM_NS);
      long deadlineNs = System.nanoTime() + PREEMPTIBLE_QUANTUM_NS;
      while (!preemptibleTasks.isEmpty() && System.nanoTime() < deadlineNs) {
        runPreemptibleTask(preemptibleTasks.remove());
        if (isPreempted) {
          return;
        }
        // Ordinary tasks have no rank, so they must not accumulate behind the preemptible ones.
        if (hasTasks()) {
          runAllTasks(TASK_QUANTUM_NS);
        }
      }
      iterationFinisher.run();
    }

    private void runPreemptibleTask(PreemptibleTask task) {
      Runnable code = task.prepareRun();
      if (code == null) {
        return;
      }
      currentTask = task;
      long run = watchdog.beginRun();
      try {
        code.run();
      } finally {
        isPreempted = !watchdog.tryEndRun(run);
      }
      if (!isPreempted) {
        currentTask = null;
        task.finishRun();
      }
    }
  }

  @Override
  protected void afterRunningAllTasks() {
    super.afterRunningAllTasks();
    if (isTerminating) {
      iterationFinisher.run();
    }
  }
}
