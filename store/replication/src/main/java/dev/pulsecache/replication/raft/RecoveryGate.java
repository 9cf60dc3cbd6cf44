package dev.pulsecache.replication.raft;

import dev.pulsecache.protocol.ClusterVersion;
import dev.pulsecache.replication.LogPosition;
import dev.pulsecache.replication.ReplicaSettings;
import dev.pulsecache.replication.disk.DataDirectory;
import dev.pulsecache.replication.disk.DiskProof;
import dev.pulsecache.replication.disk.LossAcceptance;
import dev.pulsecache.replication.disk.StartIds;
import dev.pulsecache.replication.disk.SyncRecord;
import dev.pulsecache.replication.network.PeerNetwork;
import dev.pulsecache.replication.raft.ReplicaStatus.Creation;
import io.microraft.RaftRole;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.TriggerLeaderElectionRequest;
import io.microraft.model.message.VoteRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs {@link Recovery}: exchanges statuses, starts the Raft node once a bound is known, and
 * filters elections until the log has reached that bound. Confined to the event loop.
 */
final class RecoveryGate {
  private static final Logger logger = LoggerFactory.getLogger(RecoveryGate.class);
  private static final int WARNING_INTERVAL_TICKS = 100;

  /** For this long, a start waits for all peers, because each may expose an old disk. */
  private static final int PEER_WAIT_TICKS = 5;

  /** The wait if no peer is running, because then the others are probably starting too. */
  private static final int JOINT_START_WAIT_TICKS = 100;

  /** For this long, a replica waits for its peers to be told to accept a loss as well. */
  private static final int ACCEPTANCE_TICKS = 100;

  private final String localId;
  private final String groupId;
  private final Supplier<RaftCore> core;
  private final DataDirectory directory;
  private final RaftStorage storage;
  private final BiConsumer<String, PeerMessage> sender;
  private final PeerNetwork network;
  private final Consumer<String> voterListener;
  private final GroupGrowth growth = new GroupGrowth();
  private final Runnable joinListener;
  private final Recovery recovery;
  private final SyncRecord.Comparison recordComparison;

  /** {@link #recordComparison}, unless the proof exposes the data. */
  private final SyncRecord.Comparison syncRecord;

  private final boolean keepsProof;
  private final long recordedStartNumber;
  private final @Nullable LossAcceptance storedAcceptance;
  private final boolean wasToldToAcceptLoss;
  private final IncarnationHandshake registration;
  private final TaskRunner.Task dataReset;
  private final VersionAdoption versions;
  private final CommitRecorder commits;
  private List<String> peerIds;
  private @Nullable LogTail logTail;
  private boolean quarantined;
  private boolean hasProof;

  /** Whether the data is {@linkplain DataDirectory#isOriginal original}, and has its proof. */
  private final boolean continuesOriginal;

  private DiskEvidence.Verdict lastVerdict = DiskEvidence.Verdict.UNDECIDED;
  private volatile boolean recovered;
  private long tickCount;
  private long acceptanceEndTick;
  private boolean isCreationPermitted;
  private boolean isCreating;

  /** Whether the request that created the group had timed out, so that its retry must say so. */
  private boolean isCreationUnreported;

  /** The members whose data or process prevented progress in the last round. */
  private List<String> unverifiedIds = List.of();

  private List<String> unregisteredIds = List.of();
  private List<String> conflicts = List.of();

  /** The peers whose answers have shown a conflict. Their silence must not end it. */
  private List<String> contestingIds = List.of();

  /** While it is incomplete, this replica may create the group. */
  private CompletableFuture<Boolean> creation = CompletableFuture.completedFuture(false);

