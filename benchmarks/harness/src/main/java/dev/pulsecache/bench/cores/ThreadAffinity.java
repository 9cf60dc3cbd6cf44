package dev.pulsecache.bench.cores;

import static dev.pulsecache.transport.NativeThreads.findFunction;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.BitSet;

/** The cores and the scheduling policy of a Linux thread. */
final class ThreadAffinity {
  /** Enough for the kernel's limit of 8,192 cores. */
  private static final long MASK_WORD_COUNT = 128;

  private static final int SCHED_OTHER = 0;
  private static final int SCHED_BATCH = 3;
  private static final MethodHandle GETTID = findFunction("gettid");
  private static final MethodHandle GET_AFFINITY =
      findFunction("sched_getaffinity", JAVA_INT, JAVA_LONG, ADDRESS);
  private static final MethodHandle SET_AFFINITY =
      findFunction("sched_setaffinity", JAVA_INT, JAVA_LONG, ADDRESS);
  private static final MethodHandle SET_SCHEDULER =
      findFunction("sched_setscheduler", JAVA_INT, JAVA_INT, ADDRESS);

  private ThreadAffinity() {}

  static int getThreadId() {
    try {
      return (int) GETTID.invokeExact();
    } catch (Throwable e) {
      throw new IllegalStateException("gettid failed", e);
    }
  }

  /** Returns the cores that the thread may use, or none if it has exited. */
  static BitSet getAffinity(int threadId) {
    try (var arena = Arena.ofConfined()) {
      MemorySegment mask = arena.allocate(JAVA_LONG, MASK_WORD_COUNT);
      var _ = (int) GET_AFFINITY.invokeExact(threadId, mask.byteSize(), mask);
      return BitSet.valueOf(mask.toArray(JAVA_LONG));
    } catch (Throwable e) {
      throw new IllegalStateException("sched_getaffinity(" + threadId + ") failed", e);
    }
  }

  /** Restricts the thread to {@code cores}. Has no effect if the kernel refuses. */
  static void setAffinity(int threadId, BitSet cores) {
    try (var arena = Arena.ofConfined()) {
      MemorySegment mask = arena.allocateFrom(JAVA_LONG, cores.toLongArray());
      var _ = (int) SET_AFFINITY.invokeExact(threadId, mask.byteSize(), mask);
    } catch (Throwable e) {
      throw new IllegalStateException("sched_setaffinity(" + threadId + ") failed", e);
    }
  }

  /** A batch thread preempts no other when it wakes up. Has no effect if the kernel refuses. */
  static void setBatchPolicy(int threadId, boolean isBatch) {
    try (var arena = Arena.ofConfined()) {
      int policy = isBatch ? SCHED_BATCH : SCHED_OTHER;
      var _ = (int) SET_SCHEDULER.invokeExact(threadId, policy, arena.allocate(JAVA_INT));
    } catch (Throwable e) {
      throw new IllegalStateException("sched_setscheduler(" + threadId + ") failed", e);
    }
  }
}
