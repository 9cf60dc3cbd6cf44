package dev.pulsecache.replication.raft;

import dev.pulsecache.replication.ReplicaSettings;
import dev.pulsecache.replication.disk.DataDirectory;
import io.microraft.RaftNodeStatus;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.RaftState;
import io.microraft.model.log.BaseLogEntry;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.TriggerLeaderElectionRequest;
import io.microraft.model.message.VoteRequest;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs {@link Recovery}: exchanges statuses, starts the Raft node once a bound is known, and
 * filters elections until the log has reached that bound. Confined to the event loop.
 */
final class RecoveryGate {
  private static final Logger logger = LoggerFactory.getLogger(RecoveryGate.class);
  private static final int WARNING_INTERVAL_TICKS = 100;

  private final String localId;
  private final Supplier<RaftNodeImpl> node;
  private final DataDirectory directory;
  private final BiConsumer<String, PeerMessage> sender;
  private final Supplier<String> members;
  private final Recovery recovery;
  private final boolean quarantined;
  private volatile boolean recovered;
  private long tickCount;

  /** While it is incomplete, this replica may create the group. */
  private CompletableFuture<Boolean> creation = CompletableFuture.completedFuture(false);

  RecoveryGate(
      ReplicaSettings settings,
      Supplier<RaftNodeImpl> node,
      DataDirectory directory,
      BiConsumer<String, PeerMessage> sender,
      Supplier<String> members)
      throws IOException {
    this.localId = settings.localId();
    this.node = node;
    this.directory = directory;
    this.sender = sender;
    this.members = members;
    recovery = new Recovery(settings.getPeerIds());
    quarantined = directory.hasQuarantinedFiles();
  }

  /** Thread-safe. */
  boolean isRecovered() {
    return recovered;
  }

  long getRecoveryEpoch() {
    return recovery.getRecoveryEpoch();
  }

  /** Implements {@link dev.pulsecache.replication.ReplicatedLog#createGroup}. */
  void createGroup(CompletableFuture<Boolean> result) {
    if (recovered) {
      result.complete(false);
    } else if (creation.isDone()) {
      creation = result;
    } else {
      var _ = creation.thenAccept(result::complete);
    }
  }

  /** Returns whether {@code message} may be sent or received. */
  boolean isAllowed(RaftMessage message) {
    return recovered
        || switch (message) {
          case PreVoteRequest request ->
              recovery.isElectable(
                  new LogPosition(request.getLastLogTerm(), request.getLastLogIndex()));
          case VoteRequest request ->
              recovery.isElectable(
                  new LogPosition(request.getLastLogTerm(), request.getLastLogIndex()));
          case TriggerLeaderElectionRequest _ -> false;
          default -> recovery.getBound() != null;
        };
  }

  void handleTick() throws IOException {
    if (!recovered && ++tickCount % WARNING_INTERVAL_TICKS == 0) {
      logProgress();
    }
    requestStatuses();
  }

  /** Asks the peers that have not answered in the current round. */
  void requestStatuses() throws IOException {
    if (!recovered) {
      for (String peerId : recovery.getPendingPeerIds()) {
        sender.accept(
            peerId, new PeerMessage.StatusRequest(recovery.getRound(), getRecoveryEpoch()));
      }
      finishRoundIfAnswered();
    }
  }

  void handleStatusRequest(String peerId, PeerMessage.StatusRequest request) {
    recovery.raiseRecoveryEpoch(request.recoveryEpoch());
    sender.accept(peerId, new PeerMessage.StatusResponse(request.round(), getLocalStatus()));
  }

  void handleStatusResponse(String peerId, PeerMessage.StatusResponse response) throws IOException {
    // With an outdated address, this replica could form a second majority with a replaced one.
    if (!recovered && response.status().members().equals(members.get())) {
      recovery.addResponse(peerId, response.round(), response.status());
      finishRoundIfAnswered();
    }
  }

  /** Ends the recovery if the log, which a follower syncs as it appends, has reached the bound. */
  void checkProgress() throws IOException {
    if (!recovered && recovery.isElectable(getLastEntry())) {
      directory.markComplete();
      recovered = true;
      logger.info("{} has caught up at log index {}", localId, getLastEntry().index());
    }
  }

  private void finishRoundIfAnswered() throws IOException {
    if (!recovery.getPendingPeerIds().isEmpty()) {
      return;
    }
    boolean firstRound = recovery.getRound() == 1;
    recovery.finishRound(getLocalStatus(), !creation.isDone());
    checkProgress();
    Recovery.Bound bound = recovery.getBound();
    if (bound != null && recovery.isGroupEmpty()) {
      logger.warn("{} creates a new, empty shard, because no replica has data", localId);
      creation.complete(true);
    } else if (bound != null || recovery.isMajorityLost()) {
      creation.complete(false);
    }
    if (firstRound) {
      requestStatuses();
    } else if (bound != null && node.get().getStatus() == RaftNodeStatus.INITIAL) {
      startNode(bound.term());
    }
  }

  private void startNode(int term) {
    RaftState state = node.get().state();
    state.toFollower(term);
    if (state.votedEndpoint() == null) {
      // A vote for itself, which it never counts, keeps the replica from voting again in this term.
      state.grantVote(term, state.localEndpoint());
    }
    node.get().start().join();
  }

  private ReplicaStatus getLocalStatus() {
    return new ReplicaStatus(
        node.get().state().term(),
        getLastEntry(),
        recovered || directory.isComplete(),
        quarantined,
        recovered,
        getRecoveryEpoch(),
        members.get());
  }

  private LogPosition getLastEntry() {
    BaseLogEntry entry = node.get().state().log().lastLogOrSnapshotEntry();
    return new LogPosition(entry.getTerm(), entry.getIndex());
  }

  private void logProgress() {
    Recovery.Bound bound = recovery.getBound();
    if (bound != null) {
      logger.warn("{} is at {} and must reach {}", localId, getLastEntry(), bound.lastEntry());
    } else if (recovery.isGroupEmpty()) {
      logger.error(
          "{} does not serve, because the data directories of all replicas of its shard are empty."
              + " If the shard is new, run pulse store init. Otherwise stop the replicas, and mount or restore their directories",
          localId);
    } else if (recovery.isMajorityLost()) {
      logger.error(
          "{} cannot recover: a majority of its shard's replicas have lost their data, so acknowledged writes may be missing."
              + " Restore their data directories, or accept the loss by deleting {} and the same file of the other replicas",
          localId,
          directory.getIncompleteMarker());
    } else {
      logger.warn(
          "{} cannot vote until {} are running, reachable and configured with the members {}",
          localId,
          recovery.getPendingPeerIds(),
          members.get());
    }
  }
}
