package dev.pulsecache.bench.cores;

import dev.pulsecache.config.Address;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ProcessConfig;
import dev.pulsecache.transport.EpollLoop;
import dev.pulsecache.transport.IoLoop;
import dev.pulsecache.transport.LoopObserver;
import dev.pulsecache.transport.SystemClock;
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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Schedules an event loop's thread as a {@link CoreTable} assigns it. Event loop only. See
 * journal/core-sharing.md.
 */
public final class CoreSharing implements LoopObserver {
  private static final Logger logger = LoggerFactory.getLogger(CoreSharing.class);

  /** Overrides the table's file. Empty turns sharing off. */
  private static final String TABLE_PROPERTY = "pulse.coreTable";

  private static final long INTERVAL_NS = 250_000_000;
  private static final long POLL_INTERVAL_NS = 700_000;
  private static final int SMOOTHING_DIVISOR = 4;

  /** The process's first thread keeps the affinity that the operator gave the process. */
  private static final int PROCESS_ID = (int) ProcessHandle.current().pid();

  private static final Set<Integer> LOOP_THREAD_IDS = ConcurrentHashMap.newKeySet();
  private static final AtomicLong CHECKED_THREAD_COUNT = new AtomicLong();

  private final CoreTable table;

  private CoreTable.Assignment assignment = CoreTable.Assignment.NONE;
  private int threadId;
  private long lastUpdateNs;
  private long lastCpuNs;
  private int loadPermille;

  CoreSharing(CoreTable table) {
    this.table = table;
  }

  /** Applies to this process's loops if its cluster has more loopback processes than cores. */
  public static void enableIfCrowded(ClusterConfig config, ProcessConfig process, int coreCount) {
    Address address = process.linkAddress();
    long processCount =
        config.getProcesses().stream()
            .filter(other -> other.linkAddress().host().equals(address.host()))
            .count();
    String tableFile =
        System.getProperty(
            TABLE_PROPERTY,
            address.isLoopback() && processCount > coreCount
                ? "/dev/shm/pulse-cores-" + System.getProperty("user.name")
                : "");
    if (!tableFile.isEmpty()) {
      EpollLoop.setObserverFactory(loop -> startSharing(loop, Path.of(tableFile)));
    }
  }

  private static LoopObserver startSharing(IoLoop loop, Path tableFile) {
    try {
      var sharing = new CoreSharing(new CoreTable(tableFile));
      loop.scheduleWithFixedDelay(sharing::updateAssignment, INTERVAL_NS);
      return sharing;
    } catch (IOException e) {
      logger.warn("Cores are not shared, because {} cannot be mapped", tableFile, e);
      return NONE;
    }
  }

  @Override
  public long getMinPollIntervalNs() {
    return assignment.isBatched() ? POLL_INTERVAL_NS : 0;
  }

  /** Call it every {@link #INTERVAL_NS}. */
  void updateAssignment() {
    long nowNs = System.nanoTime();
    long cpuNs = SystemClock.INSTANCE.getThreadCpuNs();
    if (threadId == 0) {
      threadId = ThreadAffinity.getThreadId();
      LOOP_THREAD_IDS.add(threadId);
      applyAssignment(threadId, assignment);
    } else {
      int samplePermille = (int) (1000 * (cpuNs - lastCpuNs) / (nowNs - lastUpdateNs));
      loadPermille += (samplePermille - loadPermille) / SMOOTHING_DIVISOR;
    }
    lastUpdateNs = nowNs;
    lastCpuNs = cpuNs;

    CoreTable.Assignment previous = assignment;
    assignment =
        table.publishLoad(
            ThreadAffinity.getAffinity(PROCESS_ID),
            loadPermille,
            (int) TimeUnit.NANOSECONDS.toSeconds(nowNs));
    if (!assignment.equals(previous)) {
      applyAssignment(threadId, assignment);
    }
    if (previous.isPinned()) {
      resetNewThreads();
    }
  }

  /** Unpins the loop's previous thread. */
  @Override
  public void handleThreadChange() {
    if (assignment.isPinned()) {
      assignment = CoreTable.Assignment.NONE;
      CHECKED_THREAD_COUNT.set(0);
    }
    LOOP_THREAD_IDS.remove(threadId);
    threadId = 0;
    resetNewThreads();
  }

  /** A thread inherits the affinity and the policy of the loop that starts it. */
  private static void resetNewThreads() {
    long startedCount = ManagementFactory.getThreadMXBean().getTotalStartedThreadCount();
    if (CHECKED_THREAD_COUNT.getAndSet(startedCount) == startedCount) {
      return;
    }
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path thread : threads) {
        int id = Integer.parseInt(thread.getFileName().toString());
        if (!LOOP_THREAD_IDS.contains(id) && ThreadAffinity.getAffinity(id).cardinality() == 1) {
          applyAssignment(id, CoreTable.Assignment.NONE);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void applyAssignment(int threadId, CoreTable.Assignment assignment) {
    BitSet cores = ThreadAffinity.getAffinity(PROCESS_ID);
    if (assignment.isPinned()) {
      cores.clear();
      cores.set(assignment.core());
    }
    ThreadAffinity.setAffinity(threadId, cores);
    ThreadAffinity.setBatchPolicy(threadId, assignment.isBatched());
  }
}
