package dev.pulsecache.replication.raft;

import io.microraft.model.message.RaftMessage;

/** A message between two replicas. */
sealed interface PeerMessage {
  /**
   * A message of MicroRaft.
   *
   * @param lastLogIndex the index of the last entry in the sender's log
   * @param chunk the bytes of the snapshot chunk that {@code message} names; otherwise empty
   * @param silenceNs with a vote, the time since the sender last followed a leader; otherwise 0
   */
  @SuppressWarnings("ArrayRecordComponent") // Messages are neither copied nor compared.
  record Raft(long lastLogIndex, byte[] chunk, RaftMessage message, long silenceNs)
      implements PeerMessage {}

  /** Measures the round trip, in the sender's ticks. */
  record Ping(long tick) implements PeerMessage {}

  record Pong(long tick, long commitIndex, long syncedIndex, boolean refusesTransfer)
      implements PeerMessage {}

  /** Asks for the receiver's status, in a round of {@link Recovery}. */
  record StatusRequest(long round, ReplicaStatus senderStatus) implements PeerMessage {}

  record StatusResponse(long round, ReplicaStatus status) implements PeerMessage {}
}