  RecoveryGate(
      ReplicaSettings settings,
      Supplier<RaftCore> core,
      DataDirectory directory,
      RaftStorage storage,
      BiConsumer<String, PeerMessage> sender,
      PeerNetwork network,
      Consumer<String> voterListener,
      Runnable joinListener,
      TaskRunner.Task dataReset,
      VersionAdoption versions,
      CommitRecorder commits)
      throws IOException {
    this.localId = settings.localId();
    this.groupId = settings.groupId();
    this.core = core;
    this.directory = directory;
    this.storage = storage;
    this.peerIds = directory.getPeerIds();
    this.sender = sender;
    this.network = network;
    this.voterListener = voterListener;
    this.joinListener = joinListener;
    this.dataReset = dataReset;
    this.versions = versions;
    this.commits = commits;
    Path recordFile = settings.syncRecordFile();
    recordComparison =
        recordFile == null
            ? SyncRecord.Comparison.CONSISTENT
            : SyncRecord.compareWithData(recordFile, settings.dataDirectory());
    syncRecord = recordFile == null ? recordComparison : compareWithProof(recordFile);
    keepsProof = recordFile != null;
    hasProof =
        syncRecord == SyncRecord.Comparison.CONSISTENT
            && storage.getFindingAtStart() == DiskProof.Finding.PROVEN;
    continuesOriginal = hasProof && directory.isOriginal();
    registration =
        new IncarnationHandshake(
            localId, directory, syncRecord == SyncRecord.Comparison.DATA_FORKED);
    recovery = new Recovery(peerIds);
    storedAcceptance =
        recordFile == null ? null : new LossAcceptance(recordFile, settings.dataDirectory());
    wasToldToAcceptLoss = storedAcceptance != null && storedAcceptance.isValid();
    recordedStartNumber =
        recordFile == null ? 0 : SyncRecord.readStartNumber(recordFile, settings.dataDirectory());
    quarantined = directory.hasQuarantinedFiles();
  }

  private SyncRecord.Comparison compareWithProof(Path recordFile) {
    if (recordComparison != SyncRecord.Comparison.CONSISTENT) {
      logger.warn(
          "{} counts as lost until it has caught up, because {} its sync record {}",
          directory,
          recordComparison == SyncRecord.Comparison.RECORD_MISSING
              ? "it may be an old copy without"
              : "it is an old copy that lacks the sync in",
          recordFile);
    } else if (storage.getFindingAtStart() == DiskProof.Finding.BEHIND) {
      logger.warn(
          "{} counts as lost until it has caught up, because it is an old copy that lacks the sync in its proof",
          directory);
      return SyncRecord.Comparison.DATA_BEHIND;
    }
    return recordComparison;
  }

  /** Thread-safe. */
  boolean isRecovered() {
    return recovered;
  }

  long getRecoveryEpoch() {
    return recovery.getRecoveryEpoch();
  }

  IncarnationHandshake getRegistration() {
    return registration;
  }

  void permitCreation() {
    isCreationPermitted = true;
  }

  /** Implements {@link dev.pulsecache.replication.ReplicatedLog#createGroup}. */
  void createGroup(CompletableFuture<Boolean> result) {
    if (recovered) {
      result.complete(isCreationUnreported);
      isCreationUnreported = false;
    } else if (creation.isDone()) {
      creation = result;
    } else {
      var _ = creation.thenAccept(result::complete);
    }
  }

  /** Implements {@link dev.pulsecache.replication.ReplicatedLog#acceptLoss}. */
  boolean acceptLoss() {
    if (recovered || recovery.isMajorityLost()) {
      acceptanceEndTick = tickCount + ACCEPTANCE_TICKS;
    }
    return !recovered && recovery.isMajorityLost();
  }

  /** Implements {@link dev.pulsecache.replication.ReplicatedLog#trustDisk}. */
  boolean trustDisk() {
    if (recovered || !directory.isComplete() || syncRecord != SyncRecord.Comparison.CONSISTENT) {
      return false;
    }
    logger.warn("{} counts {} as proven, because an operator vouches for it", localId, directory);
    hasProof = true;
    return true;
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
    boolean isWarningDue = ++tickCount % WARNING_INTERVAL_TICKS == 0;
    if (!recovered && isWarningDue) {
      logProgress();
    }
    if (recovered && core.get().getCommitIndex() > 0) {
      commits.setIndex(core.get().getCommitIndex());
    }
    if (recovered && isGrowing()) {
      continueGrowth(isWarningDue);
    }
    if (!recovered && findQuorum() != null) {
      finishRound();
    }
    requestStatuses();
  }

  private void recordProof() throws IOException {
    if (keepsProof) {
      storage.recordProof();
    }
  }

