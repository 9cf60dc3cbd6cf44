package dev.pulsecache.runtime.admission;

import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;

/** Detects that this JVM's just-in-time compilers are busy. Not thread-safe. */
public final class CompilerMonitor {
  private static final long INTERVAL_NS = 500_000_000;

  /** A compilation counts only when it ends, which takes seconds at a low priority. */
  private static final long HOLD_NS = 5_000_000_000L;

  private final CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
  private long intervalStartNs = System.nanoTime();
  private long lastCompilationMs;
  private long busyEndNs = intervalStartNs + HOLD_NS;

  /** Returns whether they recently worked for over half of the time. Call it regularly. */
  public boolean checkBusy() {
    long nowNs = System.nanoTime();
    // The bean is null under -Xint.
    if (compiler != null && nowNs - intervalStartNs >= INTERVAL_NS) {
      long compilationMs = compiler.getTotalCompilationTime();
      if (2 * TimeUnit.MILLISECONDS.toNanos(compilationMs - lastCompilationMs)
          > nowNs - intervalStartNs) {
        busyEndNs = nowNs + HOLD_NS;
      }
      lastCompilationMs = compilationMs;
      intervalStartNs = nowNs;
    }
    return nowNs - busyEndNs < 0;
  }
}
