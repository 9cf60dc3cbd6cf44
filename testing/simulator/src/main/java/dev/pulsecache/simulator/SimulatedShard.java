package dev.pulsecache.simulator;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.origin.OriginRecord;
import dev.pulsecache.protocol.origin.OriginState;
import dev.pulsecache.simulator.Coverage.Path;
import dev.pulsecache.simulator.model.Snapshot;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * A Raft group, modelled by what Raft guarantees rather than by its messages.
 *
 * <p>An election can happen at any time, and the deposed leader learns of it arbitrarily late.
 * Proposals commit in order. At an election, an arbitrary prefix of the outstanding ones commits
 * without their leader's knowledge, and the rest is lost. A quorum round succeeds if it reaches the
 * quorum before the next election, however late its answer arrives.
 */
final class SimulatedShard {
  private static final int REPLICA_COUNT = 3;

  private record Proposal(Runnable commitAction, Runnable onCommitted) {}

  final List<StoreReplica> replicas = new ArrayList<>();

  final List<Consumer<OriginState>> committedCommands = new ArrayList<>();
  final CallKey leaderRead;

  private final Cluster cluster;
  private final String role;
  private final ArrayDeque<Proposal> proposals = new ArrayDeque<>();
  private int term;
  private int leaderIndex;
  private long stalledUntilNs;
  private long lastCheckStartNs;
  private long predecessorCheckStartNs;

  SimulatedShard(Cluster cluster, int shardIndex) {
    this.cluster = cluster;
    this.role = "store" + shardIndex;
    this.leaderRead = new CallKey(role, new byte[0]);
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
    predecessorCheckStartNs = lastCheckStartNs;
    StoreReplica formerLeader = getLeader();
    formerLeader.process.schedule(
        cluster.random.nextLong(maxDetectionDelayNs + 1), () -> formerLeader.observeTerm(newTerm));
    leaderIndex = cluster.random.nextInt(REPLICA_COUNT);
    StoreReplica leader = getLeader();
    cluster.scheduler.writeTrace(() -> leader.process + " is elected in term " + newTerm);
    // Nothing commits on this shard until the new leader proposes it.
    Snapshot state = cluster.freshness.getCommittedState();
    OriginState originState = replayLog();
    leader.process.schedule(
        nextQuorumDelayNs(), () -> leader.startLeading(newTerm, state, originState));
  }

  /** Returns the state of a replica that may have restored a snapshot shortly before. */
  private OriginState replayLog() {
    int snapshotIndex =
        cluster.random.nextBoolean(0.3) ? committedCommands.size() - cluster.random.nextInt(8) : 0;
    var state = new OriginState();
    for (int index = 0; index < committedCommands.size(); index++) {
      committedCommands.get(index).accept(state);
      if (index + 1 == snapshotIndex) {
        OriginRecord snapshot = state.exportRecord();
        state = new OriginState();
        state.applyRecord(snapshot);
      }
    }
    return state;
  }

  /**
   * Kills and restarts the process of {@code replica}, if it is still running, and elects a new
   * leader.
   */
  void restartReplica(StoreReplica replica, long maxDetectionDelayNs) {
    if (replica.process.isAlive()) {
      cluster.killProcess(replica.process, maxDetectionDelayNs);
      replicas.set(replicas.indexOf(replica), new StoreReplica(cluster, this, role));
      electLeader(0);
    }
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

  void checkLeadership(int leaderTerm, Runnable onConfirmed) {
    long startNs = cluster.scheduler.getNowNs();
    contactQuorum(
        leaderTerm,
        () -> {
          lastCheckStartNs = Math.max(lastCheckStartNs, startNs);
          onConfirmed.run();
        });
  }

  /** Returns the exact value, which is the greatest that a log may report. */
  long getPredecessorSilenceNs() {
    return cluster.scheduler.getNowNs() - predecessorCheckStartNs;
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

  /** Delays commits, leadership checks and the start of a term by up to {@code durationNs}. */
  void stallQuorum(long durationNs) {
    stalledUntilNs = Math.max(stalledUntilNs, cluster.scheduler.getNowNs() + durationNs);
  }

  long nextQuorumDelayNs() {
    return Math.max(0, stalledUntilNs - cluster.scheduler.getNowNs())
        + cluster.nextDelayNs(cluster.profile.maxQuorumDelayNs());
  }
}
