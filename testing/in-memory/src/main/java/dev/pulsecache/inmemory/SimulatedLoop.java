package dev.pulsecache.inmemory;

import dev.pulsecache.transport.IoLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The event loop of a {@link SimulatedProcess}. It has no thread: the simulation runs it for one
 * window of time on any of its threads. Its clock advances as it is charged for work, so what
 * arrives meanwhile waits, and is batched into the next iteration.
 */
final class SimulatedLoop implements IoLoop {
  /** Makes time advance even while tasks only resubmit themselves. */
  private static final long TASK_NS = 20;

  private static final int MAX_TASKS_PER_ITERATION = 100_000;

  final SimulatedProcess process;

  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final List<Runnable> iterationHooks = new CopyOnWriteArrayList<>();

  /** Events from other threads. It is also the lock of itself and of {@link #firstInboxNs}. */
  private final List<Event> inbox = new ArrayList<>();

  private volatile long firstInboxNs = Long.MAX_VALUE;

  // Confined to the thread that runs the loop, and to the driver between windows.
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final List<Event> blockedMessages = new ArrayList<>();
  private final Queue<Runnable> beforeFlushTasks = new ArrayDeque<>();
  private final Queue<Runnable> flushTasks = new ArrayDeque<>();
  private @Nullable Thread runningThread;
  private long nextEventNs = Long.MAX_VALUE;
  private long localTimeNs;
  private long busyNs;

  SimulatedLoop(SimulatedProcess process) {
    this.process = process;
  }

  long getTimeNs() {
    return Math.max(localTimeNs, process.simulation.getTimeNs());
  }

  long getBusyNs() {
    return busyNs;
  }

  void consumeCpu(long durationNs) {
    localTimeNs = getTimeNs() + durationNs;
    busyNs += durationNs;
  }

  /** Returns when the next iteration starts, or {@link Long#MAX_VALUE}. */
  long getNextIterationNs() {
    return Math.max(getTimeNs(), tasks.isEmpty() ? Math.min(nextEventNs, firstInboxNs) : 0);
  }

  void addEvent(Event event) {
    if (inEventLoop()) {
      events.add(event);
      nextEventNs = Math.min(nextEventNs, event.timeNs);
    } else if (!process.isStopped()) {
      synchronized (inbox) {
        inbox.add(event);
        firstInboxNs = Math.min(firstInboxNs, event.timeNs);
      }
    }
  }

  /** Delivers, in their order, the messages that a partition held back. As TCP, it loses none. */
  void retryBlockedMessages() {
    blockedMessages.forEach(this::addEvent);
    blockedMessages.clear();
  }

  /** Runs the iterations that start before {@code endNs}, by which no further message arrives. */
  void runUntil(long endNs) {
    runningThread = Thread.currentThread();
    synchronized (inbox) {
      inbox.forEach(this::addEvent);
      inbox.clear();
      firstInboxNs = Long.MAX_VALUE;
    }
    for (long startNs = getNextIterationNs();
        startNs < endNs && !process.isStopped();
        startNs = getNextIterationNs()) {
      localTimeNs = startNs;
      runEvents(startNs);
      for (int count = 0; count < MAX_TASKS_PER_ITERATION && !tasks.isEmpty(); count++) {
        consumeCpu(TASK_NS);
        runTask(tasks.remove());
      }
      finishIteration();
    }
    runningThread = null;
  }

  private void runEvents(long dueNs) {
    while (!events.isEmpty() && events.element().timeNs <= dueNs) {
      Event event = events.remove();
      Runnable task = event.task;
      if (!event.source.canReach(process)) {
        blockedMessages.add(event);
      } else if (task != null) {
        runTask(task);
      }
    }
    nextEventNs = events.isEmpty() ? Long.MAX_VALUE : events.element().timeNs;
  }

  private void finishIteration() {
    iterationHooks.forEach(this::runTask);
    while (!beforeFlushTasks.isEmpty() || !flushTasks.isEmpty()) {
      runTask(beforeFlushTasks.isEmpty() ? flushTasks.remove() : beforeFlushTasks.remove());
    }
  }

  private void runTask(Runnable task) {
    try {
      if (!process.isStopped()) {
        task.run();
      }
    } catch (Throwable e) {
      process.simulation.recordFailure(process, e);
    }
  }

  @Override
  public boolean inEventLoop() {
    return Thread.currentThread().equals(runningThread);
  }

  @Override
  public void execute(Runnable task) {
    if (!process.isStopped()) {
      tasks.add(task);
    }
  }

  /** Only the loop itself and the simulation's driver may call it. */
  @Override
  public void runUnlessStopped(Runnable task) {
    if (inEventLoop()) {
      task.run();
    } else if (!process.isStopped()) {
      runningThread = Thread.currentThread();
      try {
        task.run();
        finishIteration();
      } finally {
        runningThread = null;
      }
    }
  }

  @Override
  public Timer schedule(Runnable task, long delayNs) {
    var event = new Event(getTimeNs() + Math.clamp(delayNs, 1, Long.MAX_VALUE / 2), process, task);
    if (inEventLoop()) {
      addEvent(event);
    } else {
      execute(() -> addEvent(event));
    }
    return event;
  }

  @Override
  public Timer scheduleWithFixedDelay(Runnable task, long delayNs) {
    var timer = new PeriodicTimer(task, delayNs);
    schedule(timer, delayNs);
    return timer;
  }

  @Override
  public void addIterationHook(Runnable hook) {
    iterationHooks.add(hook);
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
  public void close() {
    process.stop();
  }

  /** Lets a stopped process's node be collected. */
  void discardWork() {
    tasks.clear();
    events.clear();
    iterationHooks.clear();
  }

  private final class PeriodicTimer implements Timer, Runnable {
    private final Runnable task;
    private final long delayNs;
    private volatile boolean isCancelled;

    PeriodicTimer(Runnable task, long delayNs) {
      this.task = task;
      this.delayNs = delayNs;
    }

    @Override
    public void run() {
      if (!isCancelled) {
        runTask(task);
        schedule(this, delayNs);
      }
    }

    @Override
    public void cancel() {
      isCancelled = true;
    }
  }
}
