package dev.pulsecache.microbenchmarks.checked;

/** The response in {@code HitBenchmark}. */
public record Price(long cents, String currency) {}
