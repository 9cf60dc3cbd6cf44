package dev.pulsecache.inmemory;

/**
 * The simulated time that the network needs, and that a process needs on a host of speed 1.
 *
 * @param latencyNs the one-way delay between any two hosts, without queueing; positive
 * @param wakeUpNs the CPU time to resume an event loop that was blocked
 * @param socketCallNs the CPU time of one socket write, or of one read
 * @param frameNs the CPU time to send a frame or a Raft message, and to receive it
 * @param keyNs the further CPU time, at each end, for each grant that a frame names
 * @param responseNs the further CPU time for a caller to decode and save a response
 * @param sliceNs the CPU time to resume a handler
 * @param diskSyncNs the time for which a follower's loop blocks to sync its log
 * @param meanPauseNs the mean of the collector pause that follows each second of CPU time
 */
public record CostModel(
    long latencyNs,
    long wakeUpNs,
    long socketCallNs,
    long frameNs,
    long keyNs,
    long responseNs,
    long sliceNs,
    long diskSyncNs,
    long meanPauseNs) {
  /** Fitted to the measured virtual machines in {@code journal/collapse-simulation.md}. */
  public static final CostModel DEFAULT =
      new CostModel(1_250_000, 30_000, 6_000, 2_000, 3_000, 65_000, 30_000, 500_000, 10_000_000);

  public CostModel {
    if (latencyNs <= 0) {
      throw new IllegalArgumentException("latencyNs is " + latencyNs + "; it must be positive");
    }
  }

  /** Returns a model in which only the network takes time. */
  public static CostModel ofLatencyNs(long latencyNs) {
    return new CostModel(latencyNs, 0, 0, 0, 0, 0, 0, 0, 0);
  }

  public CostModel withLatencyNs(long newLatencyNs) {
    return new CostModel(
        newLatencyNs,
        wakeUpNs,
        socketCallNs,
        frameNs,
        keyNs,
        responseNs,
        sliceNs,
        diskSyncNs,
        meanPauseNs);
  }
}
