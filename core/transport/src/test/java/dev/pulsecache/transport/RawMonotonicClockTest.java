package dev.pulsecache.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RawMonotonicClockTest {
  private static final long SECOND_NS = 1_000_000_000;

  private final RawMonotonicClock clock = new RawMonotonicClock(this::readClockNs);
  private long rawNs;
  private long slewedNs;
  private long suspendedNs;
  private long preemptionNs;

  @Test
  void ignoresSlewing() {
    long startNs = clock.getTimeNs();
    rawNs += 12 * SECOND_NS;
    slewedNs += 11 * SECOND_NS;
    assertThat(clock.getTimeNs() - startNs).isEqualTo(12 * SECOND_NS);
  }

  @Test
  void countsSuspendedTimeAtOnce() {
    long startNs = clock.getTimeNs();
    suspendedNs += 60 * SECOND_NS;
    assertThat(clock.getTimeNs() - startNs).isEqualTo(60 * SECOND_NS);
  }

  @Test
  void countsAllSuspendedTimeWhenItsMeasurementIsPreempted() {
    long startNs = clock.getTimeNs();
    suspendedNs += 60 * SECOND_NS;
    preemptionNs = SECOND_NS;
    assertThat(clock.getTimeNs() - startNs).isEqualTo(60 * SECOND_NS);
  }

  private long readClockNs(int clockId) {
    return switch (clockId) {
      case RawMonotonicClock.CLOCK_MONOTONIC_RAW -> rawNs;
      case RawMonotonicClock.CLOCK_MONOTONIC -> slewedNs;
      case RawMonotonicClock.CLOCK_REALTIME_COARSE -> slewedNs + suspendedNs;
      case RawMonotonicClock.CLOCK_BOOTTIME -> {
        long bootNs = slewedNs + suspendedNs;
        rawNs += preemptionNs;
        slewedNs += preemptionNs;
        preemptionNs = 0;
        yield bootNs;
      }
      default -> throw new IllegalArgumentException("clockId " + clockId);
    };
  }
}
