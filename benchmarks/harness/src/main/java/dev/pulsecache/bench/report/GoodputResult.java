package dev.pulsecache.bench.report;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The course of a goodput search.
 *
 * @param latencyLimitsApplied false if no rate met them, so that only the error limit was applied
 * @param probes in time order; the last one is the confirmation if {@code confirmed}
 */
public record GoodputResult(
    boolean confirmed,
    boolean latencyLimitsApplied,
    List<Probe> probes,
    @Nullable OverloadResult overload) {
  public GoodputResult withOverload(OverloadResult result) {
    return new GoodputResult(confirmed, latencyLimitsApplied, probes, result);
  }

  /** One period of constant load. */
  public record Probe(double rateFactor, boolean passed, PeriodReport figures) {}
}
