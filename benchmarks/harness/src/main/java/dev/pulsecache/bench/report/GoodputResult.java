package dev.pulsecache.bench.report;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The course of a goodput search.
 *
 * @param goodput null if no rate was confirmed
 * @param errorLimit the highest rate within the error limit alone; null if none was confirmed
 * @param latencyLimitsApplied false if no rate met them, so that {@code goodput} is {@code
 *     errorLimit}
 * @param probes in time order
 */
public record GoodputResult(
    @Nullable Capacity goodput,
    @Nullable Capacity errorLimit,
    boolean latencyLimitsApplied,
    List<Probe> probes,
    @Nullable OverloadResult overload) {
  public GoodputResult withOverload(OverloadResult result) {
    return new GoodputResult(goodput, errorLimit, latencyLimitsApplied, probes, result);
  }

  /**
   * One period of constant load.
   *
   * @param bottleneck the saturated resource, or the busiest one if none was saturated
   */
  public record Probe(double rateFactor, boolean passed, PeriodReport figures, String bottleneck) {}

  /**
   * The highest rate within some limits.
   *
   * @param limitedBy the limits that the next higher rate exceeded, and its bottleneck
   */
  public record Capacity(Probe confirmation, String limitedBy) {
    @JsonIgnore
    public double getRate() {
      return confirmation.figures.offeredRps();
    }
  }
}
