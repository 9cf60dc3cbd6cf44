package dev.pulsecache.workload;

import org.jspecify.annotations.Nullable;

/**
 * Command-line changes to a workload. A null value keeps the file's.
 *
 * @param minInstanceCount the fewest instances of a service at a scale below 1
 * @param zoneCount the fewest instances of a service at any scale
 * @param rateFactor multiplies the rates of scaled streams, after scaling
 */
public record Overrides(
    @Nullable Double scale,
    int minInstanceCount,
    double rateFactor,
    @Nullable Integer durationS,
    @Nullable Integer warmupS,
    int zoneCount) {
  public static final Overrides NONE = new Overrides(null, 2, 1, null, null);

  /** Creates the overrides for a cluster without zones. */
  public Overrides(
      @Nullable Double scale,
      int minInstanceCount,
      double rateFactor,
      @Nullable Integer durationS,
      @Nullable Integer warmupS) {
    this(scale, minInstanceCount, rateFactor, durationS, warmupS, 0);
  }

  public static Overrides ofScale(double scale) {
    return new Overrides(scale, NONE.minInstanceCount, 1, null, null);
  }
}
