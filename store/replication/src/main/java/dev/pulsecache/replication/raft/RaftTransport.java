package dev.pulsecache.replication.raft;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.protocol.ClusterVersion;
import dev.pulsecache.replication.CandidateOrder;
import dev.pulsecache.replication.ElectionPolicy;
import dev.pulsecache.replication.PredecessorSilence;
import dev.pulsecache.replication.ReplicaSettings;
import dev.pulsecache.replication.disk.DataDirectory;
import dev.pulsecache.replication.disk.SnapshotFile;
import dev.pulsecache.replication.network.PeerNetwork;
import dev.pulsecache.transport.ChannelFactory;
import dev.pulsecache.transport.IoLoop;
import dev.pulsecache.transport.SystemClock;
import io.microraft.RaftEndpoint;
import io.microraft.RaftRole;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.InstallSnapshotResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteResponse;
import io.microraft.transport.Transport;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries messages between MicroRaft and the {@link PeerNetwork}, through the {@link RecoveryGate}.
 * Confined to the event loop.
 */
final class RaftTransport implements Transport, PeerNetwork.Listener {
  private static final Logger logger = LoggerFactory.getLogger(RaftTransport.class);
  private static final byte[] NO_CHUNK = {};
  private static final int MAX_REQUEST_INTERVAL_TICKS = 3;

  /** What this replica, as leader, last exchanged with a peer. */
  private static final class SendState {
    final AppendPipeline pipeline = new AppendPipeline();
    long requestTick;
    long chunkSequenceNumber;
    int chunkTerm;

    /** From the first chunk of a snapshot until the peer has the later entries too. */
    boolean isCatchingUp;
  }

  private final Supplier<RaftCore> core;
  private final DataDirectory directory;
  private final VersionAdoption versions;
  private final TaskRunner runner;
  private final RaftScheduler scheduler;
  private final RaftStorage storage;
  private final LogCompactor compactor;
  private final ElectionPolicy policy;
  private final RaftModels models;
  private final MessageCodec codec;
  private final PeerNetwork network;
  private final RecoveryGate gate;
  private final ElectionTrigger elections;
  private final FollowerLag lag = new FollowerLag();
  private final Map<String, SendState> sendStates = new HashMap<>();
  private final PredecessorSilence silence =
      new PredecessorSilence(SystemClock.INSTANCE::getMonotonicNs);
  private final CandidateOrder candidates;
  private final String localId;

  RaftTransport(
      ReplicaSettings settings,
      IoLoop loop,
      ChannelFactory channelFactory,
      DataDirectory directory,
      RaftModels models,
      Supplier<RaftCore> core,
      TaskRunner runner,
      RaftScheduler scheduler,
      RaftStorage storage,
      LogCompactor compactor,
      ElectionPolicy policy,
      TaskRunner.Task dataReset,
      Consumer<ClusterVersion> versionListener)
      throws IOException {
    this.core = core;
    this.directory = directory;
    this.runner = runner;
    this.scheduler = scheduler;
    this.storage = storage;
    this.compactor = compactor;
    this.policy = policy;
    codec = new MessageCodec(settings.groupId(), models);
    network = new PeerNetwork(settings, loop, channelFactory, this);
    versions = new VersionAdoption(directory, network, versionListener);
    gate =
        new RecoveryGate(
            settings,
            core,
            directory,
            storage,
            this::sendMessage,
            network,
            this::addVoter,
            silence::recordContact,
            dataReset,
            versions,
            new CommitRecorder(settings, runner));
    localId = settings.localId();
    candidates = new CandidateOrder(settings);
    elections = new ElectionTrigger(localId, core, runner, scheduler, network, policy, candidates);
    this.models = models;
    directory.getPeerIds().forEach(id -> sendStates.put(id, new SendState()));
  }

  /** Makes MicroRaft count {@code peerId}, which the directory lists already. */
  private void addVoter(String peerId) {
    sendStates.put(peerId, new SendState());
    policy.addPeer(peerId);
    core.get().addVoter(peerId, models.getMembersView());
  }

  PeerNetwork getNetwork() {
    return network;
  }

  VersionAdoption getVersions() {
    return versions;
  }

  RecoveryGate getGate() {
    return gate;
  }

