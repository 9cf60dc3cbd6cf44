package dev.pulsecache.replication;

/** The last entry of a log, in the order in which Raft's elections compare logs. */
public record LogPosition(int term, long index) {
  public boolean isBefore(LogPosition other) {
    return term != other.term ? term < other.term : index < other.index;
  }
}
