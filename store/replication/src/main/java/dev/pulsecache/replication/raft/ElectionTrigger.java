package dev.pulsecache.replication.raft;

import dev.pulsecache.replication.CandidateOrder;
import dev.pulsecache.replication.ElectionPolicy;
import dev.pulsecache.replication.LogPosition;
import dev.pulsecache.replication.network.PeerNetwork;
import io.microraft.RaftNodeStatus;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.LeaderState;
import io.microraft.model.log.BaseLogEntry;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteRequest;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies the {@link ElectionPolicy} to MicroRaft, in place of its own timeouts. A follower also
 * asks for pre-votes when the leader's connection has closed and its address refuses a new one. A
 * pre-vote changes nothing unless a majority agrees. Confined to the event loop.
 */
final class ElectionTrigger {
  private static final Logger logger = LoggerFactory.getLogger(ElectionTrigger.class);

  /** A response with it restarts MicroRaft's timeout, and acknowledges nothing. */
  private static final long UNUSED_SEQUENCE_NUMBER = -1;

  private final String localId;
  private final Supplier<RaftNodeImpl> node;
  private final TaskRunner runner;
  private final RaftScheduler scheduler;
  private final PeerNetwork network;
  private final ElectionPolicy policy;
  private final CandidateOrder candidates;

  ElectionTrigger(
      String localId,
      Supplier<RaftNodeImpl> node,
      TaskRunner runner,
      RaftScheduler scheduler,
      PeerNetwork network,
      ElectionPolicy policy,
      CandidateOrder candidates) {
    this.localId = localId;
    this.node = node;
    this.runner = runner;
    this.scheduler = scheduler;
    this.network = network;
    this.policy = policy;
    this.candidates = candidates;
  }

  void recordHeartbeat(String peerId) {
    if (isLeader(peerId)) {
      policy.recordHeartbeat();
    }
  }

  void recordLargeTransfer(String peerId) {
    policy.recordMessage(peerId);
    if (isLeader(peerId)) {
      policy.recordLargeTransfer();
    }
  }

  void handleTick() {
    candidates.advanceTick();
    RaftNodeImpl raft = node.get();
    LeaderState leader = raft.state().leaderState();
    if (leader != null && policy.shouldStepDown()) {
      raft.toFollower(raft.state().term());
    } else if (leader != null) {
      for (FollowerState follower : leader.getFollowerStates().values()) {
        follower.responseReceived(UNUSED_SEQUENCE_NUMBER, raft.getClock().millis());
      }
    } else if (policy.isLeaderSilent()) {
      logger.info("{} asks for an election: the leader is silent", localId);
      requestPreVotes();
    } else if (raft.getLeaderEndpoint() != null) {
      raft.leaderHeartbeatReceived();
      if (policy.isLeaderSlow()) {
        candidates.recordLeaderFailure();
        raft.preCandidate();
      }
    }
  }

  /** Starts an election that the leader does not prevent, as at the end of a transfer. */
  void forceElection() {
    RaftNodeImpl raft = node.get();
    if (raft.state().role() == RaftRole.FOLLOWER) {
      logger.warn("{} starts an election: the leader's link address is unreachable", localId);
      raft.leader(null);
      raft.toCandidate(/* sticky= */ false);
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

  /** Precedes MicroRaft's handler of {@code message}. Returns false if that must not run. */
  boolean admitMessage(RaftMessage message) {
    if (message instanceof PreVoteRequest request) {
      if (policy.isLeaderSlow()) {
        scheduler.expireHeartbeatTimeout();
      }
      return !tryPreempt(request);
    }
    RaftNodeImpl raft = node.get();
    if (message instanceof PreVoteResponse response
        && response.isGranted()
        && policy.isLeaderSlow()) {
      raft.leader(null);
    } else if (message instanceof PreVoteResponse
        && raft.getLeaderEndpoint() == null
        && message.getTerm() > raft.state().term() + 1) {
      // MicroRaft would repeat its outdated request forever, although it may have the only full
      // log.
      raft.toFollower(message.getTerm());
      raft.runPreVote();
      return false;
    } else if (message instanceof VoteRequest && raft.state().role() != RaftRole.LEADER) {
      // The candidate's term ends the leader's in any case, so a refusal only prolongs the
      // election.
      scheduler.expireHeartbeatTimeout();
    }
    return true;
  }

  /** Returns whether {@code request} must be dropped. See {@link CandidateOrder}. */
  private boolean tryPreempt(PreVoteRequest request) {
    RaftNodeImpl raft = node.get();
    if (raft.state().preCandidateState() == null) {
      return false;
    }
    BaseLogEntry lastEntry = raft.state().log().lastLogOrSnapshotEntry();
    var local = new LogPosition(lastEntry.getTerm(), lastEntry.getIndex());
    var remote = new LogPosition(request.getLastLogTerm(), request.getLastLogIndex());
    boolean hasPriority =
        candidates.shouldPreempt(local, MemberEndpoint.getIdOf(request.getSender()), remote);
    if (hasPriority) {
      raft.preCandidate();
    }
    return hasPriority;
  }

  private void requestPreVotes() {
    RaftNodeImpl raft = node.get();
    if (raft.getStatus() != RaftNodeStatus.INITIAL && raft.state().role() == RaftRole.FOLLOWER) {
      candidates.recordLeaderFailure();
      scheduler.expireHeartbeatTimeout();
      raft.leader(null);
      raft.runPreVote();
    }
  }

  private boolean isLeader(String id) {
    return new MemberEndpoint(id).equals(node.get().getLeaderEndpoint());
  }
}
