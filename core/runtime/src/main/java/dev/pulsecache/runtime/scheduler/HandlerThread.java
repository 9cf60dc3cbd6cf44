package dev.pulsecache.runtime.scheduler;

import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** The virtual thread of one handler run. It is also that thread's scheduler. */
public final class HandlerThread implements Executor {
  final SliceProfile profile;

  /** Set while this thread is in the scheduler's inline queue. Confined to the event loop. */
  @Nullable Runnable continuation;

  private final HandlerScheduler scheduler;
  private final Thread thread;

  /** Whether {@link #start} or {@link #resume} is on the stack. Confined to the event loop. */
  private boolean isSubmittedByLoop;

  public HandlerThread(
      HandlerScheduler scheduler, SliceProfile profile, String name, Runnable task) {
    this.scheduler = scheduler;
    this.profile = profile;
    this.thread = VirtualThreads.createThread(this, name, task);
  }

  /** Starts the thread. Event loop only. */
  public void start() {
    isSubmittedByLoop = true;
    thread.start();
    isSubmittedByLoop = false;
  }

  /** Unparks the thread. Event loop only. */
  public void resume() {
    isSubmittedByLoop = true;
    LockSupport.unpark(thread);
    isSubmittedByLoop = false;
  }

  public boolean isCurrentThread() {
    return thread.equals(Thread.currentThread());
  }

  /** Called by the JDK when this thread, or a virtual thread that it created, becomes runnable. */
  @Override
  public void execute(Runnable runnableContinuation) {
    if (scheduler.fixedCarrier != null) {
      scheduler.fixedCarrier.execute(runnableContinuation);
    } else if (scheduler.loop.inEventLoop() && isSubmittedByLoop) {
      continuation = runnableContinuation;
      scheduler.enqueueInline(this);
    } else {
      scheduler.submitToWorker(runnableContinuation, profile);
    }
  }
}
