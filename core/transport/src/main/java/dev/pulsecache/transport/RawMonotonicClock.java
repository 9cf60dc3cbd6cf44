package dev.pulsecache.transport;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntToLongFunction;

/**
 * The hardware's time plus the time spent suspended. No Linux clock is both: a time daemon slews
 * {@code CLOCK_BOOTTIME}, chrony by up to 8.3%, and {@code CLOCK_MONOTONIC_RAW} stops during a
 * suspension. Either would extend a lease. Thread-safe.
 *
 * <p>The suspended time is {@code CLOCK_BOOTTIME - CLOCK_MONOTONIC}, in which slewing cancels out.
 * It is measured again whenever the cheap {@code CLOCK_REALTIME_COARSE} has changed, which it does
 * in every kernel tick and on every resume.
 */
final class RawMonotonicClock {
  static final int CLOCK_MONOTONIC = 1;
  static final int CLOCK_MONOTONIC_RAW = 4;
  static final int CLOCK_REALTIME_COARSE = 5;
  static final int CLOCK_BOOTTIME = 7;

  private static final long MAX_MEASUREMENT_NS = 1_000_000;

  private final IntToLongFunction readClockNs;

  /** The greatest lower bound so far, so that the clock never goes back. */
  private final AtomicLong suspendedNs = new AtomicLong(Long.MIN_VALUE);

  private volatile long measuredAtCoarseNs = Long.MIN_VALUE;

  /** Creates a clock on a function from a Linux clock id to that clock's time. */
  RawMonotonicClock(IntToLongFunction readClockNs) {
    this.readClockNs = readClockNs;
  }

  long getTimeNs() {
    long rawNs = readClockNs.applyAsLong(CLOCK_MONOTONIC_RAW);
    long coarseNs = readClockNs.applyAsLong(CLOCK_REALTIME_COARSE);
    if (coarseNs != measuredAtCoarseNs) {
      suspendedNs.accumulateAndGet(measureSuspendedNs(), Math::max);
      measuredAtCoarseNs = coarseNs;
    }
    return rawNs + suspendedNs.get();
  }

  /** Repeats a measurement that was preempted, because it would be too low by that time. */
  private long measureSuspendedNs() {
    while (true) {
      long startNs = readClockNs.applyAsLong(CLOCK_MONOTONIC);
      long bootNs = readClockNs.applyAsLong(CLOCK_BOOTTIME);
      long endNs = readClockNs.applyAsLong(CLOCK_MONOTONIC);
      if (endNs - startNs <= MAX_MEASUREMENT_NS) {
        return bootNs - endNs;
      }
    }
  }
}
