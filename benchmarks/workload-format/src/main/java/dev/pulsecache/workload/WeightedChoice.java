package dev.pulsecache.workload;

import java.util.List;
import java.util.random.RandomGenerator;

/** Draws one of several options with a probability proportional to its share. Immutable. */
public final class WeightedChoice<T> {
  private final List<T> options;
  private final double[] cumulativeShares;

  public WeightedChoice(List<T> options, List<Double> shares) {
    this.options = List.copyOf(options);
    cumulativeShares = new double[shares.size()];
    double sum = 0;
    for (int index = 0; index < cumulativeShares.length; index++) {
      sum += shares.get(index);
      cumulativeShares[index] = sum;
    }
  }

  public List<T> getOptions() {
    return options;
  }

  public T drawOption(RandomGenerator random) {
    double draw = random.nextDouble(cumulativeShares[cumulativeShares.length - 1]);
    int index = 0;
    while (draw >= cumulativeShares[index]) {
      index++;
    }
    return options.get(index);
  }
}
