package dev.pulsecache.launcher.local;

import java.util.ArrayList;
import java.util.List;

/** Selects and tunes the garbage collector. journal/collector-pauses.md has the measurements. */
final class CollectorOptions {
  private static final int MAX_THREAD_COUNT = 4;
  private static final String SHENANDOAH = "-XX:+UseShenandoahGC";
  private static final String G1 = "-XX:+UseG1GC";

  /**
   * The maximum heap is committed, though not resident, and never resized, so that {@code
   * ProcessHeap} can prefault it and decide when to collect.
   */
  private static final List<String> HEAP_OPTIONS =
      List.of(
          "-XX:+UnlockExperimentalVMOptions",
          "-XX:InitialRAMPercentage=100",
          "-XX:MaxHeapFreeRatio=100",
          "-XX:+UseCompressedOops",
          "-XX:+ExplicitGCInvokesConcurrent");

  /**
   * An object that survives a young collection is usually cached, so it is copied only once. A
   * young generation that shrinks under overload would promote every request in flight.
   *
   * <p>Most dirty cards point to a new result, so the pause scans them even after concurrent
   * refinement has. That starts only when the cards would take the whole pause goal.
   */
  private static final List<String> G1_OPTIONS =
      List.of(
          G1,
          "-XX:MaxGCPauseMillis=10",
          "-XX:G1RSetUpdatingPauseTimePercent=100",
          "-XX:G1NewSizePercent=15",
          "-XX:MaxNewSize=48m",
          "-XX:MaxTenuringThreshold=0");

  /**
   * Shenandoah pauses for about 1 ms instead of 10 to 30. It is not the default, because its
   * barriers take a third more compiler time, and it keeps more memory resident. Choose it for
   * hosts with spare cores and memory. Without these options, its control thread's polling costs 4%
   * of a core, and pacing stalls an allocating thread for up to 10 ms at a time.
   */
  private static final List<String> SHENANDOAH_OPTIONS =
      List.of(
          SHENANDOAH,
          "-XX:ShenandoahControlIntervalMin=100",
          "-XX:ShenandoahControlIntervalMax=100",
          "-XX:-ShenandoahPacing",
          "-XX:ShenandoahLearningSteps=0",
          "-XX:ShenandoahMaxRegionSize=2m");

  private CollectorOptions() {}

  /** Returns the options that precede {@code userOptions}, which may name another collector. */
  static List<String> listOptions(
      List<String> userOptions, long minHeapBytes, int coreCount, long processCount) {
    String collector =
        userOptions.stream()
            .filter(option -> option.matches("-XX:\\+Use\\w+GC"))
            .findFirst()
            .orElse(G1);
    List<String> options = new ArrayList<>();
    options.add("-XX:ParallelGCThreads=" + Math.min(coreCount, MAX_THREAD_COUNT));
    options.add(
        "-XX:ConcGCThreads=" + Math.clamp(coreCount / processCount / 2, 1, MAX_THREAD_COUNT));
    if (!collector.equals(G1) && !collector.equals(SHENANDOAH)) {
      options.add("-Xms" + (minHeapBytes >> 20) + "m");
      return options;
    }
    options.add("-XX:MinHeapSize=" + (minHeapBytes >> 20) + "m");
    options.addAll(HEAP_OPTIONS);
    options.addAll(collector.equals(G1) ? G1_OPTIONS : SHENANDOAH_OPTIONS);
    // bin/pulse creates the cache, which ZGC cannot load.
    String aotCache = System.getProperty("pulse.aotCache", "");
    if (!aotCache.isEmpty()) {
      options.add("-XX:AOTCache=" + aotCache);
    }
    return options;
  }
}
