package dev.pulsecache.replication.raft;

import dev.pulsecache.replication.disk.SyncRecord.Comparison;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Everything that shows whether a starting replica's data is its latest, and the one decision that
 * follows from it. It does no I/O.
 *
 * <p>Each replica judges only its own data. It accepts a peer's evidence if the peer's data is
 * known to a second member, so one foreign directory never displaces another. The wall clock orders
 * unrelated start ids, and decides only between discarding data and waiting for the operator.
 *
 * <p>A peer that does not answer may have formed a majority with an earlier process of this
 * replica. Every majority has a member in common with a majority of {@linkplain
 * ReplicaStatus#isWitness witnesses}, so nothing is decided without one, unless all peers answer.
 * See journal/restart-with-a-majority.md.
 *
 * @param syncRecord the comparison of the local data with its sync record
 * @param peers the statuses of the other members that have answered
 */
record DiskEvidence(
    ReplicaStatus local, Comparison syncRecord, List<ReplicaStatus> peers, int memberCount) {
  enum Verdict {
    CURRENT,
    /** The data is part of the group's history, but may lack entries that it had acknowledged. */
    INCOMPLETE,
    /** The group has continued without the data. */
    SUPERSEDED,
    /** No peer knows the data, but it may be newer than theirs. */
    CONFLICTING,
    /** More peers must answer. */
    UNDECIDED
  }

  Verdict decideVerdict() {
    if (findQuorum() == null) {
      return Verdict.UNDECIDED;
    }
    Verdict lineage = checkLineage();
    return lineage == Verdict.CURRENT
            && (syncRecord != Comparison.CONSISTENT
                || getWitnessedIndex() > local.lastEntry().index())
        ? Verdict.INCOMPLETE
        : lineage;
  }

  /**
   * Returns the peers whose statuses bound all that the group has committed or voted for, or null
   * if too few have answered. Until the local data is verified, every answer is evidence about it.
   */
  @Nullable List<ReplicaStatus> findQuorum() {
    List<ReplicaStatus> witnesses =
        peers.stream()
            .filter(peer -> peer.isWitness() && (peer.isVerified() || !local.isVerified()))
            .toList();
    if (witnesses.size() + (local.isWitness() ? 1 : 0) <= memberCount / 2) {
      return hasEveryPeer() ? peers : null;
    }
    return !local.isVerified()
            || (hasEveryPeer() && peers.stream().allMatch(ReplicaStatus::isVerified))
        ? peers
        : witnesses;
  }

  private boolean hasEveryPeer() {
    return peers.size() == memberCount - 1;
  }

  /**
   * Returns the highest committed index that a peer has seen on the local disk. It exposes a copy
   * that was made since the last start, and so has the current start ids.
   */
  long getWitnessedIndex() {
    IncarnationHandshake.State own = local.registration();
    return peers.stream()
        .filter(peer -> peer.registration().knowsDataOf(own))
        .filter(peer -> !own.knowsSuccessorOf(peer.registration()))
        .mapToLong(peer -> peer.peerIndexes().getIndex(own.memberId()))
        .max()
        .orElse(0);
  }

  /** Decides whether the data belongs to the group's history, however much of its end it lacks. */
  private Verdict checkLineage() {
    IncarnationHandshake.State own = local.registration();
    List<IncarnationHandshake.State> states =
        peers.stream().map(ReplicaStatus::registration).toList();
    if (local.lastEntry().index() == 0) {
      return Verdict.CURRENT;
    }
    if (syncRecord == Comparison.DATA_FORKED && peers.stream().anyMatch(this::hasOriginalData)) {
      return Verdict.SUPERSEDED;
    }
    boolean isGroupRunning =
        peers.stream().filter(ReplicaStatus::recovered).count() > memberCount / 2;
    if (hasEveryPeer()
        && !isGroupRunning
        && states.stream().allMatch(peer -> peer.findStartIdOf(own) == null)) {
      // Every peer is empty, or has the data of a release without start ids.
      return local.logTail().compareWith(peers.stream().map(ReplicaStatus::logTail).toList());
    }
    for (IncarnationHandshake.State peer : states) {
      if (peer.knowsSuccessorOf(own)
          && (own.knowsDataOf(peer)
              || states.stream().anyMatch(other -> other.knowsDataOf(peer)))) {
        return Verdict.SUPERSEDED;
      }
    }
    if (states.stream().anyMatch(peer -> peer.knowsDataOf(own))) {
      // A missing peer might confirm one that knows a successor.
      return hasEveryPeer() || states.stream().noneMatch(peer -> peer.knowsSuccessorOf(own))
          ? Verdict.CURRENT
          : Verdict.UNDECIDED;
    }
    return isGroupRunning ? Verdict.SUPERSEDED : Verdict.CONFLICTING;
  }

  /** Returns whether {@code peer} has complete data, and had no part in the local fork. */
  private boolean hasOriginalData(ReplicaStatus peer) {
    UUID knownId = peer.registration().findStartIdOf(local.registration());
    return peer.complete()
        && knownId != null
        && knownId.getMostSignificantBits() != local.registration().startIds().getStartNumber();
  }
}
