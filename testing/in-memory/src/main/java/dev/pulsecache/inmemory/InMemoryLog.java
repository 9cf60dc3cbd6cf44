package dev.pulsecache.inmemory;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.replication.CandidateOrder;
import dev.pulsecache.replication.ElectionPolicy;
import dev.pulsecache.replication.Member;
import dev.pulsecache.replication.NotLeaderException;
import dev.pulsecache.replication.PredecessorSilence;
import dev.pulsecache.replication.ReplicaSettings;
import dev.pulsecache.replication.ReplicatedLog;
import dev.pulsecache.replication.StateMachine;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A Raft replica with pre-votes and the real {@link ElectionPolicy} and {@link CandidateOrder}. Its
 * messages pass through the hosts' queues, so congestion causes elections. An append request
 * carries the leader's whole log by reference, so there is no log matching and no snapshot. Its
 * disk survives every crash.
 */
final class InMemoryLog implements ReplicatedLog {

  private static final int ELECTION_TIMEOUT_TICKS = 2;
  private static final int MAX_ELECTION_TIMEOUT_FACTOR = 16;

  /** What the warm-up of a real replica leaves uncompiled. */
  private static final long UNCOMPILED_LEADER_WORK_NS = 125_000_000;

  private enum BallotType {
    PRE_VOTE,
    VOTE
  }

  private static final class Ballot {
    final BallotType type;
    int voteCount;

    Ballot(BallotType type) {
      this.type = type;
    }
  }

  final InMemoryProcess process;

  private final String id;
  private final List<String> peerIds;
  private final long tickIntervalNs;
  private final StateMachine stateMachine;
  private final ElectionPolicy policy;
  private final PredecessorSilence silence;
  private final CandidateOrder candidates;

  /** The newest life of each member. It changes only between windows. */
  private final Map<String, InMemoryLog> replicasById;

  private final Map<InMemoryLog, TcpStream> streamsByPeer = new HashMap<>();
  private final Map<InMemoryLog, PacketCounter> packetCountersByPeer = new HashMap<>();
  private final CompletableFuture<Void> termination = new CompletableFuture<>();

  // These survive a restart.
  private long term;
  private @Nullable String votedId;
  private LogNode lastEntry = LogNode.EMPTY;
  private long wonElectionCount;

  private LogNode appliedEntry = LogNode.EMPTY;
  private volatile @Nullable String leaderId;
  private @Nullable InMemoryLeaderTerm leadership;
  private @Nullable Ballot ballot;
  private boolean isLeadershipReported;
  private boolean hasLed;

  private int electionTimeoutFactor = 1;
  private long electionDeadlineNs;

  InMemoryLog(
      ReplicaSettings settings,
      Map<String, InMemoryLog> replicasById,
      InMemoryProcess process,
      StateMachine stateMachine) {
    this.id = settings.localId();
    this.peerIds = settings.getPeerIds();
    this.tickIntervalNs = settings.leaderTimeout().toNanos() / ElectionPolicy.LEADER_TIMEOUT_TICKS;
    this.policy = new ElectionPolicy(peerIds, settings.leaseDuration());
    this.candidates = new CandidateOrder(settings);
    this.replicasById = replicasById;
    this.process = process;
    this.stateMachine = stateMachine;
    this.silence = new PredecessorSilence(process::getTimeNs);
    InMemoryLog previous = replicasById.get(id);
    if (previous != null) {
      term = previous.term;
      votedId = previous.votedId;
      lastEntry = previous.lastEntry;
      wonElectionCount = previous.wonElectionCount;
    } else if (settings.members().getFirst().id().equals(id)) {
      process.loop.execute(() -> startBallot(BallotType.PRE_VOTE));
    }
    restartElectionTimeout();
    process.loop.scheduleWithFixedDelay(this::handleTick, tickIntervalNs);
  }

  long getLastIndex() {
    return lastEntry.index;
  }

