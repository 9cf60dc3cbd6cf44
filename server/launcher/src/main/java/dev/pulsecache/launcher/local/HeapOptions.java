package dev.pulsecache.launcher.local;

import dev.pulsecache.config.InstanceConfig;
import dev.pulsecache.config.MemoryPlan;
import dev.pulsecache.config.ProcessConfig;
import dev.pulsecache.protocol.MemoryLimits;
import java.util.List;

/**
 * Applies the {@link MemoryPlan} to a new JVM.
 *
 * @param initialBytes the heap that becomes resident at start-up
 * @param limitOptions the JVM options that set the maximum heap and the budgets
 */
record HeapOptions(long initialBytes, List<String> limitOptions) {
  private static final long MIN_INITIAL_BYTES = 32 << 20;
  private static final long MAX_INITIAL_BYTES = 256 << 20;

  /** {@code processCount} is the number of the cluster's processes on this host. */
  static HeapOptions select(
      MemoryLimits budgets,
      ProcessConfig process,
      List<String> userOptions,
      MachineMemory machine,
      long processCount) {
    if (userOptions.stream().anyMatch(option -> option.matches("-Xmx.*|-XX:Max(HeapSize|RAM).*"))) {
      return new HeapOptions(MIN_INITIAL_BYTES, List.of());
    }
    // The processes of a host take at most a quarter of its memory at start-up.
    long initialBytes =
        Math.clamp(
            Math.min(
                budgets.resultBytes() + budgets.dependencyBytes(),
                machine.usableBytes() / 4 / processCount),
            MIN_INITIAL_BYTES,
            MAX_INITIAL_BYTES);
    if (machine.hasContainerLimit() && processCount == 1) {
      long heapBytes = MemoryPlan.computeContainerHeapBytes(machine.usableBytes());
      return new HeapOptions(
          initialBytes,
          List.of(
              formatMaxHeap(heapBytes),
              "-D"
                  + MemoryPlan.CACHE_BYTES_PROPERTY
                  + "="
                  + MemoryPlan.computeCacheBytes(heapBytes)));
    }
    // A replica keeps the JVM's default limit, because no budget bounds the data that it stores.
    return new HeapOptions(
        initialBytes,
        process instanceof InstanceConfig
            ? List.of(formatMaxHeap(MemoryPlan.computeHeapBytes(budgets)))
            : List.of());
  }

  private static String formatMaxHeap(long heapBytes) {
    return "-Xmx" + (heapBytes >> 20) + "m";
  }
}
