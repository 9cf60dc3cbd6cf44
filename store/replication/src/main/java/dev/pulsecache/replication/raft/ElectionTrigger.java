package dev.pulsecache.replication.raft;

import dev.pulsecache.replication.CandidateOrder;
import dev.pulsecache.replication.ElectionPolicy;
import dev.pulsecache.replication.LogPosition;
import dev.pulsecache.replication.network.PeerNetwork;
import io.microraft.RaftRole;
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

  private final String localId;
  private final Supplier<RaftCore> core;
  private final TaskRunner runner;
  private final RaftScheduler scheduler;
  private final PeerNetwork network;
  private final ElectionPolicy policy;
  private final CandidateOrder candidates;

  ElectionTrigger(
      String localId,
      Supplier<RaftCore> core,
      TaskRunner runner,
      RaftScheduler scheduler,
      PeerNetwork network,
      ElectionPolicy policy,
      CandidateOrder candidates) {
    this.localId = localId;
    this.core = core;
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
    RaftCore raft = core.get();
    if (raft.isLeader() && policy.shouldStepDown()) {
      raft.becomeFollower(raft.getTerm());
    } else if (raft.isLeader()) {
      raft.recordFollowerHeartbeats();
    } else if (policy.isLeaderSilent()) {
      logger.info("{} asks for an election: the leader is silent", localId);
      requestPreVotes();
    } else if (raft.getLeaderId() != null) {
      raft.recordLeaderHeartbeat();
      if (policy.isLeaderSlow()) {
        candidates.recordLeaderFailure();
        raft.sendPreVoteRequests();
      }
    }
  }

  /** Starts an election that the leader does not prevent, as at the end of a transfer. */
  void forceElection() {
    RaftCore raft = core.get();
    if (raft.getRole() == RaftRole.FOLLOWER) {
      logger.warn("{} starts an election: the leader's link address is unreachable", localId);
      raft.forceElection();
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
    RaftCore raft = core.get();
    if (message instanceof PreVoteResponse response
        && response.isGranted()
        && policy.isLeaderSlow()) {
      raft.forgetLeader();
    } else if (message instanceof PreVoteResponse
        && raft.getLeaderId() == null
        && message.getTerm() > raft.getTerm() + 1) {
      // MicroRaft would repeat its outdated request forever, although it may have the only full
      // log.
      raft.becomeFollower(message.getTerm());
      raft.runPreVote();
      return false;
    } else if (message instanceof VoteRequest && raft.getRole() != RaftRole.LEADER) {
      // The candidate's term ends the leader's in any case, so a refusal only prolongs the
      // election.
      scheduler.expireHeartbeatTimeout();
    }
    return true;
  }

  /** Returns whether {@code request} must be dropped. See {@link CandidateOrder}. */
  private boolean tryPreempt(PreVoteRequest request) {
    RaftCore raft = core.get();
    if (!raft.isPreCandidate()) {
      return false;
    }
    LogPosition local = raft.getLog().getLastPosition();
    var remote = new LogPosition(request.getLastLogTerm(), request.getLastLogIndex());
    boolean hasPriority =
        candidates.shouldPreempt(local, MemberEndpoint.getIdOf(request.getSender()), remote);
    if (hasPriority) {
      raft.sendPreVoteRequests();
    }
    return hasPriority;
  }

  private void requestPreVotes() {
    RaftCore raft = core.get();
    if (raft.hasStarted() && raft.getRole() == RaftRole.FOLLOWER) {
      candidates.recordLeaderFailure();
      scheduler.expireHeartbeatTimeout();
      raft.forgetLeader();
      raft.runPreVote();
    }
  }

  private boolean isLeader(String id) {
    return id.equals(core.get().getLeaderId());
  }
}
