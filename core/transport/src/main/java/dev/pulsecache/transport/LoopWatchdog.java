package dev.pulsecache.transport;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * Detects a {@link PreemptibleTask} that overruns, as Go's sysmon does for a system call. The loop
 * numbers its runs, and the watchdog polls that number. Whichever of them ends a run first owns the
 * loop afterwards.
 */
final class LoopWatchdog {
  /** A run is preempted after one to two intervals. */
  private static final long POLL_INTERVAL_NS = 50_000_000;

  /** After this many polls without a run, the watchdog sleeps until the next run. */
  private static final int MAX_IDLE_POLL_COUNT = 4;

  private final Thread thread = Thread.currentThread();

  /** Odd during a run. */
  private final AtomicLong sequence = new AtomicLong();

  private volatile boolean isSleeping;
  private volatile boolean isStopped;

  /** Returns the argument for {@link #tryEndRun}. */
  long beginRun() {
    long run = sequence.incrementAndGet();
    if (isSleeping) {
      isSleeping = false;
      LockSupport.unpark(thread);
    }
    return run;
  }

  /** Returns false if the other side has ended {@code run}. */
  boolean tryEndRun(long run) {
    return sequence.compareAndSet(run, run + 1);
  }

  void stop() {
    isStopped = true;
    LockSupport.unpark(thread);
  }

  /**
   * Returns true after ending a run that overran, or false after {@link #stop}. Only the thread
   * that created the watchdog calls it.
   */
  boolean awaitOverrun() {
    int idlePollCount = 0;
    while (!isStopped) {
      long previous = sequence.get();
      LockSupport.parkNanos(POLL_INTERVAL_NS);
      if (sequence.get() != previous) {
        idlePollCount = 0;
      } else if (previous % 2 == 1) {
        if (tryEndRun(previous)) {
          return true;
        }
      } else if (++idlePollCount >= MAX_IDLE_POLL_COUNT) {
        isSleeping = true;
        if (sequence.get() == previous && !isStopped) {
          LockSupport.park();
        }
      }
    }
    return false;
  }
}
