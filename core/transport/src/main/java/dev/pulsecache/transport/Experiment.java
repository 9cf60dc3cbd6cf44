package dev.pulsecache.transport;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** Variants that alternate every 10 s of the wall clock, in all processes of a cluster. */
public final class Experiment {
  /** {@code minEventPercent} is the expected events per poll from which polls are paced. */
  public record Variant(
      int pollUs, int isAligned, int entryUs, int isBatch, int batchesWrites, int minEventPercent) {}

  private static final List<Variant> VARIANTS =
      Arrays.stream(System.getProperty("pulse.variants", "0:0:0:0:1:100").split("/", -1))
          .map(text -> Arrays.stream(text.split(":", -1)).mapToInt(Integer::parseInt).toArray())
          .map(v -> new Variant(v[0], v[1], v[2], v[3], v[4], v[5]))
          .toList();

  @SuppressWarnings("restricted")
  private static final MethodHandle SET_SCHEDULER =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("sched_setscheduler"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS));

  public static volatile Variant current = VARIANTS.getFirst();

  private long windowStartNs;
  private long lastPollNs;
  private long meanEventGapNs = Long.MAX_VALUE / 1000;
  private int isBatch;
  long eventCount;

  void awaitNextPoll() {
    long nowNs = System.nanoTime();
    if (nowNs - windowStartNs >= 100_000_000) {
      meanEventGapNs = Math.min(1_000_000_000, (nowNs - windowStartNs) / Math.max(1, eventCount));
      windowStartNs = nowNs;
      eventCount = 0;
      current = VARIANTS.get((int) (System.currentTimeMillis() / 10_000 % VARIANTS.size()));
      if (current.isBatch != isBatch) {
        isBatch = current.isBatch;
        try (var arena = Arena.ofConfined()) {
          var _ = (int) SET_SCHEDULER.invokeExact(0, 3 * isBatch, arena.allocate(JAVA_INT));
        } catch (Throwable e) {
          throw new IllegalStateException(e);
        }
      }
    }
    Variant variant = current;
    long intervalNs = 1000L * variant.pollUs;
    if (meanEventGapNs * variant.minEventPercent < intervalNs * 100) {
      long nextNs =
          variant.isAligned == 1
              ? (lastPollNs / intervalNs + 1) * intervalNs
              : lastPollNs + intervalNs;
      if (nextNs - nowNs > 60_000) {
        LockSupport.parkNanos(nextNs - nowNs);
      }
    }
  }

  void recordPoll(int count) {
    eventCount += count;
    if (count > 0) {
      lastPollNs = System.nanoTime();
    }
  }
}
