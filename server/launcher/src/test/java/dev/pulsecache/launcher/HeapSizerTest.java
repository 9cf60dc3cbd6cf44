package dev.pulsecache.launcher;

import static dev.pulsecache.launcher.HeapSizer.MAX_HEADROOM_BYTES;
import static dev.pulsecache.launcher.HeapSizer.MIN_HEADROOM_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class HeapSizerTest {
  private static final long MIB = 1 << 20;
  private static final long MAX_HEAP_BYTES = 20_000 * MIB;
  private static final long RESERVED_BYTES = MAX_HEAP_BYTES / 20;

  private final HeapSizer sizer = new HeapSizer(MAX_HEAP_BYTES);

  @Test
  void givesIdleProcessMinimumHeadroom() {
    assertThat(sizer.recordCycle(100_000, 100_100, 100 * MIB, 20 * MIB))
        .isEqualTo(RESERVED_BYTES + 20 * MIB + MIN_HEADROOM_BYTES);
  }

  @Test
  void spacesCyclesAtFiftyTimesTheirDuration() {
    var _ = sizer.recordCycle(900, 1000, 100 * MIB, 20 * MIB);

    // 80 MiB/s for 50 times 100 ms.
    assertThat(sizer.recordCycle(2000, 2100, 100 * MIB, 30 * MIB))
        .isBetween(RESERVED_BYTES + 429 * MIB, RESERVED_BYTES + 431 * MIB);
  }

  @Test
  void boundsHeadroomUnlessLiveDataIsLarger() {
    assertThat(sizer.recordCycle(1000, 9000, 900 * MIB, 100 * MIB))
        .isEqualTo(RESERVED_BYTES + 100 * MIB + MAX_HEADROOM_BYTES);
    assertThat(sizer.recordCycle(10_000, 19_000, 5000 * MIB, 4000 * MIB))
        .isEqualTo(RESERVED_BYTES + 8000 * MIB);
    assertThat(sizer.recordCycle(20_000, 29_000, 16_000 * MIB, 15_000 * MIB))
        .isEqualTo(MAX_HEAP_BYTES);
  }
}
