package dev.pulsecache.launcher.heap;

import com.sun.management.HotSpotDiagnosticMXBean;
import dev.pulsecache.transport.GuardedTask;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.regex.Pattern;
import javax.management.JMException;
import javax.management.ObjectName;

/**
 * Applies {@link HeapPrefaulter} and {@link HeapSizer} to a JVM that has committed its maximum
 * heap. See journal/collector-pauses.md.
 */
public final class ProcessHeap {
  private static final Pattern ADDRESS_RANGE = Pattern.compile("\\[0x(\\w+), 0x\\w+\\)");
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final long PREFAULT_DISTANCE_BYTES = 32 << 20;

  /** Includes the survivor regions that a pause copies into. */
  private static final long G1_YOUNG_BYTES = 56 << 20;

  private ProcessHeap() {}

  /** Starts two daemon threads, unless the user has chosen another collector or initial heap. */
  public static void startThreads() throws JMException {
    boolean isG1 = isEnabled("UseG1GC");
    long maxBytes = Runtime.getRuntime().maxMemory();
    if (!(isG1 || isEnabled("UseShenandoahGC")) || Runtime.getRuntime().totalMemory() < maxBytes) {
      return;
    }
    long minBytes = Long.parseLong(getOption("MinHeapSize"));
    long startAddress = getStartAddress();
    startPolling(
        "pulse-prefault",
        isG1
            ? createG1Task(startAddress, minBytes, maxBytes)
            : createShenandoahTask(startAddress, minBytes, maxBytes));
    if (isEnabled("ExplicitGCInvokesConcurrent")) {
      var sizer = new HeapSizer(minBytes, System.nanoTime());
      startPolling(
          "pulse-heap-sizer",
          () -> {
            if (sizer.pollCollection(System.nanoTime(), getUsedBytes())) {
              System.gc();
            }
          });
    }
  }

  /**
   * G1 takes young regions from the end of the heap, and old ones from its start. The used bytes
   * include the young regions, and so whatever the next pause promotes.
   */
  private static Runnable createG1Task(long startAddress, long minBytes, long maxBytes) {
    var heap = new HeapPrefaulter(startAddress, startAddress + maxBytes);
    return () -> {
      heap.prefaultLastBytes(G1_YOUNG_BYTES);
      heap.prefaultFirstBytes(Math.max(minBytes - G1_YOUNG_BYTES, getUsedBytes()));
    };
  }

  /** Shenandoah evacuates into the last 5% of the heap, and allocates downwards from there. */
  private static Runnable createShenandoahTask(long startAddress, long minBytes, long maxBytes) {
    long reserveAddress = startAddress + maxBytes - maxBytes / 20;
    var reserve =
        new HeapPrefaulter(reserveAddress - HeapPrefaulter.PAGE_BYTES, startAddress + maxBytes);
    var remainder = new HeapPrefaulter(startAddress, reserveAddress);
    return () -> {
      remainder.prefaultLastBytes(Math.max(minBytes, getUsedBytes() + PREFAULT_DISTANCE_BYTES));
      reserve.prefaultLastBytes(PREFAULT_DISTANCE_BYTES);
    };
  }

  private static void startPolling(String threadName, Runnable task) {
    var _ = GuardedTask.startPolling(threadName, task, POLL_INTERVAL, () -> false);
  }

  private static long getUsedBytes() {
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }

  private static long getStartAddress() throws JMException {
    var commands = new ObjectName("com.sun.management:type=DiagnosticCommand");
    var heapInfo =
        (String)
            ManagementFactory.getPlatformMBeanServer().invoke(commands, "gcHeapInfo", null, null);
    return Long.parseLong(
        ADDRESS_RANGE.matcher(heapInfo).results().findFirst().orElseThrow().group(1), 16);
  }

  private static boolean isEnabled(String optionName) {
    return Boolean.parseBoolean(getOption(optionName));
  }

  private static String getOption(String name) {
    return ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
        .getVMOption(name)
        .getValue();
  }
}
