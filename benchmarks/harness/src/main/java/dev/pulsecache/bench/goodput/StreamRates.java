package dev.pulsecache.bench.goodput;

import dev.pulsecache.workload.StreamSpec;
import dev.pulsecache.workload.StreamSpec.RatePoint;
import dev.pulsecache.workload.Workload;
import java.util.List;

/**
 * Derives streams from a rate factor. The factor applies to the scaled streams, or to all if none
 * is scaled.
 */
public final class StreamRates {
  private StreamRates() {}

  /** A point of the course of the factor. */
  record FactorPoint(double timeS, double factor) {}

  /** Multiplies the workload's rates, and keeps their course over time. */
  public static List<StreamSpec> multiplyRates(Workload workload, double factor) {
    return workload.streams().stream()
        .map(
            stream ->
                stream.withRate(
                    stream.rate().stream()
                        .map(
                            point ->
                                new RatePoint(
                                    point.timeS(),
                                    point.arrivalsPerSecond()
                                        * getFactor(workload, stream, factor)))
                        .toList()))
        .toList();
  }

  /** Runs each stream at its highest rate times the factor at each time. */
  static List<StreamSpec> followFactors(Workload workload, FactorPoint... points) {
    return workload.streams().stream()
        .map(
            stream ->
                stream.withRate(
                    List.of(points).stream()
                        .map(
                            point ->
                                new RatePoint(
                                    point.timeS,
                                    stream.getPeakRate()
                                        * getFactor(workload, stream, point.factor)))
                        .toList()))
        .toList();
  }

  private static double getFactor(Workload workload, StreamSpec stream, double factor) {
    boolean isFixed =
        !stream.isScaled() && workload.streams().stream().anyMatch(StreamSpec::isScaled);
    return isFixed && factor > 0 ? 1 : factor;
  }
}
