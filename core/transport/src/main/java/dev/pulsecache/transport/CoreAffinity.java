package dev.pulsecache.transport;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Pins an event loop's thread to the core that a {@link CoreTable} chooses. The kernel would often
 * wake the loop on the sender's core, which is busy and has cold caches. Event loop only. See
 * journal/core-affinity.md.
 */
final class CoreAffinity {
  /**
   * Off by default, because it gains nothing while each loop has a core to itself. The launcher
   * turns it on where processes outnumber cores; there it halves the median latency under load.
   */
  static final @Nullable String TABLE_FILE = System.getProperty("pulse.coreTable");

  static final long INTERVAL_NS = 250_000_000;

  private static final int ANY_CORE = -1;
  private static final int SMOOTHING_DIVISOR = 4;

  private static final int PROCESS_ID = (int) ProcessHandle.current().pid();
  private static final Set<Integer> LOOP_THREAD_IDS = ConcurrentHashMap.newKeySet();
  private static final AtomicLong CHECKED_THREAD_COUNT = new AtomicLong();

  private final CoreTable table;

  private int threadId;
  private int core = ANY_CORE;
  private long lastUpdateNs;
  private long lastCpuNs;
  private int loadPermille;

  CoreAffinity(Path tableFile) {
    table = new CoreTable(tableFile);
  }

  /** Call it every {@link #INTERVAL_NS}. */
  void updateAffinity() {
    long nowNs = System.nanoTime();
    long cpuNs = SystemClock.INSTANCE.getThreadCpuNs();
    if (threadId == 0) {
      threadId = NativeThreads.getThreadId();
      LOOP_THREAD_IDS.add(threadId);
    } else {
      int samplePermille = (int) (1000 * (cpuNs - lastCpuNs) / (nowNs - lastUpdateNs));
      loadPermille += (samplePermille - loadPermille) / SMOOTHING_DIVISOR;
    }
    lastUpdateNs = nowNs;
    lastCpuNs = cpuNs;

    BitSet allowedCores = NativeThreads.getAffinity(PROCESS_ID);
    int nextCore =
        table.selectCore(allowedCores, loadPermille, (int) TimeUnit.NANOSECONDS.toSeconds(nowNs));
    nextCore = Experiments.getValue(Experiments.NO_PINNING, 0) == 0 ? nextCore : ANY_CORE;
    if (nextCore != core) {
      core = nextCore;
      NativeThreads.setAffinity(threadId, core == ANY_CORE ? allowedCores : createMask(core));
    }
    unpinOtherThreads(allowedCores);
  }

  /** Unpins the loop's thread. Call it when the loop stops, or has moved to another thread. */
  void releaseThread() {
    LOOP_THREAD_IDS.remove(threadId);
    threadId = 0;
    if (core != ANY_CORE) {
      core = ANY_CORE;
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
}
