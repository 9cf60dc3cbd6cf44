package dev.pulsecache.transport;

import org.jspecify.annotations.Nullable;

/**
 * Application code that borrows the thread of an {@link IoLoop}. If it runs too long, it keeps that
 * thread, and the loop continues on a new one.
 */
public interface PreemptibleTask {
  /** Returns the task's rank in the loop's {@link RankedQueue}. */
  default int getRank() {
    return 0;
  }

  /** Returns the code to run now, or null to run nothing. Called on the loop. */
  @Nullable Runnable prepareRun();

  /** Called on the loop if the code returned before it was preempted. */
  void finishRun();

  /** Called on the loop's new thread, while the code may still be running on the previous one. */
  void handlePreemption();
}
