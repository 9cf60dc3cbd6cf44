package dev.pulsecache.bench.goodput;

import java.util.ArrayList;
import java.util.List;

/**
 * An adaptive up-down search for a noisy threshold that may drift. The rate rises after a pass and
 * falls after a failure. The step halves at each reversal, and doubles from the third step in one
 * direction. No single probe bounds the result.
 */
final class Staircase {
  static final double MIN_STEP = 0.05;

  /** A larger overshoot can overload the cluster for longer than the next probes take. */
  private static final double MAX_STEP_UP = 0.25;

  private static final double MAX_STEP_DOWN = 1;

  /** Once the threshold is bracketed, larger steps only swing around it. */
  private static final double MAX_SETTLED_STEP = 0.1;

  /** The factors at which the direction changed. */
  private final List<Double> reversals = new ArrayList<>();

  private double factor;
  private double step;
  private boolean isRising = true;
  private boolean isWarm;
  private int runLength;

  Staircase(double initialFactor, double initialStep) {
    factor = initialFactor;
    step = initialStep;
  }

  double getFactor() {
    return factor;
  }

  /** Returns whether the rate is rising in more than the smallest steps. */
  boolean isIncreasing() {
    return isRising && step > MIN_STEP;
  }

  int getReversalCount() {
    return reversals.size();
  }

  /** Returns the geometric mean of the last {@code count} reversals, or else the next factor. */
  double estimateThreshold(int count) {
    return Math.exp(
        reversals.reversed().stream()
            .limit(count)
            .mapToDouble(Math::log)
            .average()
            .orElse(Math.log(factor)));
  }

  /** Discards the reversals so far, because the threshold was still rising. */
  void endWarmup() {
    isWarm = true;
    reversals.clear();
  }

  void addOutcome(boolean hasPassed) {
    if (hasPassed != isRising) {
      reversals.add(factor);
      isRising = hasPassed;
      runLength = 0;
      step /= 2;
    }
    double maxStep = isRising ? MAX_STEP_UP : MAX_STEP_DOWN;
    step =
        Math.clamp(
            ++runLength >= 3 ? step * 2 : step,
            MIN_STEP,
            isWarm && reversals.size() >= 2 ? MAX_SETTLED_STEP : maxStep);
    factor = isRising ? factor * (1 + step) : factor / (1 + step);
  }
}
