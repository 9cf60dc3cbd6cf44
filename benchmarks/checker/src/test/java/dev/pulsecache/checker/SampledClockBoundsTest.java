package dev.pulsecache.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.pulsecache.checker.SampledClockBounds.Exchange;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

class SampledClockBoundsTest {
  private static final long MILLISECOND_NS = 1_000_000;

  @Test
  void boundsContainTheReferenceTimeUnderVaryingDriftAndAsymmetricDelays() {
    LongUnaryOperator toReferenceNs =
        localNs ->
            localNs + 3_600_000 * MILLISECOND_NS + (long) (0.0099e9 * Math.sin(localNs / 1e9));
    var random = new SplittableRandom(1);
    List<Exchange> exchanges = new ArrayList<>();
    for (long sentNs = 0; sentNs < 10_000 * MILLISECOND_NS; sentNs += 100 * MILLISECOND_NS) {
      long servedNs =
          sentNs + random.nextLong(MILLISECOND_NS) * (exchanges.size() % 3 == 1 ? 90 : 1);
      exchanges.add(new Exchange(sentNs, toReferenceNs.applyAsLong(servedNs), servedNs + 1000));
    }
    var bounds = new SampledClockBounds(exchanges, 0.01);

    for (long localNs = -100 * MILLISECOND_NS;
        localNs < 10_100 * MILLISECOND_NS;
        localNs += MILLISECOND_NS) {
      long earliestNs = bounds.toEarliestNs(localNs);
      long latestNs = bounds.toLatestNs(localNs);
      assertThat(toReferenceNs.applyAsLong(localNs)).isBetween(earliestNs, latestNs);
      assertThat(latestNs - earliestNs).isLessThan(6 * MILLISECOND_NS);
      assertThat(bounds.toLatestNs(localNs + MILLISECOND_NS)).isGreaterThan(latestNs);
    }
  }

  @Test
  void rejectsClockThatStopped() {
    List<Exchange> exchanges = List.of(new Exchange(0, 5, 10), new Exchange(1000, 5005, 1010));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new SampledClockBounds(exchanges, 0.01))
        .withMessageContaining("0.01");
  }
}
