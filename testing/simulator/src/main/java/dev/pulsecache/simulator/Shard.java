package dev.pulsecache.simulator;

import dev.pulsecache.simulator.Coverage.Path;
import dev.pulsecache.simulator.model.Snapshot;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * A Raft group, modelled by what Raft guarantees rather than by its messages.
 *
 * <p>An election can happen at any time, and the deposed leader learns of it arbitrarily late.
 * Proposals commit in order. At an election, an arbitrary prefix of the outstanding ones commits
 * without their leader's knowledge, and the rest is lost. A quorum round succeeds if it reaches the
 * quorum before the next election, however late its answer arrives.
 */
final class Shard {
  private static final int REPLICA_COUNT = 3;

  private record Proposal(Runnable commitAction, Runnable onCommitted) {}

  final List<StoreReplica> replicas = new ArrayList<>();

  /** The last committed value of {@link dev.pulsecache.protocol.OriginLog#commitSuccessorWait}. */
  long successorWaitNs;

  private final Cluster cluster;
  private final String role;
  private final ArrayDeque<Proposal> proposals = new ArrayDeque<>();
  private int term;
  private int leaderIndex;

  Shard(Cluster cluster, int shardIndex) {
    this.cluster = cluster;
    this.role = "store" + shardIndex;
    for (int index = 0; index < REPLICA_COUNT; index++) {
      replicas.add(new StoreReplica(cluster, this, role));
    }
    electLeader(0);
  }

  StoreReplica getLeader() {
    return replicas.get(leaderIndex);
  }

  boolean isCurrentTerm(int leaderTerm) {
    return leaderTerm == term;
  }

  /** Returns the replica that a client takes for the leader, which may be a deposed one. */
  StoreReplica selectReplica() {
    StoreReplica replica = cluster.random.nextElement(replicas);
    return replica.leadership != null ? replica : getLeader();
  }

  /** Starts a new term. The former leader learns of it within {@code maxDetectionDelayNs}. */
  void electLeader(long maxDetectionDelayNs) {
    for (int count = cluster.random.nextInt(proposals.size() + 1); count > 0; count--) {
      cluster.coverage.increment(Path.IN_DOUBT_PROPOSAL_COMMITTED);
      proposals.remove().commitAction().run();
    }
    cluster.coverage.add(Path.IN_DOUBT_PROPOSAL_LOST, proposals.size());
    proposals.clear();

    int newTerm = ++term;
    StoreReplica formerLeader = getLeader();
    formerLeader.process.schedule(
        cluster.random.nextLong(maxDetectionDelayNs + 1), () -> formerLeader.observeTerm(newTerm));
    leaderIndex = cluster.random.nextInt(REPLICA_COUNT);
    StoreReplica leader = getLeader();
    cluster.scheduler.writeTrace(() -> leader.process + " is elected in term " + newTerm);
    // Nothing commits on this shard until the new leader proposes it.
    Snapshot state = cluster.freshness.getCommittedState();
    long inheritedWaitNs = successorWaitNs;
    leader.process.schedule(
        nextQuorumDelayNs(), () -> leader.startLeading(newTerm, state, inheritedWaitNs));
  }

  /** Kills and restarts the leader's process, and elects a new leader. */
  void restartLeader(long maxDetectionDelayNs) {
    cluster.killProcess(getLeader().process, maxDetectionDelayNs);
    replicas.set(leaderIndex, new StoreReplica(cluster, this, role));
    electLeader(0);
  }

  /**
   * Runs {@code commitAction} if the proposal commits, and then {@code onCommitted} if that happens
   * within {@code leaderTerm}.
   */
  void submitProposal(int leaderTerm, Runnable commitAction, Runnable onCommitted) {
    if (isCurrentTerm(leaderTerm)) {
      proposals.add(new Proposal(commitAction, onCommitted));
      contactQuorum(
          leaderTerm,
          () -> {
            Proposal proposal = proposals.remove();
            proposal.commitAction().run();
            proposal.onCommitted().run();
          });
    }
  }

  /** Runs {@code onAccepted} when a message reaches the quorum, if that is within the term. */
  void contactQuorum(int leaderTerm, Runnable onAccepted) {
    cluster.scheduler.schedule(
        nextQuorumDelayNs(),
        () -> {
          if (isCurrentTerm(leaderTerm)) {
            onAccepted.run();
          }
        });
  }

  long nextQuorumDelayNs() {
    return cluster.nextDelayNs(cluster.profile.maxQuorumDelayNs());
  }
}
