package dev.pulsecache.bench.report;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How a cluster behaves beyond its goodput.
 *
 * @param cacheDropS when every cache was dropped, at 70% of the goodput
 * @param recoveryS the time from then until the goodput limits held again; null if they did not
 * @param doubleLoad the figures at twice the goodput
 * @param deliveredShare the successful requests of {@code doubleLoad}, relative to the goodput
 * @param successShareByEndpoint those of {@code doubleLoad}
 */
public record OverloadResult(
    int cacheDropS,
    @Nullable Integer recoveryS,
    PeriodReport doubleLoad,
    double deliveredShare,
    Map<String, Double> successShareByEndpoint,
    @Nullable ColdStart coldStart) {

  /**
   * A run of new processes that are offered 70% of the goodput from the first second.
   *
   * @param recoveryS the first second from which 90% of every second's requests succeeded; null if
   *     fewer did in the last
   */
  public record ColdStart(
      @Nullable Integer recoveryS,
      PeriodReport figures,
      Map<String, Double> successShareByEndpoint,
      Verdict verdict) {}

  public OverloadResult withColdStart(ColdStart result) {
    return new OverloadResult(
        cacheDropS, recoveryS, doubleLoad, deliveredShare, successShareByEndpoint, result);
  }
}
