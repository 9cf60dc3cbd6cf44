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
 * The event loop of a {@link InMemoryProcess}. It has no thread: its host runs it, one time slice
 * at a time. An iteration executes at once, and is charged for its work. Its writes leave when the
 * host has given it that much CPU time. What arrives meanwhile is batched into the next iteration.
 */
final class SimulatedLoop implements IoLoop, SimulatedThread {
  /** Makes time advance even while tasks only resubmit themselves. */
  private static final long TASK_NS = 20;

  private static final int MAX_TASKS_PER_ITERATION = 100_000;

  private static final long CPU_NS_PER_PAUSE = 1_000_000_000;

  /** Code that a JVM has never run is this much slower. */
  private static final long UNCOMPILED_SLOWDOWN = 10;

  final InMemoryProcess process;

  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final List<Runnable> iterationHooks = new CopyOnWriteArrayList<>();

  // Confined to the thread that runs the host, and to the driver between windows.
  private final Queue<OneShotTimer> timers = new PriorityQueue<>();
  private final Queue<Packet> receivedPackets = new ArrayDeque<>();
  private final List<Packet> blockedPackets = new ArrayList<>();
  private final Queue<Packet> writtenPackets = new ArrayDeque<>();
  private final Queue<Runnable> beforeFlushTasks = new ArrayDeque<>();
  private final Queue<Runnable> flushTasks = new ArrayDeque<>();
  private @Nullable Thread runningThread;
  private long nextEventNs = Long.MAX_VALUE;
  private boolean isInspected;
  private long localTimeNs;
  private long sliceEndNs;
  private long iterationCount;
  private long busyNs;
  private long nextPauseBusyNs;
  private long remainingUncompiledNs;

  // What remains of the current iteration: first CPU time, and then time without a core.
  private long remainingCpuNs;
  private long remainingBlockedNs;

  SimulatedLoop(InMemoryProcess process) {
    this.process = process;
    this.nextPauseBusyNs = process.getRandom().nextLong(CPU_NS_PER_PAUSE);
  }

  long getTimeNs() {
    return Math.max(localTimeNs, process.simulation.getTimeNs());
  }

  long getBusyNs() {
    return busyNs;
  }

  void consumeCpu(long nominalDurationNs) {
    long uncompiledNs = Math.min(remainingUncompiledNs, nominalDurationNs);
    remainingUncompiledNs -= uncompiledNs;
    long durationNs =
        process.host.capacity.scaleDurationNs(
            nominalDurationNs + (UNCOMPILED_SLOWDOWN - 1) * uncompiledNs);
    localTimeNs = getTimeNs() + durationNs;
    remainingCpuNs += durationNs;
  }

  void startUncompiledCode(long workNs) {
    remainingUncompiledNs = workNs;
  }

  /** Lengthens the current iteration without using a core. */
  void blockFor(long durationNs) {
    localTimeNs = getTimeNs() + durationNs;
    remainingBlockedNs += durationNs;
  }

  @Override
  public long getRunnableNs() {
    if (!process.isRunning()) {
      return Long.MAX_VALUE;
    }
    return remainingCpuNs > 0 || !tasks.isEmpty() ? sliceEndNs : Math.max(sliceEndNs, nextEventNs);
  }

  /** Starts or continues an iteration. */
  @Override
  public long runTimeSlice(long startNs, long maxDurationNs) {
    if (remainingCpuNs == 0) {
      runIteration(startNs);
    }
    long durationNs = Math.min(remainingCpuNs, maxDurationNs);
    remainingCpuNs -= durationNs;
    busyNs += durationNs;
    sliceEndNs = startNs + durationNs;
    if (remainingCpuNs == 0) {
      sliceEndNs += remainingBlockedNs;
      remainingBlockedNs = 0;
      sendPackets(sliceEndNs);
    }
    return durationNs;
  }

