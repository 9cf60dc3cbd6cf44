package dev.pulsecache.runtime.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OverloadDetectorTest {
  private static final long TICK_NS = 20_000_000;

  @ParameterizedTest
  @CsvSource({
    "1500, 0, true, false",
    "1500, -2, true, false",
    "80, 5, true, false",
    "80, 10, true, true",
    "1500, 10, true, true",
    "1500, 10, false, false"
  })
  void detectsOnlyALongQueueThatGrowsDuringCongestion(
      long waitMs, int growthPerTick, boolean isCongested, boolean isExpected) {
    var detector = new OverloadDetector();
    for (int tick = 1; tick <= 200; tick++) {
      detector.recordQueue(
          waitMs * 1_000_000, 1000 + tick * growthPerTick, 1, isCongested, tick * TICK_NS);
    }

    assertThat(detector.isShedding()).isEqualTo(isExpected);
  }
}
