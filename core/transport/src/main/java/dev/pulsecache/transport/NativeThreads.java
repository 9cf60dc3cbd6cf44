package dev.pulsecache.transport;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** The Linux scheduler's view of a thread. For a virtual thread, that is its carrier. */
public final class NativeThreads {
  private static final int PRIO_PROCESS = 0;
  private static final int RUSAGE_THREAD = 1;
  private static final int RUSAGE_WORD_COUNT = 18;
  private static final int RU_NVCSW_INDEX = 16;

  private static final MethodHandle GETRUSAGE = findFunction("getrusage", JAVA_INT, ADDRESS);
  private static final MethodHandle SETPRIORITY =
      findFunction("setpriority", JAVA_INT, JAVA_INT, JAVA_INT);

  private NativeThreads() {}

  /** Sets the nice value of one thread. Has no effect if the kernel refuses. */
  public static void setNiceValue(int threadId, int niceValue) {
    try {
      var _ = (int) SETPRIORITY.invokeExact(PRIO_PROCESS, threadId, niceValue);
    } catch (Throwable e) {
      throw new IllegalStateException("setpriority(" + threadId + ") failed", e);
    }
  }

  /** Returns how often the calling thread has blocked. Waiting for a core does not count. */
  public static long getVoluntarySwitchCount() {
    try (var arena = Arena.ofConfined()) {
      MemorySegment usage = arena.allocate(JAVA_LONG, RUSAGE_WORD_COUNT);
      var _ = (int) GETRUSAGE.invokeExact(RUSAGE_THREAD, usage);
      return usage.getAtIndex(JAVA_LONG, RU_NVCSW_INDEX);
    } catch (Throwable e) {
      throw new IllegalStateException("getrusage failed", e);
    }
  }

  /** Returns a function of the C library that returns an {@code int}. */
  public static MethodHandle findFunction(String name, MemoryLayout... parameters) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, parameters));
  }
}
