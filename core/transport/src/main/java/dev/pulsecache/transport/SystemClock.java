package dev.pulsecache.transport;

import dev.pulsecache.protocol.Clock;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;

/** The Linux clocks. Monotonic time is that of a {@link RawMonotonicClock}. */
public final class SystemClock implements Clock {
  public static final SystemClock INSTANCE = new SystemClock();

  private static final int CLOCK_THREAD_CPUTIME_ID = 3;

  // A critical downcall skips the thread state transition and may write to a heap array.
  private static final MethodHandle CLOCK_GETTIME =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("clock_gettime"),
              FunctionDescriptor.of(
                  ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.ADDRESS),
              Linker.Option.critical(true));

  private final RawMonotonicClock monotonicClock = new RawMonotonicClock(SystemClock::readClockNs);

  private SystemClock() {}

  /** Allocates nothing on an event loop, and small arrays on any other thread. */
  @Override
  public long getMonotonicNs() {
    return monotonicClock.getTimeNs();
  }

  /**
   * Returns the CPU time of the calling thread, or of a virtual thread's carrier. A system call.
   */
  public long getThreadCpuNs() {
    return readClockNs(CLOCK_THREAD_CPUTIME_ID);
  }

  private static long readClockNs(int clockId) {
    if (Thread.currentThread() instanceof LoopThread thread) {
      return readClockNs(clockId, thread.timespec, thread.timespecSegment);
    }
    long[] timespec = new long[2];
    return readClockNs(clockId, timespec, MemorySegment.ofArray(timespec));
  }

  private static long readClockNs(int clockId, long[] timespec, MemorySegment timespecSegment) {
    int returnCode;
    try {
      returnCode = (int) CLOCK_GETTIME.invokeExact(clockId, timespecSegment);
    } catch (Throwable e) {
      throw new IllegalStateException("clock_gettime(" + clockId + ") failed", e);
    }
    if (returnCode != 0) {
      throw new IllegalStateException("clock_gettime(" + clockId + ") returned " + returnCode);
    }
    return timespec[0] * 1_000_000_000L + timespec[1];
  }

  @Override
  public long getEpochMs() {
    return System.currentTimeMillis();
  }
}
