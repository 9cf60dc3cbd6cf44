package dev.pulsecache.dashboard;

import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Identifies a Prometheus time series. {@code name} omits the prefix {@code pulse_}. */
public record MetricSeries(String name, Map<String, String> labels) {
  private static final Pattern SAMPLE =
      Pattern.compile("^pulse_(\\w+)(.*) (-?\\d\\S*)$", Pattern.MULTILINE | Pattern.UNIX_LINES);
  private static final Pattern LABEL = Pattern.compile("(\\w+)=\"((?:[^\"\\\\]++|\\\\.)*+)\"");

  /** Returns the finite {@code pulse_*} samples of a scrape. Label values keep their escapes. */
  public static Map<MetricSeries, Double> parseSamples(String text) {
    Map<MetricSeries, Double> samples = new HashMap<>();
    for (var matcher = SAMPLE.matcher(text); matcher.find(); ) {
      var series = new MetricSeries(matcher.group(1), parseLabels(matcher.group(2)));
      samples.put(series, Double.parseDouble(matcher.group(3)));
    }
    return samples;
  }

  private static Map<String, String> parseLabels(String text) {
    return LABEL
        .matcher(text)
        .results()
        .collect(Collectors.toUnmodifiableMap(label -> label.group(1), label -> label.group(2)));
  }

  String getLabel(String labelName) {
    return labels.getOrDefault(labelName, "");
  }

  boolean isCounter() {
    return name.endsWith("_total")
        || name.endsWith("_sum")
        || name.endsWith("_count")
        || name.endsWith("_bucket");
  }
}
