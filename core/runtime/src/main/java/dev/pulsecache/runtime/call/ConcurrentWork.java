package dev.pulsecache.runtime.call;

import dev.pulsecache.runtime.scheduler.HandlerThread;

/**
 * The work of one run that its handler may have stopped waiting for: what other threads do with its
 * context, and operations on outside systems. Not all of the handler's own timers are visible, so
 * any such work that was slow or is unfinished may have been replaced by a fallback. Guarded by the
 * lock of its {@link CallScope}.
 */
final class ConcurrentWork {
  /** The shortest timeout that a handler is assumed to set on an external operation or a hit. */
  static final long MIN_TIMEOUT_NS = 20_000_000;

  private int openCount;
  int openWriteCount;
  boolean hasOtherThread;

  /** Whether another thread waited for a miss or a slow operation, or was interrupted. */
  boolean hasDelayedThread;

  void addOpenOperations(boolean isWrite, int count) {
    openCount += count;
    openWriteCount += isWrite ? count : 0;
  }

  boolean mayBeAbandoned(ClockMonitor clockMonitor, long runStartNs) {
    return openCount > 0
        || hasDelayedThread
        || (hasOtherThread && clockMonitor.hasPausedSince(runStartNs));
  }

  /**
   * Returns whether a task may have been refused or have timed out before it used the context. That
   * leaves no trace, so a run of an endpoint with tasks is trusted only if one of them ran, and the
   * run was too short for a timeout. A future may also time out while the handler waits for another
   * one or for a miss, so such a run is not trusted if it was slow and those timers were in use.
   */
  boolean mayLackTask(
      HandlerThread handlerThread, Caller caller, long runStartNs, boolean hasMiss) {
    boolean isSlow = caller.clock.getMonotonicNs() - runStartNs > MIN_TIMEOUT_NS;
    return handlerThread.hasTimedOut()
        || (isSlow
            && (hasMiss || handlerThread.mayHaveTasks())
            && handlerThread.hasFutureTimerRun())
        || (handlerThread.mayHaveTasks() && caller.blockedTasks.wereBlockedSince(runStartNs))
        || (handlerThread.usesTasks() && (!hasOtherThread || isSlow));
  }
}
