package dev.pulsecache.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DistributionTest {
  private final RandomGenerator random = new SplittableRandom(1);

  /** The expected share is the integral of x^-s over [2, 12) divided by that over [2, 102). */
  @ParameterizedTest
  @CsvSource({"0, 0.1", "0.5, 0.2360", "1, 0.4557", "2, 0.85"})
  void zipfFollowsItsDensity(double exponent, double expectedShareBelowTen) {
    Distribution zipf = Distribution.createZipf(100, exponent, 2);
    long[] draws =
        LongStream.generate(() -> zipf.drawValue(random, 0)).limit(100_000).sorted().toArray();
    assertThat(draws).startsWith(0).endsWith(99);
    assertThat(Arrays.stream(draws).filter(draw -> draw < 10).count() / 1e5)
        .isCloseTo(expectedShareBelowTen, within(0.01));
  }

  @Test
  void driftAppliesAfterOffset() {
    Distribution drifting = Distribution.createUniform(1).withOffset(7).withDrift(30, 2, 10);
    assertThat(drifting.drawValue(random, 29.9)).isEqualTo(7);
    assertThat(drifting.drawValue(random, 60)).isEqualTo(1);
  }
}