  /**
   * The members and the peers' start ids are stored beside the log. Call this before a change of
   * them is reported, or a copy from before it would count as proven. An earlier change needs
   * nothing, because the proof is named after a start id that is stored in the same file.
   */
  private void extendProofToIdentity() throws IOException {
    if (keepsProof && registration.getState().getStartId() != null) {
      storage.advanceProof();
    }
  }

  private boolean isGrowing() {
    return network.getMemberIds().size() > directory.getMemberIds().size();
  }

  private void continueGrowth(boolean isWarningDue) throws IOException {
    List<String> configuredIds = new ArrayList<>(network.getMemberIds());
    configuredIds.remove(localId);
    if (directory.getClusterVersion().isAtLeast(ClusterVersion.V2)
        && growth.isDue(configuredIds, peerIds, tickCount)) {
      growGroup();
      return;
    }
    peerIds.forEach(this::sendStatus);
    if (isWarningDue) {
      logger.warn(
          "{} counts only the members {} until all of {} run with that list, and the upgrade to cluster version 2 is finalized",
          localId,
          directory.getMemberIds(),
          network.formatMembers());
    }
  }

  private void growGroup() throws IOException {
    List<String> previousIds = peerIds;
    directory.writeMemberIds(network.getMemberIds());
    extendProofToIdentity();
    logger.info("{} now counts the members {}", localId, directory.getMemberIds());
    peerIds = directory.getPeerIds();
    recovery.setPeerIds(peerIds);
    peerIds.stream().filter(id -> !previousIds.contains(id)).forEach(voterListener);
    peerIds.forEach(this::sendStatus);
  }

  /** Tells the peer which process has connected, before any other message. */
  void handleConnection(String peerId) throws IOException {
    discardAcknowledgements(peerId);
    registration.forgetProcess(peerId);
    sendStatus(peerId);
    requestStatuses();
  }

  /** Stops counting the present process of {@code peerId}, whose log is of another history. */
  void excludePeer(String peerId) {
    registration.excludeProcess(peerId);
    discardAcknowledgements(peerId);
  }

  /** Also asks the peers that have answered in this round, because they may become witnesses. */
  private void requestStatuses() throws IOException {
    if (!recovered) {
      for (String peerId : peerIds) {
        sender.accept(peerId, new PeerMessage.StatusRequest(recovery.getRound(), getLocalStatus()));
      }
      finishRoundIfAnswered();
    }
  }

  void handleStatusRequest(String peerId, PeerMessage.StatusRequest request) throws IOException {
    recordStatus(request.senderStatus());
    sender.accept(peerId, new PeerMessage.StatusResponse(request.round(), getLocalStatus()));
  }

  void handleStatusResponse(String peerId, PeerMessage.StatusResponse response) throws IOException {
    recordStatus(response.status());
    // With an outdated address, this replica could form a second majority with a replaced one.
    if (!recovered
        && peerIds.contains(peerId)
        && response.status().members().equals(network.formatMembers())
        && GroupGrowth.isAnswerRelevant(getLocalStatus(), response.status())) {
      recovery.addResponse(peerId, response.round(), response.status());
      finishRoundIfAnswered();
    }
  }

  /**
   * Ignores the claims of a peer whose data is not verified, or conflicts with the local data.
   * Passes a new start id on before any other message, so that no peer counts this replica in a
   * majority with the earlier process, whose successor may have forgotten its part.
   */
  private void recordStatus(ReplicaStatus status) throws IOException {
    if (isGrowing() && status.members().equals(network.formatMembers())) {
      growth.recordStatus(status, tickCount);
      if (growth.mustFollow(getLocalStatus(), status, directory.getMemberIds())) {
        growGroup();
      }
    }
    if (!status.isVerified() || getLocalStatus().conflictsWith(status)) {
      registration.forgetProcess(status.getMemberId());
      return;
    }
    boolean isEpochRaised = status.recoveryEpoch() > getRecoveryEpoch();
    recovery.raiseRecoveryEpoch(status.recoveryEpoch());
    List<String> restartedIds = registration.recordPeer(status.registration());
    if (!restartedIds.isEmpty()) {
      extendProofToIdentity();
    }
    if (registration.isCurrent(status.getMemberId())) {
      versions.adoptPeerVersion(status.getMemberId());
    }
    restartedIds.forEach(this::discardAcknowledgements);
    if (!restartedIds.isEmpty() && core.get().getRole() == RaftRole.CANDIDATE) {
      core.get().becomeFollower(core.get().getTerm());
    }
    if (isEpochRaised || !restartedIds.isEmpty()) {
      peerIds.forEach(this::sendStatus);
    }
  }

