package dev.pulsecache.transport;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Pins an event loop's thread to the core that a {@link CoreSelector} chooses. The kernel would
 * often wake the loop on the sender's core, which is busy and has cold caches. Event loop only. See
 * journal/core-affinity.md.
 */
final class CoreAffinity {
  /**
   * Off by default, because it gains nothing while each loop has a core to itself. The launcher
   * turns it on where processes outnumber cores; there it halves the median latency under load.
   */
  static final boolean IS_ENABLED = Boolean.getBoolean("pulse.pinEventLoops");

  static final long INTERVAL_NS = 500_000_000;

  /** The unit of /proc/stat. */
  private static final long TICK_NS = 10_000_000;

  private static final int PROCESS_ID = (int) ProcessHandle.current().pid();
  private static final Set<Integer> LOOP_THREAD_IDS = ConcurrentHashMap.newKeySet();
  private static final AtomicLong CHECKED_THREAD_COUNT = new AtomicLong();

  private final CoreSelector selector = new CoreSelector(new SplittableRandom());

  private int threadId;
  private int core = CoreSelector.ANY_CORE;
  private long lastUpdateNs;
  private long lastCpuNs;
  private long[] lastIdleTicks = new long[0];

  /** Call it every {@link #INTERVAL_NS}. */
  void updateAffinity() {
    BitSet allowedCores = NativeThreads.getAffinity(PROCESS_ID);
    long[] idleTicks = readIdleTicks(allowedCores.length());
    long nowNs = System.nanoTime();
    long cpuNs = SystemClock.INSTANCE.getThreadCpuNs();
    if (threadId == 0) {
      threadId = NativeThreads.getThreadId();
      LOOP_THREAD_IDS.add(threadId);
    } else if (idleTicks.length == lastIdleTicks.length) {
      double elapsedNs = (double) (nowNs - lastUpdateNs);
      var idleShares = new double[idleTicks.length];
      for (int index = 0; index < idleTicks.length; index++) {
        idleShares[index] =
            (double) ((idleTicks[index] - lastIdleTicks[index]) * TICK_NS) / elapsedNs;
      }
      int previousCore = core;
      core =
          selector.selectCore(
              core, (double) (cpuNs - lastCpuNs) / elapsedNs, allowedCores, idleShares);
      core = Experiments.getValue(Experiments.NO_PINNING, 0) == 0 ? core : CoreSelector.ANY_CORE;
      if (core != previousCore) {
        NativeThreads.setAffinity(
            threadId, core == CoreSelector.ANY_CORE ? allowedCores : createMask(core));
      }
      if (previousCore != CoreSelector.ANY_CORE) {
        unpinOtherThreads(allowedCores);
      }
    }
    lastUpdateNs = nowNs;
    lastCpuNs = cpuNs;
    lastIdleTicks = idleTicks;
  }

  /** Unpins the loop's thread. Call it when the loop stops, or has moved to another thread. */
  void releaseThread() {
    LOOP_THREAD_IDS.remove(threadId);
    threadId = 0;
    if (core != CoreSelector.ANY_CORE) {
      core = CoreSelector.ANY_CORE;
      unpinOtherThreads(NativeThreads.getAffinity(PROCESS_ID));
    }
  }

  private static BitSet createMask(int core) {
    var mask = new BitSet();
    mask.set(core);
    return mask;
  }

  /** A thread inherits the affinity of the loop that starts it. */
  private static void unpinOtherThreads(BitSet allowedCores) {
    long startedCount = ManagementFactory.getThreadMXBean().getTotalStartedThreadCount();
    if (CHECKED_THREAD_COUNT.getAndSet(startedCount) == startedCount) {
      return;
    }
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path thread : threads) {
        int id = Integer.parseInt(thread.getFileName().toString());
        if (!LOOP_THREAD_IDS.contains(id) && NativeThreads.getAffinity(id).cardinality() == 1) {
          NativeThreads.setAffinity(id, allowedCores);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static long[] readIdleTicks(int coreCount) {
    var idleTicks = new long[coreCount];
    try (var reader = Files.newBufferedReader(Path.of("/proc/stat"))) {
      var _ = reader.readLine(); // The sum of all cores.
      for (String line = reader.readLine(); line.startsWith("cpu"); line = reader.readLine()) {
        String[] fields = line.split(" ", 7); // cpuN user nice system idle iowait ...
        int index = Integer.parseInt(fields[0].substring("cpu".length()));
        if (index < coreCount) {
          idleTicks[index] = Long.parseLong(fields[4]) + Long.parseLong(fields[5]);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return idleTicks;
  }
}
