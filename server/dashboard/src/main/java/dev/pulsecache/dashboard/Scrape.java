package dev.pulsecache.dashboard;

import dev.pulsecache.http.CacheRoutes.HotKeyReport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What one process reported at {@code timeNs}. Samples that are zero are omitted. */
record Scrape(long timeNs, Map<Figure, Double> samples, List<HotKeyReport> hotKeys) {
  private static final Figure STALLED_REQUESTS = new Figure("", "stalled_requests_total", true);

  /**
   * Parses the {@code pulse_*} samples of Prometheus text.
   *
   * @param figuresBySeries shared by all processes, so that each series is parsed and stored once
   */
  static Map<Figure, Double> parseSamples(String text, Map<String, Figure> figuresBySeries) {
    Map<Figure, Double> samples = new HashMap<>();
    text.lines()
        .filter(
            line -> line.startsWith("pulse_") && Character.isDigit(line.charAt(line.length() - 1)))
        .forEach(
            line -> {
              int valueIndex = line.lastIndexOf(' ');
              double value = Double.parseDouble(line.substring(valueIndex + 1));
              if (value > 0) {
                samples.merge(
                    figuresBySeries.computeIfAbsent(
                        line.substring(0, valueIndex), Scrape::parseFigure),
                    value,
                    Double::sum);
              }
            });
    return samples;
  }

  private static Figure parseFigure(String series) {
    return Figure.of(MetricSeries.parseSamples(series + " 0").keySet().iterator().next());
  }

  double getGauge(String name) {
    return samples.getOrDefault(new Figure("", name, false), 0.0);
  }

  /** Returns each gauge's value, and each counter's increase per second since {@code previous}. */
  Map<Figure, Double> computeRates(Scrape previous) {
    Map<Figure, Double> rates = new HashMap<>();
    samples.forEach(
        (figure, value) -> {
          if (!figure.isCounter()) {
            rates.put(figure, value);
            return;
          }
          double increase = computeIncrease(figure, previous);
          if (increase > 0) {
            rates.put(figure, increase * 1e9 / (timeNs - previous.timeNs));
          }
        });
    return rates;
  }

  /** Includes the stalls that began and ended between {@code previous} and this scrape. */
  long countStalledRequests(Scrape previous) {
    return Math.round(getGauge("stalled_handlers") + computeIncrease(STALLED_REQUESTS, previous));
  }

  private double computeIncrease(Figure counter, Scrape previous) {
    double value = samples.getOrDefault(counter, 0.0);
    double previousValue = previous.samples.getOrDefault(counter, 0.0);
    // A restart or a new store term resets a counter.
    return value < previousValue ? value : value - previousValue;
  }
}
