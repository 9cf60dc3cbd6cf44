package dev.pulsecache.bench.process;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a fault does to one process's wall clock and to its links and Raft connections.
 *
 * @param isolatedZones the zones that have no connection to any other zone
 */
public record FaultEffect(
    boolean dropsInbound,
    boolean dropsOutbound,
    long delayNs,
    long jitterNs,
    long clockOffsetMs,
    List<String> isolatedZones) {
  public static final FaultEffect NONE = new FaultEffect(false, false, 0, 0, 0, List.of());

  public static FaultEffect ofPartition(boolean isBidirectional) {
    return new FaultEffect(true, isBidirectional, 0, 0, 0, List.of());
  }

  public static FaultEffect ofZonePartition(String zone) {
    return new FaultEffect(false, false, 0, 0, 0, List.of(zone));
  }

  public static FaultEffect ofDelay(Duration delay, Duration jitter) {
    return new FaultEffect(false, false, delay.toNanos(), jitter.toNanos(), 0, List.of());
  }

  public static FaultEffect ofClockStep(long offsetMs) {
    return new FaultEffect(false, false, 0, 0, offsetMs, List.of());
  }

  FaultEffect combineWith(FaultEffect other) {
    return new FaultEffect(
        dropsInbound || other.dropsInbound,
        dropsOutbound || other.dropsOutbound,
        delayNs + other.delayNs,
        jitterNs + other.jitterNs,
        clockOffsetMs + other.clockOffsetMs,
        Stream.concat(isolatedZones.stream(), other.isolatedZones.stream()).toList());
  }
}
