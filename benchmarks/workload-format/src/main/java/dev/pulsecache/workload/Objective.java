package dev.pulsecache.workload;

import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * Limits on the requests of one stream that were due in {@code [startS, endS)}.
 *
 * @param endpoints the endpoints that count; empty for all
 */
public record Objective(
    int streamIndex,
    int startS,
    int endS,
    List<EndpointSpec> endpoints,
    Map<Metric, Double> limits) {
  /** A scored figure. */
  public enum Metric {
    READ_P50_MS,
    READ_P99_MS,
    WRITE_P50_MS,
    WRITE_P99_MS,
    WRITE_MAX_MS,
    MAX_ERROR_SHARE,
    MAX_GAP_S,
    MAX_LOST_CHECKOUT_SECONDS,
    MIN_CALLS_SAVED,
    MAX_CPU_VS_UNCACHED;

    public String getFieldName() {
      return name().toLowerCase(Locale.ROOT);
    }

    public boolean isMet(double value, double limit) {
      return this == MIN_CALLS_SAVED ? value >= limit : value <= limit;
    }
  }
}
