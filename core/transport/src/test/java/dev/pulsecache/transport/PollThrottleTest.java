package dev.pulsecache.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PollThrottleTest {
  private static final long START_NS = 100_000_000;

  private final PollThrottle throttle = new PollThrottle();

  @ParameterizedTest
  @CsvSource({"1000, 100000, 600000", "1000, 1000000, 0", "100, 100000, 0"})
  void delaysOnlyWhenSeveralEventsAreExpected(
      int eventCount, long iterationNs, long expectedDelayNs) {
    throttle.recordEvents(eventCount);
    assertThat(throttle.reservePoll(700_000, START_NS)).isZero();

    assertThat(throttle.reservePoll(700_000, START_NS + iterationNs)).isEqualTo(expectedDelayNs);
  }

  @ParameterizedTest
  @CsvSource({
    "no calls, 1000, 0, 0, 0",
    "mostly hits, 1000, 10, 4000, 0",
    "a few calls to a paused peer, 1000, 5, 5000000, 0",
    "a fast network, 1000, 500, 100, 0",
    "one sequential client, 50, 25, 4000, 0",
    "a call for every fourth event, 1000, 250, 4000, 1000",
    "many responses in one event, 1000, 5000, 4000, 2000",
    "congestion, 1000, 500, 100000, 3000"
  })
  void intervalFollowsTransitTimePerEvent(
      String description, int eventCount, int callCount, long transitUs, long expectedDelayUs) {
    recordWindow(eventCount, callCount, transitUs);

    assertThat(throttle.reservePoll(0, START_NS)).as(description).isEqualTo(1000 * expectedDelayUs);
  }

  @Test
  void delaysEndWithTheCalls() {
    recordWindow(1000, 500, 4000);
    throttle.recordEvents(1000);

    assertThat(throttle.reservePoll(0, 2 * START_NS)).isZero();
    assertThat(throttle.reservePoll(0, 2 * START_NS)).isZero();
  }

  private void recordWindow(int eventCount, int callCount, long transitUs) {
    throttle.recordEvents(eventCount);
    for (int index = 0; index < callCount; index++) {
      throttle.recordTransit(1000 * transitUs);
    }
    assertThat(throttle.reservePoll(0, START_NS)).isZero();
  }
}
