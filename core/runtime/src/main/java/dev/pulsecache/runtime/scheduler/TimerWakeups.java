package dev.pulsecache.runtime.scheduler;

import java.util.Set;

/** Recognizes the timers with which applications implement timeouts, by the waking thread. */
final class TimerWakeups {
  /** The JDK's thread that ends the timed waits of virtual threads with their own scheduler. */
  private static final String UNPARKER_NAME = "VirtualThread-unparker";

  private static final Set<String> TIMER_CLASS_NAMES =
      Set.of(
          "java.util.concurrent.ScheduledThreadPoolExecutor$ScheduledFutureTask",
          "java.util.concurrent.DelayScheduler",
          "java.util.concurrent.DelayScheduler$ScheduledForkJoinTask",
          "java.util.TimerThread",
          "io.netty.util.HashedWheelTimer$Worker");

  /** A scheduled executor also runs ordinary tasks, which complete their own futures in these. */
  private static final Set<String> OWN_COMPLETIONS =
      Set.of(
          "java.util.concurrent.FutureTask.set",
          "java.util.concurrent.CompletableFuture$AsyncSupply.run",
          "java.util.concurrent.CompletableFuture$AsyncRun.run",
          "java.util.concurrent.CompletableFuture$Completion.run");

  private TimerWakeups() {}

  /**
   * Returns whether the current thread is a timer that ends a wait for something else, as opposed
   * to a sleep.
   *
   * @param hasBlocker whether the woken thread waited on a future, latch, queue or lock
   */
  static boolean isTimeout(boolean hasBlocker) {
    if (!hasBlocker && !isUnparkerThread()) {
      return false;
    }
    for (StackTraceElement frame : new Throwable().getStackTrace()) {
      if (hasBlocker
          ? TIMER_CLASS_NAMES.contains(frame.getClassName())
          : frame.getMethodName().equals("waitTimeoutExpired")) {
        return true;
      }
      if (OWN_COMPLETIONS.contains(frame.getClassName() + "." + frame.getMethodName())) {
        return false;
      }
    }
    return false;
  }

  private static boolean isUnparkerThread() {
    return Thread.currentThread().getName().equals(UNPARKER_NAME);
  }
}