  /** See {@link FollowerLag}. Thread-safe. */
  boolean isCaughtUp() {
    return lag.isCaughtUp();
  }

  PredecessorSilence getSilence() {
    return silence;
  }

  CandidateOrder getCandidates() {
    return candidates;
  }

  void forceElection() {
    if (gate.isRecovered() && lag.isCaughtUp()) {
      elections.forceElection();
    }
  }

  /**
   * Returns the least match index below {@code commitIndex} of a follower that got a snapshot
   * chunk.
   */
  long findCatchUpIndex(long commitIndex) {
    long index = LogCompactor.NO_FOLLOWER;
    for (String peerId : sendStates.keySet()) {
      RaftCore.Follower follower = core.get().findFollower(peerId);
      SendState sent = getSendState(peerId);
      if (follower == null || follower.getMatchIndex() >= commitIndex) {
        sent.isCatchingUp = false;
      } else if (sent.isCatchingUp) {
        index = Math.min(index, follower.getMatchIndex());
      }
    }
    return index;
  }

  void handleTick() throws IOException {
    network.connectPeers();
    gate.handleTick();
    var ping = new PeerMessage.Ping(policy.advanceTick());
    if (!core.get().isLeader()) {
      lag.recordPing(ping.tick());
    } else {
      lag.recordLeadership();
    }
    elections.handleTick();
    for (String peerId : sendStates.keySet()) {
      sendMessage(peerId, ping);
      sendOverdueRequest(peerId);
    }
  }

  /**
   * While a request is unanswered, MicroRaft sends the next after a chain of up to eight timers. On
   * a busy event loop that outlasts the follower's timeout.
   */
  private void sendOverdueRequest(String peerId) {
    RaftCore.Follower follower = core.get().findFollower(peerId);
    if (follower != null
        && network.isWritable(peerId)
        && scheduler.getTickCount() - getSendState(peerId).requestTick
            >= MAX_REQUEST_INTERVAL_TICKS) {
      follower.endBackoff();
      follower.sendAppendRequest();
    }
  }

  @Override
  public void send(RaftEndpoint target, RaftMessage message) {
    if (runner.isStopped() || !gate.isAllowed(message)) {
      return;
    }
    String peerId = MemberEndpoint.getIdOf(target);
    switch (message) {
      case AppendEntriesRequest request -> sendAppendRequest(peerId, request);
      case InstallSnapshotRequest request ->
          runner.runTask(() -> sendSnapshotRequest(peerId, request));
      default -> sendRaftMessage(peerId, message, NO_CHUNK);
    }
  }

  @Override
  public boolean isReachable(RaftEndpoint endpoint) {
    return network.isWritable(MemberEndpoint.getIdOf(endpoint));
  }

  @Override
  public @Nullable UUID getStartId() {
    IncarnationHandshake.State state = gate.getRegistration().getState();
    return state.phase() == IncarnationHandshake.Phase.REGISTERED ? state.getStartId() : null;
  }

  @Override
  public boolean isReplaced(String peerId, UUID startId) {
    return gate.getRegistration().isReplaced(peerId, startId);
  }

  @Override
  public boolean isCurrent(String peerId) {
    return gate.getRegistration().isCurrent(peerId);
  }

  @Override
  public @Nullable UUID findPeerStartId(String peerId) {
    return directory.getStartIds().peerIds().get(peerId);
  }

  @Override
  public ClusterVersion getClusterVersion() {
    return directory.getClusterVersion();
  }

  @Override
  public void onClusterVersion(String peerId, ClusterVersion version) {
    versions.recordPeerVersion(peerId, version);
    if (isCurrent(peerId)) {
      runner.runTask(() -> versions.adoptPeerVersion(peerId));
    }
  }

  @Override
  public void onConnected(String peerId) {
    versions.recordPeerVersion(peerId, ClusterVersion.OLDEST);
    runner.runTask(() -> gate.handleConnection(peerId));
  }

  @Override
  public void onDisconnected(String peerId) {
    if (sendStates.containsKey(peerId)) {
      getSendState(peerId).isCatchingUp = false;
      elections.handleDisconnection(peerId);
    }
  }

  @Override
  public void onPartialMessage(String peerId) {
    if (sendStates.containsKey(peerId)) {
      elections.recordLargeTransfer(peerId);
    }
  }