  /** The peer may have restarted without the entries that it acknowledged. */
  private void discardAcknowledgements(String peerId) {
    RaftCore.Follower follower = core.get().findFollower(peerId);
    if (follower != null) {
      follower.resetProgress();
    }
  }

  private void sendStatus(String peerId) {
    sender.accept(peerId, new PeerMessage.StatusResponse(/* round= */ 0, getLocalStatus()));
  }

  /** Ends the recovery if the log, which a follower syncs as it appends, has reached the bound. */
  void checkProgress() throws IOException {
    if (!recovered && recovery.isElectable(getLastEntry())) {
      directory.markComplete();
      if (storedAcceptance != null) {
        storedAcceptance.deleteFiles();
      }
      recordProof();
      recovered = true;
      logger.info("{} has caught up at log index {}", localId, getLastEntry().index());
    }
  }

  private void finishRoundIfAnswered() throws IOException {
    if (recovery.getPendingPeerIds().isEmpty()) {
      finishRound();
    }
  }

  private DiskEvidence collectEvidence() {
    return new DiskEvidence(
        getLocalStatus(),
        syncRecord,
        recovery.getResponses(),
        growth.listStatuses(listAddedIds()),
        peerIds.size() + 1);
  }

  private List<String> listAddedIds() {
    return network.getMemberIds().stream()
        .filter(id -> !directory.getMemberIds().contains(id))
        .toList();
  }

  private @Nullable List<ReplicaStatus> findQuorum() {
    List<ReplicaStatus> quorum = collectEvidence().findQuorum();
    if (quorum == null || quorum.size() == peerIds.size()) {
      return quorum;
    }
    boolean isPeerRunning = quorum.stream().anyMatch(ReplicaStatus::recovered);
    return tickCount > (isPeerRunning ? PEER_WAIT_TICKS : JOINT_START_WAIT_TICKS) ? quorum : null;
  }

  private void finishRound() throws IOException {
    IncarnationHandshake.Phase previousPhase = registration.getPhase();
    DiskEvidence evidence = collectEvidence();
    // An added member's leftover disk is no obstacle unless it has led to that verdict.
    conflicts =
        lastVerdict == DiskEvidence.Verdict.CONFLICTING
            ? evidence.listAllConflictingIds()
            : evidence.listConflictingIds();
    // While a verified replica waits, the operator may restore its peers' directories.
    if (previousPhase == IncarnationHandshake.Phase.UNVERIFIED
        || (previousPhase == IncarnationHandshake.Phase.VERIFIED
            && evidence.decideVerdict() == DiskEvidence.Verdict.SUPERSEDED)) {
      verifyLocalData(evidence);
    }
    List<ReplicaStatus> quorum = findQuorum();
    recovery.startNextRound();
    if (quorum != null) {
      evaluateRound(quorum);
    }
    checkProgress();
    Recovery.Bound bound = recovery.getBound();
    if (bound != null || recovery.isMajorityLost()) {
      boolean isNew = isCreating || isCreationUnreported;
      isCreationUnreported =
          !creation.complete(isNew) && isNew && creation.isCompletedExceptionally();
      isCreating = false;
      isCreationPermitted = false;
    }
    if (registration.getPhase() != previousPhase) {
      requestStatuses();
    } else if (bound != null && !core.get().hasStarted()) {
      directory.recordJoin(
          (quorum != null && quorum.size() == peerIds.size()) || (continuesOriginal && isProven()));
      core.get().startInTerm(bound.term(), joinListener);
    }
  }

