package dev.pulsecache.replication.raft;

import dev.pulsecache.replication.network.PeerNetwork;
import io.microraft.RaftNodeStatus;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.model.log.BaseLogEntry;
import io.microraft.model.message.PreVoteRequest;
import java.util.function.Supplier;

/**
 * Decides when a follower asks for pre-votes: when its leader is silent, or when the leader's
 * connection has closed and its address refuses a new one. Both are only hints. A pre-vote changes
 * nothing unless a majority has lost the leader too. Confined to the event loop.
 */
final class ElectionTrigger {
  private final String localId;
  private final Supplier<RaftNodeImpl> node;
  private final TaskRunner runner;
  private final RaftScheduler scheduler;
  private final PeerNetwork network;
  private int silentTickCount;

  /** Whether this replica may still answer one rival's pre-vote request with its own. */
  private boolean mayPreempt;

  ElectionTrigger(
      String localId,
      Supplier<RaftNodeImpl> node,
      TaskRunner runner,
      RaftScheduler scheduler,
      PeerNetwork network) {
    this.localId = localId;
    this.node = node;
    this.runner = runner;
    this.scheduler = scheduler;
    this.network = network;
  }

  /** Records that {@code peerId} has sent entries, a snapshot or part of a large message. */
  void recordReplication(String peerId) {
    if (isLeader(peerId)) {
      silentTickCount = 0;
    }
  }

  void handleTick() {
    if (node.get().getLeaderEndpoint() == null || isLeader(localId)) {
      silentTickCount = 0;
    } else if (++silentTickCount >= RaftScheduler.LEADER_TIMEOUT_TICKS) {
      requestPreVotes();
    }
  }

  /** The kernel accepts the probe for a live leader, however busy that is. */
  void handleDisconnection(String peerId) {
    if (isLeader(peerId)) {
      network.probePeer(
          peerId,
          () ->
              runner.runTask(
                  () -> {
                    if (isLeader(peerId)) {
                      requestPreVotes();
                    }
                  }));
    }
  }

  /**
   * Followers notice a crash at the same instant, and would split their votes. The one with the
   * later log, or else the lower id, therefore repeats its own request in place of an answer.
   *
   * @return whether {@code request} must be dropped
   */
  boolean tryPreempt(PreVoteRequest request) {
    RaftNodeImpl raft = node.get();
    if (!mayPreempt || raft.state().preCandidateState() == null) {
      return false;
    }
    BaseLogEntry lastEntry = raft.state().log().lastLogOrSnapshotEntry();
    var local = new LogPosition(lastEntry.getTerm(), lastEntry.getIndex());
    var rival = new LogPosition(request.getLastLogTerm(), request.getLastLogIndex());
    boolean hasPriority =
        local.equals(rival)
            ? localId.compareTo(Endpoint.getIdOf(request.getSender())) < 0
            : rival.isBefore(local);
    if (hasPriority) {
      mayPreempt = false;
      raft.runPreVote();
    }
    return hasPriority;
  }

  private void requestPreVotes() {
    RaftNodeImpl raft = node.get();
    if (raft.getStatus() != RaftNodeStatus.INITIAL && raft.state().role() == RaftRole.FOLLOWER) {
      mayPreempt = true;
      scheduler.expireQuorumTimeout();
      raft.leader(null);
      raft.runPreVote();
    }
  }

  private boolean isLeader(String id) {
    return new Endpoint(id).equals(node.get().getLeaderEndpoint());
  }
}
