package dev.pulsecache.launcher;

import com.sun.management.GarbageCollectorMXBean;
import com.sun.management.GcInfo;
import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryUsage;
import java.util.Map;
import javax.management.NotificationEmitter;

/**
 * Adapts Shenandoah's soft heap limit after each cycle. By itself, that collector fills the maximum
 * heap before it starts, which for a store replica is a quarter of the host's memory.
 *
 * <p>The limit is the live data plus enough headroom to keep the collector idle for 98% of the
 * time. Allocation may exceed it, so a limit that is too low costs CPU time and never a pause. Only
 * the JVM's notification thread uses an instance.
 */
final class HeapSizer {
  static final long MIN_HEADROOM_BYTES = 192 << 20;

  /** The headroom exceeds this only up to the size of the live data. */
  static final long MAX_HEADROOM_BYTES = 512 << 20;

  private static final double TARGET_COLLECTOR_TIME_SHARE = 0.02;

  /** Shenandoah deducts this share of the maximum heap from the soft limit, for evacuation. */
  private static final double RESERVED_SHARE = 0.05;

  private final long maxHeapBytes;
  private long lastEndMs;
  private long lastLiveBytes;

  HeapSizer(long maxHeapBytes) {
    this.maxHeapBytes = maxHeapBytes;
  }

  /** Starts adapting the limit, unless the user has set it or has chosen another collector. */
  static void install() {
    var jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    long maxHeapBytes = Runtime.getRuntime().maxMemory();
    boolean isLimitSet =
        Long.parseLong(jvm.getVMOption("SoftMaxHeapSize").getValue()) < maxHeapBytes;
    for (var collector : ManagementFactory.getPlatformMXBeans(GarbageCollectorMXBean.class)) {
      if (collector.getName().equals("Shenandoah Cycles") && !isLimitSet) {
        var sizer = new HeapSizer(maxHeapBytes);
        setLimit(jvm, sizer.getLimitBytes(MIN_HEADROOM_BYTES));
        ((NotificationEmitter) collector)
            .addNotificationListener(
                (_, _) -> setLimit(jvm, sizer.recordCycle(collector.getLastGcInfo())), null, null);
      }
    }
  }

  private static void setLimit(HotSpotDiagnosticMXBean jvm, long limitBytes) {
    jvm.setVMOption("SoftMaxHeapSize", Long.toString(limitBytes));
  }

  private long recordCycle(GcInfo cycle) {
    return recordCycle(
        cycle.getStartTime(),
        cycle.getEndTime(),
        getUsedBytes(cycle.getMemoryUsageBeforeGc()),
        getUsedBytes(cycle.getMemoryUsageAfterGc()));
  }

  /** Returns the limit that follows a cycle with these times and heap occupancies. */
  long recordCycle(long startMs, long endMs, long startBytes, long endBytes) {
    double bytesPerMs = (double) (startBytes - lastLiveBytes) / Math.max(1, startMs - lastEndMs);
    long headroomBytes =
        (long) (bytesPerMs * (double) (endMs - startMs) / TARGET_COLLECTOR_TIME_SHARE);
    lastEndMs = endMs;
    lastLiveBytes = endBytes;
    return getLimitBytes(
        Math.clamp(headroomBytes, MIN_HEADROOM_BYTES, Math.max(MAX_HEADROOM_BYTES, endBytes)));
  }

  private long getLimitBytes(long headroomBytes) {
    long reservedBytes = (long) (RESERVED_SHARE * (double) maxHeapBytes);
    return Math.min(maxHeapBytes, lastLiveBytes + headroomBytes + reservedBytes);
  }

  private static long getUsedBytes(Map<String, MemoryUsage> usageByPool) {
    return usageByPool.getOrDefault("Shenandoah", new MemoryUsage(0, 0, 0, 0)).getUsed();
  }
}