  @Override
  public void onMessage(String peerId, ByteBuf input) {
    PeerMessage message = codec.decodeMessage(peerId, input);
    runner.runTask(
        () -> {
          switch (message) {
            case PeerMessage.Pong _, PeerMessage.Raft _
                when !sendStates.containsKey(peerId)
                    || !gate.getRegistration().isCurrent(peerId) -> {}
            case PeerMessage.Ping(long tick) -> answerPing(peerId, tick);
            case PeerMessage.Pong pong -> handlePong(peerId, pong);
            case PeerMessage.Raft raft -> handleRaftMessage(raft);
            case PeerMessage.StatusRequest request -> gate.handleStatusRequest(peerId, request);
            case PeerMessage.StatusResponse response -> gate.handleStatusResponse(peerId, response);
          }
        });
  }

  /** Until its node has started, a replica is part of no majority. */
  private void answerPing(String peerId, long tick) {
    if (core.get().hasStarted()) {
      sendMessage(
          peerId,
          new PeerMessage.Pong(
              tick,
              core.get().getCommitIndex(),
              storage.getSyncedIndex(),
              candidates.isTransferRefusedBy(localId)));
    }
  }

  private void handlePong(String peerId, PeerMessage.Pong pong) {
    policy.recordPong(peerId, pong.tick());
    candidates.setTransferRefused(peerId, pong.refusesTransfer());
    storage.recordPeerIndex(peerId, Math.min(pong.commitIndex(), pong.syncedIndex()));
    if (peerId.equals(core.get().getLeaderId())) {
      lag.recordLeaderPong(pong.tick(), pong.commitIndex());
      lag.recordLastIndex(getLastLogIndex());
    }
  }

  private void handleRaftMessage(PeerMessage.Raft envelope) throws IOException {
    RaftMessage message = envelope.message();
    String senderId = MemberEndpoint.getIdOf(message.getSender());
    long senderLastIndex = envelope.lastLogIndex();
    policy.recordMessage(senderId);
    if (!gate.isAllowed(message) || (gate.isRecovered() && !elections.admitMessage(message))) {
      return;
    }
    RaftCore raft = core.get();
    boolean isFromLeader =
        message instanceof AppendEntriesRequest || message instanceof InstallSnapshotRequest;
    if (isFromLeader && message.getTerm() >= raft.getTerm()) {
      silence.recordContact();
    } else if (message instanceof VoteResponse vote
        && vote.isGranted()
        && raft.getRole() == RaftRole.CANDIDATE) {
      silence.recordVote(envelope.silenceNs());
    }
    RaftCore.Follower follower =
        message.getTerm() == raft.getTerm() ? raft.findFollower(senderId) : null;
    if (follower != null
        && message instanceof AppendEntriesSuccessResponse response
        && response.getLastLogIndex() > getLastLogIndex()) {
      // A MicroRaft follower acknowledges its own commit index without comparing the entries.
      logger.error(
          "{} ignores {} until it restarts, because it has acknowledged index {} of a log that ends at {}. Its data is not this shard's; move it away",
          localId,
          senderId,
          response.getLastLogIndex(),
          getLastLogIndex());
      gate.excludePeer(senderId);
      return;
    }
    if (follower != null && message instanceof AppendEntriesFailureResponse) {
      getSendState(senderId).pipeline.recordRefusal(follower);
    }
    if (follower != null && message instanceof InstallSnapshotResponse response) {
      handleChunkRequest(follower, response);
    } else if (follower != null
        && message instanceof AppendEntriesFailureResponse
        && senderLastIndex + 1 < follower.getNextIndex()) {
      // MicroRaft would search for the end of the follower's log one round trip per entry.
      follower.setNextIndex(senderLastIndex + 1);
      follower.endBackoff();
      follower.sendAppendRequest();
    } else if (message instanceof AppendEntriesRequest request
        && compactor.isFull(RaftModels.countBytes(request.getLogEntries()))) {
      raft.getNode().handle(RaftModels.createHeartbeat(request));
    } else {
      raft.getNode().handle(message);
    }
    if (isFromLeader) {
      elections.recordHeartbeat(senderId);
    }
    if (message instanceof InstallSnapshotRequest request
        && request.getSnapshotIndex() > getLastLogIndex()) {
      lag.recordMissingSnapshot();
    }
    if (!runner.isStopped()) {
      if (follower != null && message instanceof AppendEntriesSuccessResponse) {
        sendMissingEntries(senderId);
      }
      gate.checkProgress();
    }
  }

