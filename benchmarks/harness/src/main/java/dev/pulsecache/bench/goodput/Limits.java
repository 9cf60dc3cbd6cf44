package dev.pulsecache.bench.goodput;

import dev.pulsecache.bench.report.PeriodReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** What a sustained rate must meet. */
enum Limits {
  LATENCY_AND_ERRORS,
  ERRORS;

  private static final double MAX_READ_P50_MS = 5;
  private static final double MAX_READ_P99_MS = 25;
  private static final double MAX_WRITE_P99_MS = 50;
  private static final double MAX_ERROR_PERCENT = 0.1;

  boolean areMet(PeriodReport figures) {
    return listExceeded(figures).isEmpty();
  }

  /** Describes each limit that {@code figures} exceed. */
  List<String> listExceeded(PeriodReport figures) {
    return listExceeded(figures, 1);
  }

  /** The same, with the latency limits multiplied by {@code latencyRatio}. */
  List<String> listExceeded(PeriodReport figures, double latencyRatio) {
    List<String> exceeded = new ArrayList<>();
    if (figures.achievedRps() == 0) {
      exceeded.add("no successful request");
    }
    addIfExceeded(exceeded, "errors", 100 * figures.errorShare(), MAX_ERROR_PERCENT, "%");
    if (this == LATENCY_AND_ERRORS) {
      addIfExceeded(
          exceeded, "read p50", figures.readP50Ms(), latencyRatio * MAX_READ_P50_MS, " ms");
      addIfExceeded(
          exceeded, "read p99", figures.readP99Ms(), latencyRatio * MAX_READ_P99_MS, " ms");
      addIfExceeded(
          exceeded, "write p99", figures.writeP99Ms(), latencyRatio * MAX_WRITE_P99_MS, " ms");
    }
    return exceeded;
  }

  private static void addIfExceeded(
      List<String> exceeded, String name, double value, double limit, String unit) {
    if (value > limit) {
      exceeded.add(String.format(Locale.ROOT, "%s %.2f > %s%s", name, value, limit, unit));
    }
  }
}
