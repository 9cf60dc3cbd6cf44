package dev.pulsecache.config;

import dev.pulsecache.protocol.MemoryLimits;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Relates a process's heap to the budgets of its cache. A container's limit determines the heap,
 * and the heap the budgets. Without a limit, the budgets determine the heap. {@link HeapShare} has
 * the other limits. See journal/memory-plan.md.
 */
public final class MemoryPlan {
  /** The system property in which the launcher passes {@link #computeCacheBytes} to a process. */
  public static final String CACHE_BYTES_PROPERTY = "pulse.cacheBytes";

  private static final Logger logger = LoggerFactory.getLogger(MemoryPlan.class);

  private static final long DEFAULT_CACHE_BYTES = 96 << 20;

  /** Heap for everything outside the budgets: requests in flight, stacks and application data. */
  private static final long BASE_HEAP_BYTES = 256 << 20;

  /** Classes, compiled code and native threads, whose size does not depend on that of the heap. */
  private static final long BASE_NATIVE_BYTES = 96 << 20;

  /** The remainder is for direct buffers, the collector's tables and the kernel's sockets. */
  private static final double HEAP_SHARE_OF_CONTAINER = 0.7;

  private static final long MIN_HEAP_BYTES = 64 << 20;

  /** A larger heap has no compressed references, which the budgets' record sizes assume. */
  private static final long MAX_HEAP_BYTES = 30L << 30;

  private MemoryPlan() {}

  /** Returns the maximum heap of a service instance that has no container limit. */
  public static long computeHeapBytes(MemoryLimits budgets) {
    return BASE_HEAP_BYTES + (budgets.resultBytes() + budgets.dependencyBytes()) * 3 / 2;
  }

  /** Returns the maximum heap of a process that is alone in a container of {@code limitBytes}. */
  public static long computeContainerHeapBytes(long limitBytes) {
    return Math.clamp(
        Math.round((double) limitBytes * HEAP_SHARE_OF_CONTAINER) - BASE_NATIVE_BYTES,
        MIN_HEAP_BYTES,
        MAX_HEAP_BYTES);
  }

  /** Returns the sum of the budgets that fits in a heap of {@code heapBytes}. */
  public static long computeCacheBytes(long heapBytes) {
    return Math.max(heapBytes / 4, (heapBytes - BASE_HEAP_BYTES) / 2);
  }

  /**
   * Returns the budgets of a cluster file, in which either may be unset. With a {@code
   * maxCacheBytes}, the defaults fill it, and larger budgets shrink in proportion.
   */
  static MemoryLimits resolveBudgets(
      @Nullable Long resultBytes, @Nullable Long dependencyBytes, @Nullable Long maxCacheBytes) {
    long defaultCacheBytes = maxCacheBytes == null ? DEFAULT_CACHE_BYTES : maxCacheBytes;
    var budgets =
        new MemoryLimits(
            resultBytes == null ? defaultCacheBytes / 3 * 2 : resultBytes,
            dependencyBytes == null ? defaultCacheBytes / 3 : dependencyBytes);
    long totalBytes = budgets.resultBytes() + budgets.dependencyBytes();
    if (maxCacheBytes == null || totalBytes <= maxCacheBytes) {
      return budgets;
    }
    logger.warn(
        "memory.results and memory.dependencies total {} bytes, but the container's memory limit allows {}; both are lowered in proportion",
        totalBytes,
        maxCacheBytes);
    double factor = (double) maxCacheBytes / (double) totalBytes;
    return new MemoryLimits(
        (long) ((double) budgets.resultBytes() * factor),
        (long) ((double) budgets.dependencyBytes() * factor));
  }
}
