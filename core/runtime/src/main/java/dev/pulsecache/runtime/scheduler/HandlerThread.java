package dev.pulsecache.runtime.scheduler;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.transport.PreemptibleTask;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** The virtual thread of one handler run. It is also that thread's scheduler. */
public final class HandlerThread implements Executor, PreemptibleTask {
  private final HandlerScheduler scheduler;
  private final EndpointSchedule schedule;
  private final Thread thread;
  private final String name;
  private final long initialFutureTimerCpuNs;

  /** The next slice, while it waits for the event loop. Confined to the event loop. */
  private @Nullable Runnable continuation;

  /** The loop's thread while it is in {@link #start} or {@link #resume}. Others read it racily. */
  private @Nullable Thread submitter;

  /** Tells this thread's slices from those of the virtual threads that it creates. */
  private volatile @Nullable Runnable ownContinuation;

  private volatile boolean hasAwaitedOtherThread;
  private volatile boolean hasTimedOut;

  public HandlerThread(
      HandlerScheduler scheduler, EndpointSchedule schedule, String name, Runnable task) {
    this.scheduler = scheduler;
    this.schedule = schedule;
    this.name = name;
    this.initialFutureTimerCpuNs = scheduler.getFutureTimerCpuNs();
    this.thread = VirtualThreads.createThread(this, name, task);
  }

  /** Starts the thread. Event loop only. */
  public void start() {
    submitter = Thread.currentThread();
    thread.start();
    submitter = null;
  }

  /** Unparks the thread. Event loop only. */
  public void resume() {
    submitter = Thread.currentThread();
    LockSupport.unpark(thread);
    submitter = null;
  }

  public boolean isCurrentThread() {
    return thread.equals(Thread.currentThread());
  }

  /** Returns whether the thread is computing or waiting for a carrier, and not blocked. */
  public boolean isRunnable() {
    return thread.getState() == Thread.State.RUNNABLE;
  }

  public StackTraceElement[] getStackTrace() {
    return thread.getStackTrace();
  }

  /** Records that another thread has used the context. Returns true for the endpoint's first. */
  public boolean recordTaskUse() {
    return !schedule.usesTasks.get() && schedule.usesTasks.compareAndSet(false, true);
  }

  /** Returns whether another thread has used the context of any run of the endpoint. */
  public boolean usesTasks() {
    return schedule.usesTasks.get();
  }

  public String getName() {
    return name;
  }

  /** Returns whether the handler may have given work to other threads, even if it never ran. */
  public boolean mayHaveTasks() {
    return hasAwaitedOtherThread || usesTasks();
  }

  /** Returns whether a timer has ended a wait of the handler or of its virtual threads. */
  public boolean hasTimedOut() {
    return hasTimedOut;
  }

  /** Returns whether any code has used a timer of {@code CompletableFuture} during this run. */
  public boolean hasFutureTimerRun() {
    return scheduler.getFutureTimerCpuNs() != initialFutureTimerCpuNs;
  }

  private void recordWakeup(Runnable runnableContinuation) {
    if (ownContinuation == null) {
      ownContinuation = runnableContinuation;
    } else if (!runnableContinuation.equals(ownContinuation)) {
      // The blocker of a child thread is unknown, so its sleep counts too.
      if (TimerWakeups.isTimeout(/* hasBlocker= */ true)) {
        hasTimedOut = true;
      }
    } else if (!Thread.currentThread().equals(submitter)) {
      Object blocker = LockSupport.getBlocker(thread);
      if (this.equals(blocker)) {
        return; // It waited for its own calls.
      }
      boolean hasBlocker = blocker != null;
      if (hasBlocker) {
        hasAwaitedOtherThread = true;
      }
      if (TimerWakeups.isTimeout(hasBlocker)) {
        hasTimedOut = true;
      }
    }
  }

  /** Called by the JDK when this thread, or a virtual thread that it created, becomes runnable. */
  @Override
  public void execute(Runnable runnableContinuation) {
    recordWakeup(runnableContinuation);
    if (scheduler.fixedCarrier != null) {
      scheduler.fixedCarrier.execute(runnableContinuation);
    } else if (Thread.currentThread().equals(submitter)) {
      continuation = runnableContinuation;
      scheduler.loop.executePreemptibly(this);
    } else {
      scheduler.submitToWorker(runnableContinuation, schedule);
    }
  }

  @Override
  public @Nullable Runnable prepareRun() {
    if (scheduler.tryStartInlineSlice(schedule.profile)) {
      return continuation;
    }
    scheduler.submitToWorker(requireNonNull(continuation), schedule);
    return null;
  }

  @Override
  public void finishRun() {
    scheduler.finishInlineSlice(schedule.profile);
  }

  @Override
  public void handlePreemption() {
    scheduler.recordPreemption(schedule.profile);
  }
}
