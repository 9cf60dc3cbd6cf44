package dev.pulsecache.replication.raft;

import dev.pulsecache.replication.LogPosition;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Bounds what a replica may have voted for and acknowledged before it started. It does no I/O.
 *
 * <p>A restored copy of a disk looks like a current one, so a starting replica collects the status
 * of a {@linkplain DiskEvidence#findQuorum quorum} in rounds, and sends no Raft message meanwhile.
 *
 * <ol>
 *   <li>After the {@link IncarnationHandshake}, the quorum has discarded the previous process's
 *       connection, votes and acknowledgements. Any other peer does so before it receives another
 *       message from a member of the quorum. A majority that counts the previous process has
 *       therefore been formed by now, and a member of the quorum has its term and its entries.
 *   <li>Any later round yields a {@link Bound}. The highest term is at least that of every lost
 *       vote that counted. A log that is not before the most advanced log contains every committed
 *       entry.
 * </ol>
 *
 * <p>The replica then follows leaders, but votes only in later terms and as if it had that log.
 * Rounds go on until it has caught up, because an uncommitted part of that log may disappear.
 * Recovering peers answer too, so a restart of all replicas is not special.
 *
 * <p>Replicas that are all empty cannot tell a first start from the loss of every disk. They get no
 * bound until one of them is told to create the group.
 */
final class Recovery {
  /** Upper bounds of the terms and the committed entries that the replica may have lost. */
  record Bound(int term, LogPosition lastEntry) {}

  private final Map<String, ReplicaStatus> responses = new HashMap<>();
  private List<String> peerIds;
  private long round = 1;
  private @Nullable Bound bound;
  private boolean majorityLost;
  private boolean isLossAccepted;
  private boolean groupEmpty;
  private long recoveryEpoch;
  private boolean hasStartedEpoch;

  Recovery(List<String> peerIds) {
    this.peerIds = peerIds;
  }

  /** Starts again with a larger group, whose peers are {@code newPeerIds}. */
  void setPeerIds(List<String> newPeerIds) {
    peerIds = newPeerIds;
    startNextRound();
  }

  long getRound() {
    return round;
  }

  /**
   * Returns a number that rises whenever two members recover at once while no majority is running,
   * as only then can committed entries be lost. The quorum learns it before such a recovery ends.
   */
  long getRecoveryEpoch() {
    return recoveryEpoch;
  }

  void raiseRecoveryEpoch(long epoch) {
    recoveryEpoch = Math.max(recoveryEpoch, epoch);
  }

  /** Returns the peers that have not answered in the current round. */
  List<String> getPendingPeerIds() {
    return peerIds.stream().filter(id -> !responses.containsKey(id)).toList();
  }

  /** Returns null while the replica must not take part in Raft. */
  @Nullable Bound getBound() {
    return bound;
  }

  /** Returns whether the last round found that a majority, or every log, has lost data. */
  boolean isMajorityLost() {
    return majorityLost;
  }

  /** Returns whether a round has found a loss that every member was told to accept. */
  boolean isLossAccepted() {
    return isLossAccepted;
  }

  /** Returns whether the last round found no entry, and no majority that has created the group. */
  boolean isGroupEmpty() {
    return groupEmpty;
  }

  /** Returns whether a log that ends at {@code lastEntry} is known to lack no committed entry. */
  boolean isElectable(LogPosition lastEntry) {
    return bound != null && !lastEntry.isBefore(bound.lastEntry());
  }

  void addResponse(String peerId, long responseRound, ReplicaStatus status) {
    if (responseRound == round) {
      responses.put(peerId, status);
    }
  }

  List<ReplicaStatus> getResponses() {
    return List.copyOf(responses.values());
  }

  void startNextRound() {
    responses.clear();
    round++;
  }

  /** Determines the state of the group from a quorum whose data is verified. */
  void evaluateGroup(ReplicaStatus localStatus, List<ReplicaStatus> peers) {
    List<ReplicaStatus> statuses = new ArrayList<>(peers);
    statuses.add(localStatus);
    boolean hadData =
        statuses.stream()
            .anyMatch(status -> status.quarantined() || status.lastEntry().index() > 0);
    statuses.forEach(status -> raiseRecoveryEpoch(status.recoveryEpoch()));
    int majority = peerIds.size() / 2 + 1;
    long runningCount = peers.stream().filter(ReplicaStatus::recovered).count();
    if (hadData && !hasStartedEpoch && runningCount < Math.min(peers.size(), majority)) {
      hasStartedEpoch = true;
      // Random, because a restart of all members begins again at 0.
      recoveryEpoch += new SecureRandom().nextLong(1, 1L << 40);
    }
    long completeCount = statuses.stream().filter(ReplicaStatus::complete).count();
    long lastIndex = findMostAdvancedEntry(statuses).index();
    boolean lacksCommittedEntry =
        runningCount < majority
            && statuses.stream().anyMatch(status -> status.committedIndex() > lastIndex);
    boolean hasLoss = lacksCommittedEntry || (hadData && completeCount < majority);
    isLossAccepted |=
        hasLoss
            && peers.size() == peerIds.size()
            && statuses.stream().allMatch(ReplicaStatus::acceptsLoss);
    majorityLost = hasLoss && !isLossAccepted;
    groupEmpty = !hadData && runningCount == 0 && completeCount < majority;
  }

  /** Takes a bound from a round that started after this process was registered. */
  void updateBound(ReplicaStatus localStatus, List<ReplicaStatus> peers) {
    if (peers.stream().anyMatch(status -> status.recoveryEpoch() != recoveryEpoch)) {
      return;
    }
    List<ReplicaStatus> statuses = Stream.concat(peers.stream(), Stream.of(localStatus)).toList();
    int term = statuses.stream().mapToInt(ReplicaStatus::term).max().orElseThrow();
    LogPosition lastEntry = findMostAdvancedEntry(statuses);
    // Every round's bound is valid. Keeping the lowest lets a replica reach it under load.
    if (bound == null || lastEntry.isBefore(bound.lastEntry())) {
      bound = new Bound(term, lastEntry);
    }
  }

  private static LogPosition findMostAdvancedEntry(List<ReplicaStatus> statuses) {
    return statuses.stream()
        .map(ReplicaStatus::lastEntry)
        .reduce((first, second) -> first.isBefore(second) ? second : first)
        .orElseThrow();
  }
}