  /**
   * MicroRaft sends nothing after the response to an empty request, so an entry that was appended
   * during a leadership check would wait for the next heartbeat.
   */
  private void sendMissingEntries(String peerId) {
    RaftCore.Follower follower = core.get().findFollower(peerId);
    if (follower != null && follower.getNextIndex() <= getLastLogIndex()) {
      follower.sendAppendRequest();
    }
  }

  /**
   * Replaces MicroRaft's handler, which ignores a response that arrives after a retransmission and
   * so never finishes a transfer whose round trip exceeds two ticks.
   */
  private void handleChunkRequest(RaftCore.Follower follower, InstallSnapshotResponse response) {
    SendState sent = getSendState(MemberEndpoint.getIdOf(response.getSender()));
    long sequenceNumber = response.getFlowControlSequenceNumber();
    follower.recordResponse(sequenceNumber);
    if (sent.chunkTerm != response.getTerm() || sequenceNumber >= sent.chunkSequenceNumber) {
      follower.endBackoff();
      follower.sendSnapshotChunk(
          response.getSnapshotIndex(), response.getRequestedSnapshotChunkIndex());
    }
    follower.acknowledgeQuery(response.getQuerySequenceNumber());
  }

  private void sendAppendRequest(String peerId, AppendEntriesRequest request) {
    SendState sent = getSendState(peerId);
    RaftCore.Follower follower = core.get().findFollower(peerId);
    if (follower != null && network.isWritable(peerId)) {
      boolean isHeartbeatDue = sent.requestTick != scheduler.getTickCount();
      AppendEntriesRequest trimmed = sent.pipeline.trimRequest(request, follower, isHeartbeatDue);
      if (trimmed != null) {
        sent.requestTick = scheduler.getTickCount();
        sendRaftMessage(peerId, trimmed, NO_CHUNK);
      }
    }
  }

  private void sendSnapshotRequest(String peerId, InstallSnapshotRequest request) {
    SnapshotFile snapshot = storage.findSnapshot(request.getSnapshotIndex());
    if (snapshot == null || !network.isWritable(peerId)) {
      return; // MicroRaft retries, and LogCompactor replaces a placeholder by a file.
    }
    SendState sent = getSendState(peerId);
    sent.requestTick = scheduler.getTickCount();
    SnapshotChunk chunk = request.getSnapshotChunk();
    if (chunk == null) {
      sendRaftMessage(peerId, request, NO_CHUNK);
    } else {
      sent.isCatchingUp = true;
      compactor.setCatchUpIndex(0);
      sent.chunkTerm = request.getTerm();
      sent.chunkSequenceNumber = request.getFlowControlSequenceNumber();
      try {
        sendRaftMessage(peerId, request, snapshot.readChunk(chunk.getSnapshotChunkIndex()));
      } catch (IOException e) {
        replaceSnapshot(snapshot, e);
      }
    }
  }

  /**
   * The state in memory is intact, so it replaces the file. An empty entry gives the new snapshot a
   * higher index, which makes the follower discard the chunks of the damaged one.
   */
  private void replaceSnapshot(SnapshotFile snapshot, IOException cause) {
    if (compactor.markDamaged(snapshot)) {
      logger.error(
          "Writing a new snapshot, because {} is damaged: {}", snapshot.path(), cause.toString());
      scheduler.submit(
          () -> {
            var _ = core.get().getNode().replicate(new byte[0]);
          });
    }
  }

  private void sendRaftMessage(String peerId, RaftMessage message, byte[] chunk) {
    long silenceNs = message instanceof VoteResponse ? silence.getLocalSilenceNs() : 0;
    sendMessage(peerId, new PeerMessage.Raft(getLastLogIndex(), chunk, message, silenceNs));
  }

  private void sendMessage(String peerId, PeerMessage message) {
    network.sendMessage(peerId, output -> MessageCodec.encodeMessage(message, output));
  }

  private SendState getSendState(String peerId) {
    return requireNonNull(sendStates.get(peerId));
  }

  private long getLastLogIndex() {
    return core.get().getLog().getLastIndex();
  }
}
