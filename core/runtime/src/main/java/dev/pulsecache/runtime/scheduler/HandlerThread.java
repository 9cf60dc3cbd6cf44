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
  private final int rank;
  private final Thread thread;

  /** Cleared when it starts, because a finished thread would keep it reachable. */
  private @Nullable Runnable task;

  /** The next slice, while it waits for the event loop. Confined to the event loop. */
  private @Nullable Runnable continuation;

  private long submitNs;

  /** The loop's thread while it is in {@link #start} or {@link #resume}. Others read it racily. */
  private @Nullable Thread submitter;

  /** Creates a thread whose slices overtake those of a lower criticality {@code rank}. */
  public HandlerThread(
      HandlerScheduler scheduler, EndpointSchedule schedule, int rank, String name, Runnable task) {
    this.rank = rank;
    this.scheduler = scheduler;
    this.schedule = schedule;
    this.task = task;
    this.thread = VirtualThreads.createThread(this, name, this::runTask);
  }

  private void runTask() {
    Runnable startedTask = requireNonNull(task);
    task = null;
    startedTask.run();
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

  /** Called by the JDK when this thread, or a virtual thread that it created, becomes runnable. */
  @Override
  public void execute(Runnable runnableContinuation) {
    if (scheduler.fixedCarrier != null) {
      scheduler.fixedCarrier.execute(runnableContinuation);
    } else if (Thread.currentThread().equals(submitter)) {
      continuation = runnableContinuation;
      submitNs = System.nanoTime();
      scheduler.submitToLoop(this);
    } else {
      scheduler.submitToWorker(runnableContinuation, schedule, rank);
    }
  }

  @Override
  public int getRank() {
    return rank;
  }

  @Override
  public @Nullable Runnable prepareRun() {
    if (scheduler.tryStartInlineSlice(schedule.profile, rank, submitNs)) {
      return continuation;
    }
    scheduler.submitToWorker(requireNonNull(continuation), schedule, rank);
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
