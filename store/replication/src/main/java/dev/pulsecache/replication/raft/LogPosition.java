package dev.pulsecache.replication.raft;

/** The last entry of a log, in the order in which Raft's elections compare logs. */
record LogPosition(int term, long index) {
  boolean isBefore(LogPosition other) {
    return term != other.term ? term < other.term : index < other.index;
  }
}
