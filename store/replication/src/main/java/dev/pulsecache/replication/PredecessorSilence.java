package dev.pulsecache.replication;

import java.util.function.LongSupplier;

/**
 * Bounds the time at which an earlier leader began its last successful leadership check. A majority
 * answered that check, and one of its members has voted for the present leader. So the check began
 * before the latest instant at which any voter followed or led. Confined to one thread.
 */
public final class PredecessorSilence {
  private final LongSupplier monotonicNs;
  private long lastContactNs;

  /** The latest contact of this replica and its voters, on the local clock. */
  private long lastVoterContactNs;

  /** {@code monotonicNs} must be the clock of the leases, which no time daemon slews. */
  public PredecessorSilence(LongSupplier monotonicNs) {
    this.monotonicNs = monotonicNs;
    lastContactNs = monotonicNs.getAsLong();
    lastVoterContactNs = lastContactNs;
  }

  /** Call it when this replica answers a leader, stops leading, or joins its group. */
  public void recordContact() {
    lastContactNs = monotonicNs.getAsLong();
    lastVoterContactNs = lastContactNs;
  }

  /** Returns what this replica reports with a vote. */
  public long getLocalSilenceNs() {
    return monotonicNs.getAsLong() - lastContactNs;
  }

  /** Records a vote for this candidate. The time in transit only lowers the bound. */
  public void recordVote(long voterSilenceNs) {
    lastVoterContactNs = Math.max(lastVoterContactNs, monotonicNs.getAsLong() - voterSilenceNs);
  }

  /** Implements {@link ReplicatedLog#getPredecessorSilenceNs}. */
  public long getSilenceNs() {
    return monotonicNs.getAsLong() - lastVoterContactNs;
  }
}
