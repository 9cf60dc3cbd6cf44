package dev.pulsecache.runtime.scheduler;

import dev.pulsecache.transport.NativeThreads;
import dev.pulsecache.transport.SystemClock;

/** Times the thread that created it, without its waits for a core. Each use makes system calls. */
final class ThreadStopwatch {
  private final long startNs = System.nanoTime();
  private final long startCpuNs = SystemClock.INSTANCE.getThreadCpuNs();
  private final long startSwitchCount = NativeThreads.getVoluntarySwitchCount();

  long getElapsedNs() {
    return System.nanoTime() - startNs;
  }

  /** Returns the CPU time, or the elapsed time if the thread has blocked. */
  long measureActiveNs() {
    return NativeThreads.getVoluntarySwitchCount() == startSwitchCount
        ? SystemClock.INSTANCE.getThreadCpuNs() - startCpuNs
        : getElapsedNs();
  }
}
