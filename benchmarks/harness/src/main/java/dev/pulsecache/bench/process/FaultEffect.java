package dev.pulsecache.bench.process;

import java.time.Duration;

/** What a fault does to one process's wall clock and to its links and Raft connections. */
public record FaultEffect(
    boolean dropsInbound, boolean dropsOutbound, long delayNs, long jitterNs, long clockOffsetMs) {
  public static final FaultEffect NONE = new FaultEffect(false, false, 0, 0, 0);

  public static FaultEffect ofPartition(boolean isBidirectional) {
    return new FaultEffect(true, isBidirectional, 0, 0, 0);
  }

  public static FaultEffect ofDelay(Duration delay, Duration jitter) {
    return new FaultEffect(false, false, delay.toNanos(), jitter.toNanos(), 0);
  }

  public static FaultEffect ofClockStep(long offsetMs) {
    return new FaultEffect(false, false, 0, 0, offsetMs);
  }

  FaultEffect combineWith(FaultEffect other) {
    return new FaultEffect(
        dropsInbound || other.dropsInbound,
        dropsOutbound || other.dropsOutbound,
        delayNs + other.delayNs,
        jitterNs + other.jitterNs,
        clockOffsetMs + other.clockOffsetMs);
  }
}
