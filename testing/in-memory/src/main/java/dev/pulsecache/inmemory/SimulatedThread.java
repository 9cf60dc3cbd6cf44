package dev.pulsecache.inmemory;

/** What competes for the cores of a {@link SimulatedHost}. */
interface SimulatedThread {
  /** Returns from when it needs a core, which may be past, or {@link Long#MAX_VALUE}. */
  long getRunnableNs();

  /** Runs from {@code startNs}, and returns the CPU time that it used. */
  long runTimeSlice(long startNs, long maxDurationNs);
}
