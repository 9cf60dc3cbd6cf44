package dev.pulsecache.launcher.heap;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class HeapSizerTest {
  private static final long MIB = 1 << 20;

  private final HeapSizer sizer = new HeapSizer(500 * MIB, 0);

  @Test
  void collectsIdleProcessAtMinimumHeap() {
    assertCollectionStartsAt(3000, 500);
    assertThat(pollCollection(3001, 20)).isFalse();
    assertCollectionStartsAt(6000, 500);
  }

  @Test
  void doublesHeadroomAtFourTimesTheAllocationRate() {
    assertCollectionStartsAt(50, 500);
    assertThat(pollCollection(51, 400)).isFalse();
    assertCollectionStartsAt(60, 400 + 400);
    assertThat(pollCollection(61, 400)).isFalse();
    assertCollectionStartsAt(80, 400 + 800);
  }

  @Test
  void keepsLimitWhenMemoryIsFreedInSteps() {
    for (int startS = 10_000; startS < 100_000; startS += 10_000) {
      assertCollectionStartsAt(startS, 500);
      for (int step = 0; step < 4; step++) {
        assertThat(pollCollection(startS + step, 540 - 50 * step)).isFalse();
      }
    }
  }

  private void assertCollectionStartsAt(long timeS, long usedMib) {
    assertThat(pollCollection(timeS, usedMib - 1)).isFalse();
    assertThat(pollCollection(timeS, usedMib)).isTrue();
  }

  private boolean pollCollection(long timeS, long usedMib) {
    return sizer.pollCollection(SECONDS.toNanos(timeS), usedMib * MIB);
  }
}
