package dev.pulsecache.bench.service;

import dev.pulsecache.transport.SystemClock;

/**
 * Busy work that is measured in CPU time. The thread's CPU clock costs a system call, so this polls
 * the monotonic clock, which advances equally while the thread runs, and consults the CPU clock
 * again only after a gap between two readings. There is no iteration count to calibrate, so the JIT
 * tier does not matter. It never yields, so a virtual thread keeps its carrier. See
 * journal/benchmark-method.md for the alternatives.
 */
final class CpuWork {
  private static final long MAX_CONTINUOUS_INTERVAL_NS = 5_000;

  private CpuWork() {}

  static void consumeCpu(long durationNs) {
    if (durationNs == 0) {
      return;
    }
    long previousNs = System.nanoTime();
    long endCpuNs = SystemClock.INSTANCE.getThreadCpuNs() + durationNs;
    for (long remainingNs = durationNs; remainingNs > 0; ) {
      long nowNs = System.nanoTime();
      if (nowNs - previousNs <= MAX_CONTINUOUS_INTERVAL_NS) {
        remainingNs -= nowNs - previousNs;
        previousNs = nowNs;
      } else {
        remainingNs = endCpuNs - SystemClock.INSTANCE.getThreadCpuNs();
        previousNs = System.nanoTime();
      }
    }
  }
}
