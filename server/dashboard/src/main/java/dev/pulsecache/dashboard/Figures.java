package dev.pulsecache.dashboard;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** Gauge values and counter rates per second, summed by {@link Figure#name}. */
final class Figures {
  private final Map<String, Double> valuesByName = new HashMap<>();

  void add(String name, double value) {
    valuesByName.merge(name, value, Double::sum);
  }

  void addAll(Figures other, double weight) {
    other.valuesByName.forEach((name, value) -> add(name, value * weight));
  }

  double get(String name) {
    return valuesByName.getOrDefault(name, 0.0);
  }

  /** Returns the values of {@code metric} by status, reason, mode or bucket limit. */
  Map<String, Double> getByQualifier(String metric) {
    Map<String, Double> values = new TreeMap<>();
    String prefix = metric + ":";
    valuesByName.forEach(
        (name, value) -> {
          if (name.startsWith(prefix)) {
            values.put(name.substring(prefix.length()), value);
          }
        });
    return values;
  }

  double sumQualifiers(String metric) {
    return getByQualifier(metric).values().stream().mapToDouble(Double::doubleValue).sum();
  }

  Map<String, Double> toMap() {
    return Map.copyOf(valuesByName);
  }
}
