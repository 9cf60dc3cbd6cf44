package dev.pulsecache.bench.cluster;

import dev.pulsecache.bench.process.Metric;

/** The metrics of some processes or hosts over some period, combined by their kind. */
@SuppressWarnings("EnumOrdinal")
public final class Usage {
  private static final Metric[] METRICS = Metric.values();

  private final double[] values = new double[METRICS.length];

  public double getValue(Metric metric) {
    return values[metric.ordinal()];
  }

  /** Adds a value of the same second. */
  void addValue(Metric metric, double value) {
    values[metric.ordinal()] =
        metric.getKind() == Metric.Kind.PEAK
            ? Math.max(getValue(metric), value)
            : getValue(metric) + value;
  }

  /** Adds the usage of another second. */
  void addSecond(Usage second) {
    for (Metric metric : METRICS) {
      values[metric.ordinal()] =
          metric.getKind() == Metric.Kind.COUNTER
              ? getValue(metric) + second.getValue(metric)
              : Math.max(getValue(metric), second.getValue(metric));
    }
  }
}
