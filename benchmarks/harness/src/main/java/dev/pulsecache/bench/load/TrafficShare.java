package dev.pulsecache.bench.load;

/** Selects the arrivals whose sequence number is {@code index} modulo {@code generatorCount}. */
public record TrafficShare(int index, int generatorCount) {
  public static final TrafficShare ALL = new TrafficShare(0, 1);
}