  private void runIteration(long startNs) {
    CostModel costs = process.simulation.costs;
    runningThread = Thread.currentThread();
    localTimeNs = Math.max(localTimeNs, startNs);
    iterationCount++;
    if (nextEventNs > sliceEndNs && tasks.isEmpty()) {
      consumeCpu(costs.wakeUpNs());
    }
    if (busyNs >= nextPauseBusyNs) {
      nextPauseBusyNs += CPU_NS_PER_PAUSE;
      blockFor((long) (costs.meanPauseNs() * process.getRandom().nextExponential()));
    }
    while (!receivedPackets.isEmpty()) {
      readPacket(receivedPackets.remove());
    }
    while (ScheduledEvent.getFirstTimeNs(timers) <= startNs) {
      Runnable task = timers.remove().task;
      if (task != null) {
        runTask(task);
      }
    }
    nextEventNs = ScheduledEvent.getFirstTimeNs(timers);
    for (int count = 0; count < MAX_TASKS_PER_ITERATION && !tasks.isEmpty(); count++) {
      consumeCpu(TASK_NS);
      runTask(tasks.remove());
    }
    finishIteration();
    runningThread = null;
  }

  void writePacket(Packet packet) {
    consumeCpu(process.simulation.costs.socketCallNs());
    writtenPackets.add(packet);
  }

  /** Hands the written packets to the host at {@code timeNs}. */
  void sendPackets(long timeNs) {
    while (!writtenPackets.isEmpty()) {
      Packet packet = writtenPackets.remove();
      packet.timeNs = Math.max(packet.stream.lastSendNs, timeNs + process.drawSendDelayNs());
      packet.stream.lastSendNs = packet.timeNs;
      process.host.schedulePacket(packet);
    }
  }

  void receivePacket(Packet packet) {
    if (!process.isStopped()) {
      receivedPackets.add(packet);
      nextEventNs = Math.min(nextEventNs, packet.timeNs);
    }
  }

  private void readPacket(Packet packet) {
    TcpStream stream = packet.stream;
    if (!stream.sender.canReach(process)) {
      blockedPackets.add(packet);
      return;
    }
    if (stream.lastReadIteration != iterationCount) {
      stream.lastReadIteration = iterationCount;
      consumeCpu(process.simulation.costs.socketCallNs());
    }
    for (Packet part = packet; part != null; part = part.next) {
      runTask(part.delivery);
    }
  }

  /** Delivers, in their order, the packets that a partition held back. As TCP, it loses none. */
  void retryBlockedMessages() {
    if (!blockedPackets.isEmpty()) {
      blockedPackets.addAll(receivedPackets);
      receivedPackets.clear();
      blockedPackets.forEach(this::receivePacket);
      blockedPackets.clear();
    }
  }

  private void addTimer(OneShotTimer timer) {
    timers.add(timer);
    nextEventNs = Math.min(nextEventNs, timer.timeNs);
  }

  private void finishIteration() {
    iterationHooks.forEach(this::runTask);
    while (!beforeFlushTasks.isEmpty() || !flushTasks.isEmpty()) {
      runTask(beforeFlushTasks.isEmpty() ? flushTasks.remove() : beforeFlushTasks.remove());
    }
  }

  void runTask(Runnable task) {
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
    if (isInspected) {
      task.run();
    } else if (!process.isStopped()) {
      tasks.add(task);
    }
  }

  void runInspection(Runnable inspection) {
    runningThread = Thread.currentThread();
    isInspected = true;
    try {
      inspection.run();
    } finally {
      isInspected = false;
      runningThread = null;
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
        sendPackets(getTimeNs());
      } finally {
        runningThread = null;
      }
    }
  }

  @Override
  public Timer schedule(Runnable task, long delayNs) {
    var timer =
        new OneShotTimer(getTimeNs() + Math.clamp(delayNs, 1, Long.MAX_VALUE / 2), process, task);
    if (inEventLoop()) {
      addTimer(timer);
    } else {
      execute(() -> addTimer(timer));
    }
    return timer;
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
    timers.clear();
    receivedPackets.clear();
    blockedPackets.clear();
    iterationHooks.clear();
  }

  private static final class OneShotTimer extends ScheduledEvent implements Timer {
    /** Null once it is cancelled. */
    volatile @Nullable Runnable task;

    OneShotTimer(long timeNs, InMemoryProcess process, Runnable task) {
      super(timeNs, process);
      this.task = task;
    }

    @Override
    public void cancel() {
      task = null;
    }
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