  long getWonElectionCount() {
    return wonElectionCount;
  }

  private void handleTick() {
    if (termination.isDone()) {
      return;
    }
    long tick = policy.advanceTick();
    candidates.advanceTick();
    for (String peerId : peerIds) {
      sendMessage(
          peerId,
          "Ping",
          peer -> {
            boolean isRefuser = peer.candidates.isTransferRefusedBy(peerId);
            peer.sendResponse(this, "Pong", () -> handlePong(peerId, tick, isRefuser));
          });
    }
    if (leadership != null && policy.shouldStepDown()) {
      becomeFollower();
    } else if (leadership != null) {
      leadership.sendHeartbeats();
    } else if (policy.isLeaderSilent() || hasLeaderExited()) {
      setLeader(null);
      candidates.recordLeaderFailure();
      startBallot(BallotType.PRE_VOTE);
    } else if (policy.isLeaderSlow()) {
      candidates.recordLeaderFailure();
      startBallot(BallotType.PRE_VOTE);
    } else if (leaderId == null && process.getTimeNs() >= electionDeadlineNs) {
      startBallot(BallotType.PRE_VOTE);
    }
  }

  private void handlePong(String peerId, long tick, boolean isRefuser) {
    policy.recordPong(peerId, tick);
    candidates.setTransferRefused(peerId, isRefuser);
  }

  /** A real follower sees its connection close, and a new one refused. */
  private boolean hasLeaderExited() {
    return leaderId != null && requireNonNull(replicasById.get(leaderId)).process.isStopped();
  }

  /** Runs {@code handler} on the peer's loop, after the peer has adopted this replica's term. */
  private void sendMessage(String peerId, String type, Consumer<InMemoryLog> handler) {
    InMemoryLog peer = replicasById.get(peerId);
    if (peer == null) {
      return;
    }
    long senderTerm = term;
    long messageNs = process.simulation.costs.frameNs();
    process.consumeCpu(messageNs);
    getPacketCounter(peer).recordWrite(type);
    streamsByPeer
        .computeIfAbsent(peer, _ -> new TcpStream(process, peer.process))
        .write(
            () -> {
              if (!peer.termination.isDone()) {
                peer.process.consumeCpu(messageNs);
                peer.getPacketCounter(this).recordRead(type);
                peer.policy.recordMessage(id);
                peer.adoptTerm(senderTerm);
                handler.accept(peer);
              }
            });
  }

  private PacketCounter getPacketCounter(InMemoryLog peer) {
    return packetCountersByPeer.computeIfAbsent(
        peer, _ -> new PacketCounter(process, peer.process));
  }

  /** Answers one life of a peer. */
  private void sendResponse(InMemoryLog requester, String type, Runnable handler) {
    sendMessage(
        requester.id,
        type,
        receiver -> {
          if (receiver.equals(requester)) {
            handler.run();
          }
        });
  }

  private void restartElectionTimeout() {
    double timeoutTicks =
        ELECTION_TIMEOUT_TICKS * electionTimeoutFactor * process.getRandom().nextDouble(1, 1.5);
    electionDeadlineNs = process.getTimeNs() + (long) (timeoutTicks * tickIntervalNs);
  }

  private void adoptTerm(long newTerm) {
    if (newTerm > term) {
      becomeFollower();
      term = newTerm;
      votedId = null;
    }
  }

  private void becomeFollower() {
    InMemoryLeaderTerm ended = leadership;
    leadership = null;
    ballot = null;
    setLeader(null);
    restartElectionTimeout();
    if (isLeadershipReported) {
      isLeadershipReported = false;
      stateMachine.onLeadershipStopped(term);
    }
    if (ended != null) {
      silence.recordContact();
      ended.failRounds();
    }
  }

