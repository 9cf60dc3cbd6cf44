package dev.pulsecache.bench.cores;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PollThrottleTest {
  @ParameterizedTest
  @CsvSource({"1000, 100000, 600000", "1000, 1000000, 0", "100, 100000, 0"})
  void delaysOnlyWhenSeveralEventsAreExpected(
      int eventCount, long iterationNs, long expectedDelayNs) {
    long startNs = 100_000_000;
    var throttle = new PollThrottle();
    throttle.recordEvents(eventCount);

    assertThat(throttle.reservePoll(startNs)).isZero();
    assertThat(throttle.reservePoll(startNs + iterationNs)).isEqualTo(expectedDelayNs);
  }
}
