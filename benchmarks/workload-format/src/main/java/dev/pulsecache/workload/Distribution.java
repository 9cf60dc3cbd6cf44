package dev.pulsecache.workload;

import java.util.random.RandomGenerator;

/** A distribution of integers. Immutable. */
@FunctionalInterface
public interface Distribution {
  /** Draws one value, {@code timeS} seconds into the run. */
  long drawValue(RandomGenerator random, double timeS);

  static Distribution createUniform(long size) {
    return (random, _) -> random.nextLong(size);
  }

  /** Inverts the distribution function of the density x^-s on [q, size + q). */
  static Distribution createZipf(long size, double s, double q) {
    double exponent = 1 - s;
    double logRange = Math.log1p(size / q);
    double range = Math.expm1(exponent * logRange);
    return (random, _) -> {
      double quantile = random.nextDouble();
      double logRatio =
          exponent == 0 ? quantile * logRange : Math.log1p(quantile * range) / exponent;
      return Math.min((long) (q * Math.expm1(logRatio)), size - 1);
    };
  }

  static Distribution createMixture(WeightedChoice<Distribution> parts) {
    return (random, timeS) -> parts.drawOption(random).drawValue(random, timeS);
  }

  default Distribution withOffset(long offset) {
    return offset == 0 ? this : (random, timeS) -> drawValue(random, timeS) + offset;
  }

  default Distribution withDrift(double periodS, long shift, long wrap) {
    return (random, timeS) ->
        Math.floorMod(drawValue(random, timeS) + shift * (long) (timeS / periodS), wrap);
  }
}