  private void evaluateRound(List<ReplicaStatus> peers) throws IOException {
    List<IncarnationHandshake.State> states =
        peers.stream().map(ReplicaStatus::registration).toList();
    unverifiedIds =
        Stream.concat(states.stream(), Stream.of(registration.getState()))
            .filter(state -> state.phase() == IncarnationHandshake.Phase.UNVERIFIED)
            .map(IncarnationHandshake.State::memberId)
            .toList();
    if (!unverifiedIds.isEmpty()) {
      return;
    }
    boolean wasLossAccepted = recovery.isLossAccepted();
    recovery.evaluateGroup(getLocalStatus(), peers);
    if (recovery.isLossAccepted() && !wasLossAccepted) {
      logger.warn(
          "{} trusts {} as it is, because an operator has accepted the loss", localId, directory);
      commits.resetIndex(0);
    }
    // A new start id would supersede the directories that the operator may still restore.
    if (recovery.isMajorityLost() || (recovery.isGroupEmpty() && !tryStartCreation(peers))) {
      return;
    }
    unregisteredIds = registration.listUnregisteredIds(states);
    if (registration.getPhase() == IncarnationHandshake.Phase.REGISTERED
        && unregisteredIds.isEmpty()) {
      recovery.updateBound(getLocalStatus(), peers);
    }
    StartIds newIds =
        registration.advancePhase(states, /* hasEveryPeer= */ peers.size() == peerIds.size());
    if (newIds != null) {
      announceStart(newIds);
    }
  }

  private void announceStart(StartIds newIds) throws IOException {
    StartIds previousIds = directory.getStartIds();
    versions.confirmDirectoryVersion();
    storage.prepareStart(newIds, keepsProof && isProven());
    registration.announceStartIds(newIds);
    commits.replaceRecordOfOtherDirectory();
    storage.recordStart(previousIds, !directory.isComplete() && !recovery.isGroupEmpty());
    if (isProven()) {
      recordProof();
    }
  }

  private void verifyLocalData(DiskEvidence evidence) throws IOException {
    List<String> answeringIds = evidence.peers().stream().map(ReplicaStatus::getMemberId).toList();
    boolean awaitsAddedPeer =
        tickCount <= JOINT_START_WAIT_TICKS
            && evidence.addedPeers().size() < listAddedIds().size()
            && evidence.peers().stream().noneMatch(ReplicaStatus::recovered);
    if (awaitsAddedPeer || !answeringIds.containsAll(contestingIds)) {
      return;
    }
    lastVerdict = evidence.decideVerdict();
    if (lastVerdict == DiskEvidence.Verdict.INCOMPLETE && evidence.predatesGrowth()) {
      logger.warn(
          "{} counts as lost until it has caught up, because it is from before a start that the sync record of one of {} shows",
          directory,
          listAddedIds());
      directory.markIncomplete();
      // The added members take part in the decision, and in the acceptance of a loss.
      growGroup();
      return;
    }
    contestingIds = lastVerdict == DiskEvidence.Verdict.CONFLICTING ? answeringIds : List.of();
    switch (lastVerdict) {
      case CURRENT -> {}
      case INCOMPLETE -> {
        logger.warn(
            "{} may lack acknowledged entries: its log ends at index {}, and its peers have seen it sync index {}",
            directory,
            getLastEntry().index(),
            evidence.getWitnessedIndex());
        directory.markIncomplete();
      }
      case SUPERSEDED -> {
        logger.error(
            "The data of {} in {} is not that of its latest run, or not part of its peers' log. Moved the files to {}; it will copy its state from its peers",
            localId,
            directory,
            directory.quarantineSupersededFiles());
        quarantined = true;
        // Otherwise the record, and so its index, may have come with the data.
        if (!(recordComparison.exposesData() && evidence.isLatestStart(recordedStartNumber))) {
          commits.resetIndex(0);
        }
        dataReset.run();
        logTail = null;
      }
      case CONFLICTING, UNDECIDED -> {
        return;
      }
    }
    if (getLastEntry().index() == 0) {
      // Nothing shows in which group an empty disk has learned these.
      StartIds ids = directory.getStartIds();
      if (!ids.peerIds().isEmpty()) {
        directory.writeStartIds(new StartIds(ids.localIds(), Map.of()));
      }
      versions.discardDirectoryVersion();
    }
    if (evidence.isLatestStart(recordedStartNumber)) {
      commits.adoptIndexOfOtherDirectory();
    }
    registration.markVerified();
  }

  /** The log does not change until this replica knows a start id of every peer. */
  private LogTail getLogTail() {
    if (directory.getStartIds().peerIds().keySet().containsAll(peerIds)) {
      logTail = LogTail.EMPTY;
    } else if (logTail == null) {
      logTail = LogTail.readFrom(core.get().getLog());
    }
    return logTail;
  }

