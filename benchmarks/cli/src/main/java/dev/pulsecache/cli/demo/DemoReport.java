package dev.pulsecache.cli.demo;

import java.util.LinkedHashMap;
import java.util.Map;
import org.HdrHistogram.Histogram;

/** The figures of one run. Checks and errors include the warm-up; the other figures do not. */
record DemoReport(
    Histogram readLatencyNs,
    Histogram writeLatencyNs,
    double handlerRunCount,
    long checkedReadCount,
    long staleReadCount,
    long errorCount) {
  private static final String ROW_FORMAT = "%-26s %14s %14s%n";

  static void printComparison(DemoReport uncached, DemoReport cached) {
    Map<String, String> cachedFigures = cached.formatFigures(uncached);
    System.out.printf("%n" + ROW_FORMAT, "", "Without cache", "With cache");
    uncached
        .formatFigures(uncached)
        .forEach(
            (label, figure) ->
                System.out.printf(ROW_FORMAT, label, figure, cachedFigures.get(label)));
  }

  static String formatLatency(Histogram latencyNs, double percentile) {
    return "%.2f ms".formatted(latencyNs.getValueAtPercentile(percentile) / 1e6);
  }

  boolean isSuccessful() {
    return staleReadCount == 0 && checkedReadCount > 0;
  }

  private Map<String, String> formatFigures(DemoReport baseline) {
    double savedShare = 1 - getHandlerRunsPerRequest() / baseline.getHandlerRunsPerRequest();
    Map<String, String> figures = new LinkedHashMap<>();
    figures.put("Read latency, median", formatLatency(readLatencyNs, 50));
    figures.put("Read latency, p99", formatLatency(readLatencyNs, 99));
    figures.put("Write latency, median", formatLatency(writeLatencyNs, 50));
    figures.put("Handler runs per request", "%.1f".formatted(getHandlerRunsPerRequest()));
    figures.put("Calls saved", "%.0f%%".formatted(100 * savedShare));
    figures.put("Failed requests", "%,d".formatted(errorCount));
    figures.put("Reads checked", "%,d".formatted(checkedReadCount));
    figures.put("Stale reads", "%,d".formatted(staleReadCount));
    return figures;
  }

  private double getHandlerRunsPerRequest() {
    return handlerRunCount / (readLatencyNs.getTotalCount() + writeLatencyNs.getTotalCount());
  }
}
