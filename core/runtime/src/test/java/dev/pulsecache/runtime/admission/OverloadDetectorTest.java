package dev.pulsecache.runtime.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OverloadDetectorTest {
  private static final long TICK_NS = 20_000_000;

  @ParameterizedTest
  @CsvSource({"1500, 0, false", "1500, -2, false", "500, 10, false", "1500, 10, true"})
  void detectsOnlyALongQueueThatGrows(long waitMs, int growthPerTick, boolean isExpected) {
    var detector = new OverloadDetector(0);
    for (int tick = 1; tick <= 200; tick++) {
      detector.recordWait(waitMs * 1_000_000, 1000 + tick * growthPerTick, tick * TICK_NS);
    }

    assertThat(detector.isSustained(200 * TICK_NS)).isEqualTo(isExpected);
  }
}
