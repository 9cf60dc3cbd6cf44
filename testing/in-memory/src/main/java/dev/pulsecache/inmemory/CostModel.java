package dev.pulsecache.inmemory;

/**
 * The simulated time that the network and a process's one core need.
 *
 * @param latencyNs the one-way delay between any two processes; positive
 * @param socketCallNs the CPU time of one socket write, and of the read that receives it
 * @param frameNs the CPU time to send a frame, and to receive it
 * @param sliceNs the CPU time to resume a handler
 */
public record CostModel(long latencyNs, long socketCallNs, long frameNs, long sliceNs) {
  /** With these, a call costs 28 µs over both ends, as measured in {@code journal/links.md}. */
  public static final CostModel DEFAULT = new CostModel(250_000, 6_000, 1_000, 3_000);

  public CostModel {
    if (latencyNs <= 0) {
      throw new IllegalArgumentException("latencyNs is " + latencyNs + "; it must be positive");
    }
  }

  public CostModel withLatencyNs(long newLatencyNs) {
    return new CostModel(newLatencyNs, socketCallNs, frameNs, sliceNs);
  }
}