  private void startBallot(BallotType type) {
    if (type != BallotType.PRE_VOTE) {
      adoptTerm(term + 1);
      votedId = id;
    }
    var started = new Ballot(type);
    ballot = started;
    long candidateTerm = term;
    LogNode candidateLog = lastEntry;
    for (String peerId : peerIds) {
      sendMessage(
          peerId,
          "VoteRequest",
          peer -> {
            if (type == BallotType.PRE_VOTE && peer.tryPreempt(id, candidateLog)) {
              return;
            }
            boolean isGranted = peer.handleVoteRequest(type, id, candidateTerm, candidateLog);
            long silenceNs = peer.silence.getLocalSilenceNs();
            peer.sendResponse(
                this,
                "VoteResponse",
                () -> {
                  if (isGranted && started.equals(ballot)) {
                    silence.recordVote(silenceNs);
                    handleVote(started);
                  }
                });
          });
    }
    restartElectionTimeout();
    electionTimeoutFactor = Math.min(2 * electionTimeoutFactor, MAX_ELECTION_TIMEOUT_FACTOR);
    handleVote(started);
  }

  private boolean tryPreempt(String rivalId, LogNode rivalLog) {
    boolean hasPriority =
        ballot != null
            && ballot.type == BallotType.PRE_VOTE
            && candidates.shouldPreempt(lastEntry.getPosition(), rivalId, rivalLog.getPosition());
    if (hasPriority) {
      startBallot(BallotType.PRE_VOTE);
    }
    return hasPriority;
  }

  private boolean handleVoteRequest(
      BallotType type, String candidateId, long candidateTerm, LogNode candidateLog) {
    if (candidateTerm < term || candidateLog.isBefore(lastEntry)) {
      return false;
    }
    if (type == BallotType.PRE_VOTE) {
      return leaderId == null || policy.isLeaderSlow();
    }
    if (votedId == null) {
      votedId = candidateId;
    }
    return candidateId.equals(votedId);
  }

  private void handleVote(Ballot answered) {
    if (!answered.equals(ballot) || ++answered.voteCount <= peerIds.size() / 2) {
      return;
    }
    if (answered.type == BallotType.PRE_VOTE) {
      startBallot(BallotType.VOTE);
      return;
    }
    setLeader(id);
    wonElectionCount++;
    if (!hasLed && term > 1) {
      process.startUncompiledCode(UNCOMPILED_LEADER_WORK_NS);
    }
    hasLed = true;
    lastEntry = lastEntry.appendEntry(term, new byte[0]);
    leadership = new InMemoryLeaderTerm(this, term, peerIds);
    var _ =
        leadership
            .startRound(false)
            .thenAccept(
                startedTerm -> {
                  isLeadershipReported = true;
                  process.loop.runTask(() -> stateMachine.onLeadershipStarted(startedTerm));
                });
  }

  private void setLeader(@Nullable String newLeaderId) {
    leaderId = newLeaderId;
    policy.recordLeader(newLeaderId, term);
    if (newLeaderId != null) {
      electionTimeoutFactor = policy.getTimeoutFactor();
      ballot = policy.isLeaderSlow() ? ballot : null;
    }
  }

  /** Sends the log to a follower, and runs {@code onAccepted} when it has confirmed that. */
  void sendAppendRequest(String followerId, Runnable onAccepted) {
    long leaderTerm = term;
    LogNode leaderLog = lastEntry;
    long commitIndex = appliedEntry.index;
    sendMessage(
        followerId,
        "AppendRequest",
        follower -> {
          boolean isAccepted = follower.handleAppendRequest(id, leaderTerm, leaderLog, commitIndex);
          follower.sendResponse(this, "AppendResponse", isAccepted ? onAccepted : () -> {});
        });
  }

  private boolean handleAppendRequest(
      String senderId, long leaderTerm, LogNode leaderLog, long commitIndex) {
    if (leaderTerm < term) {
      return false;
    }
    setLeader(senderId);
    policy.recordHeartbeat();
    silence.recordContact();
    if (lastEntry.isBefore(leaderLog)) {
      lastEntry = leaderLog;
      process.loop.blockFor(process.simulation.costs.diskSyncNs());
    }
    applyEntries(commitIndex);
    return true;
  }