  private boolean tryStartCreation(List<ReplicaStatus> peers) {
    Set<Creation> answers = EnumSet.of(getCreation());
    peers.forEach(peer -> answers.add(peer.creation()));
    if (!isCreating
        && (answers.contains(Creation.REQUESTED) || !answers.contains(Creation.REFUSED))) {
      logger.warn("{} creates a new, empty shard, because no replica has data", localId);
      isCreating = true;
    }
    return isCreating;
  }

  private Creation getCreation() {
    if (isCreating || !creation.isDone()) {
      return Creation.REQUESTED;
    }
    return isCreationPermitted ? Creation.PERMITTED : Creation.REFUSED;
  }

  private ReplicaStatus getLocalStatus() {
    boolean isSuspect =
        syncRecord != SyncRecord.Comparison.CONSISTENT
            && registration.getPhase() == IncarnationHandshake.Phase.UNVERIFIED;
    return new ReplicaStatus(
        core.get().getTerm(),
        getLastEntry(),
        recovered || recovery.isLossAccepted() || (directory.isComplete() && !isSuspect),
        quarantined,
        recovered,
        getRecoveryEpoch(),
        network.formatMembers(),
        registration.getState(),
        getCreation(),
        getLogTail(),
        storage.getPeerIndexes(),
        isProven(),
        isGrowing(),
        recovery.isLossAccepted()
            || tickCount < acceptanceEndTick
            || (wasToldToAcceptLoss && !recovered),
        commits.getIndex(),
        directory.isOriginal(),
        recordedStartNumber > directory.getStartIds().getStartNumber() ? recordedStartNumber : 0);
  }

  /** No peer checks the lineage of an empty log, so it may be that of a replaced process. */
  private boolean isProven() {
    return recovered || (hasProof && directory.isComplete() && getLastEntry().index() > 0);
  }

  private LogPosition getLastEntry() {
    return core.get().getLog().getLastPosition();
  }

  private void logProgress() {
    Recovery.Bound bound = recovery.getBound();
    if (bound != null) {
      logger.warn("{} is at {} and must reach {}", localId, getLastEntry(), bound.lastEntry());
    } else if (!conflicts.isEmpty()) {
      logger.error(
          "{} cannot recover, because the data directories are not all from one run of one store: {}."
              + " None was changed. Find out which are current. Stop the other replicas, and mount their current directories, or move theirs away",
          localId,
          String.join("; ", conflicts));
    } else if (lastVerdict == DiskEvidence.Verdict.CONFLICTING) {
      logger.error(
          "{} cannot recover: its log and those of its peers do not continue each other, and either may be the current one."
              + " None was changed. Find out which are current. Stop the other replicas, and mount their current directories, or move theirs away",
          localId);
    } else if (!unverifiedIds.isEmpty()) {
      logger.warn(
          "{} waits until {} have verified their data; their logs say why", localId, unverifiedIds);
    } else if (recovery.isGroupEmpty()) {
      logger.error(
          "{} does not serve, because the data directories of all replicas of its shard are empty."
              + " If the shard is new, run pulse store init. Otherwise stop the replicas, and mount or restore their directories",
          localId);
    } else if (recovery.isMajorityLost()) {
      logger.error(
          "{} cannot recover: a majority of the replicas of {} have lost their data or their sync records, or all have an old copy, so acknowledged writes may be missing."
              + " Restore them, or continue with the most advanced disk by running pulse store accept-loss --shard N",
          localId,
          groupId);
    } else {
      logger.warn(
          "{} cannot vote until more of {} are running, reachable and configured with the members {}. It needs all of them, or {} members with proven disks, {}{}",
          localId,
          recovery.getPendingPeerIds(),
          network.formatMembers(),
          peerIds.size() / 2 + 1,
          isProven()
              ? "which includes its own"
              : "and its own is not proven. If it was not restored from a copy, run pulse store trust-disk "
                  + localId,
          unregisteredIds.isEmpty()
              ? ""
              : ". The processes of "
                  + unregisteredIds
                  + " are starting, or were replaced and must restart");
    }
  }
}
