package dev.pulsecache.dashboard;

import dev.pulsecache.http.CacheRoutes.HotKeyReport;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What one process reported at {@code timeNs}. */
record Scrape(long timeNs, Map<MetricSeries, Double> samples, List<HotKeyReport> hotKeys) {
  /** Returns a gauge's value, or a counter's increase per second since {@code previous}. */
  double getValueOrRate(MetricSeries series, @Nullable Scrape previous) {
    double value = samples.getOrDefault(series, 0.0);
    if (!series.isCounter()) {
      return value;
    }
    if (previous == null) {
      return 0;
    }
    double previousValue = previous.samples.getOrDefault(series, 0.0);
    // A restart or a new store term resets a counter.
    double increase = value < previousValue ? value : value - previousValue;
    return increase * 1e9 / (timeNs - previous.timeNs);
  }
}