  void applyEntries(long commitIndex) {
    if (commitIndex > appliedEntry.index) {
      for (LogNode entry : lastEntry.listEntries(appliedEntry.index, commitIndex)) {
        appliedEntry = entry;
        if (entry.data.length > 0) {
          stateMachine.applyEntry(entry.term, entry.index, entry.data);
        }
      }
    }
  }

  /** Starts a round for a new entry with {@code data}, or a leadership check if that is null. */
  private CompletableFuture<Long> startRound(byte @Nullable [] data) {
    if (leadership == null || !isLeadershipReported) {
      var refusal = new CompletableFuture<Long>();
      process.loop.execute(
          () -> refusal.completeExceptionally(new NotLeaderException(id + " does not lead")));
      return refusal;
    }
    if (data != null) {
      lastEntry = lastEntry.appendEntry(term, data);
    }
    return leadership.startRound(data == null);
  }

  @Override
  public CompletableFuture<Void> proposeEntry(byte[] data) {
    var applied = new CompletableFuture<Void>();
    var _ =
        startRound(data)
            .whenComplete(
                (_, failure) -> {
                  if (failure == null) {
                    applied.complete(null);
                  } else {
                    applied.completeExceptionally(failure);
                  }
                });
    return applied;
  }

  @Override
  public CompletableFuture<Long> checkLeadership() {
    return startRound(null);
  }

  @Override
  public void stepDown(long leaderTerm) {
    process.loop.execute(
        () -> {
          if (leadership != null && term == leaderTerm) {
            becomeFollower();
          }
        });
  }

  @Override
  public CompletableFuture<Void> transferLeadership(String memberId) {
    return checkLeadership()
        .thenAcceptAsync(
            leaderTerm -> {
              if (term != leaderTerm) {
                return;
              }
              becomeFollower();
              sendAppendRequest(memberId, () -> {});
              sendMessage(
                  memberId,
                  "TimeoutNow",
                  successor -> {
                    if (successor.term == leaderTerm) {
                      successor.startBallot(BallotType.VOTE);
                    }
                  });
            },
            process.loop);
  }

  @Override
  public List<String> getReadyFollowerIds() {
    return leadership == null
        ? List.of()
        : peerIds.stream()
            .filter(id -> policy.isResponsive(id) && !candidates.isTransferRefusedBy(id))
            .toList();
  }

  @Override
  public long getPredecessorSilenceNs() {
    return silence.getSilenceNs();
  }

  @Override
  public void setTransferRefused(boolean isRefused) {
    candidates.setTransferRefused(id, isRefused);
  }

  @Override
  public boolean isPeerDelayed(String memberId) {
    return policy.isDelayed(memberId);
  }

  /** Replicas find each other by id, so addresses do not matter. */
  @Override
  public void updateMembers(List<Member> members) {
    process.loop.execute(() -> candidates.updateMembers(members));
  }

  @Override
  public @Nullable String getLeaderId() {
    return leaderId;
  }

  @Override
  public boolean isReady() {
    return leaderId != null && policy.hasQuorum();
  }

  @Override
  public boolean hasRecentLeaderTimeout() {
    return policy.hasRecentTimeout();
  }

  @Override
  public boolean isLeaderDelayed() {
    return policy.isLeaderDelayed();
  }

  @Override
  public CompletableFuture<Void> getTermination() {
    return termination;
  }

  @Override
  public void stopAfterFailure(Throwable cause) {
    process.simulation.recordFailure(process, cause);
    stepDown(term);
    termination.completeExceptionally(cause);
  }

  @Override
  public void close() {
    process.loop.runUnlessStopped(this::becomeFollower);
    termination.complete(null);
  }
}
