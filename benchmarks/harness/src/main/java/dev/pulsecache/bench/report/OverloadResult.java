package dev.pulsecache.bench.report;

import org.jspecify.annotations.Nullable;

/**
 * How a cluster behaves beyond its goodput.
 *
 * @param cacheDropS when every cache was dropped, at 70% of the goodput
 * @param recoveryS the time from then until the goodput limits held again; null if they did not
 * @param doubleLoad the figures at twice the goodput
 * @param deliveredShare the successful requests of {@code doubleLoad}, relative to the goodput
 */
public record OverloadResult(
    int cacheDropS, @Nullable Integer recoveryS, PeriodReport doubleLoad, double deliveredShare) {}
