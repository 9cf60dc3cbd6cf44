package dev.pulsecache.bench.load;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** The time since the start of a run, on this process's monotonic clock. */
public record RunClock(long originNs) {
  public static final long SECOND_NS = 1_000_000_000;

  /** Returns a clock that reads zero after {@code delay}. */
  public static RunClock startAfter(Duration delay) {
    return new RunClock(System.nanoTime() + delay.toNanos());
  }

  public static long toNanoseconds(double timeS) {
    return Math.round(timeS * SECOND_NS);
  }

  public long getTimeNs() {
    return System.nanoTime() - originNs;
  }

  public double getTimeS() {
    return getTimeNs() / 1e9;
  }

  public void sleepUntil(double timeS) throws InterruptedException {
    TimeUnit.NANOSECONDS.sleep(toNanoseconds(timeS) - getTimeNs());
  }
}
