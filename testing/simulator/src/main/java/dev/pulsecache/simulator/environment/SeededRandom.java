package dev.pulsecache.simulator.environment;

import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** The only source of nondeterminism in a simulation. */
public final class SeededRandom implements RandomGenerator {
  private final SplittableRandom generator;

  public SeededRandom(long seed) {
    this.generator = new SplittableRandom(seed);
  }

  @Override
  public long nextLong() {
    return generator.nextLong();
  }

  public boolean nextBoolean(double probability) {
    return nextDouble() < probability;
  }

  /** Returns a value between {@code min} and {@code max} whose logarithm is uniform. */
  public long nextLogUniform(long min, long max) {
    return Math.round((double) min * StrictMath.pow((double) max / (double) min, nextDouble()));
  }

  public <T> T nextElement(List<T> elements) {
    return elements.get(nextInt(elements.size()));
  }
}
