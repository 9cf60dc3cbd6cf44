package dev.pulsecache.replication.raft;

import dev.pulsecache.protocol.ClusterVersion;
import dev.pulsecache.replication.ElectionPolicy;
import dev.pulsecache.replication.Member;
import dev.pulsecache.replication.NotLeaderException;
import dev.pulsecache.replication.ReplicaSettings;
import dev.pulsecache.replication.ReplicatedLog;
import dev.pulsecache.replication.StateMachine;
import dev.pulsecache.replication.disk.DataDirectory;
import dev.pulsecache.replication.disk.LogRecord;
import dev.pulsecache.replication.disk.StoredState;
import dev.pulsecache.replication.disk.SyncRecord;
import dev.pulsecache.transport.ChannelFactory;
import dev.pulsecache.transport.IoLoop;
import io.microraft.RaftConfig;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.RaftRole;
import io.microraft.report.RaftNodeReport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Composes a MicroRaft node with its storage, transport and state machine. */
// Callbacks complete the returned futures, and futures are compared by identity.
@SuppressWarnings({"FutureReturnValueIgnored", "UndefinedEquals"})
public final class RaftReplica implements ReplicatedLog {
  private static final Logger logger = LoggerFactory.getLogger(RaftReplica.class);
  static final int MAX_UNCOMMITTED_ENTRY_COUNT = 8192;

  /** A leader whose sync takes this long hands over, before its full log blocks all writes. */
  private static final int MAX_SYNC_TICKS = 50;

  private final ReplicaSettings settings;
  private final IoLoop loop;
  private final DataDirectory directory;
  private final SyncRecord syncRecord;
  private final RaftModels models;
  private final TaskRunner runner;
  private final RaftScheduler scheduler;
  private final RaftStorage storage;
  private final LogCompactor compactor;
  private final StateMachineDriver driver;
  private final ElectionPolicy policy;
  private final RaftTransport transport;

  private final Set<CompletableFuture<?>> pendingResults = new HashSet<>();
  private final CompletableFuture<Void> termination = new CompletableFuture<>();

  /** The proposals that wait for room in the log, in call order. */
  private final Queue<Proposal> proposals = new ArrayDeque<>();

  /** Replaced only before it has started. */
  private volatile RaftCore core;

  private boolean wasLeader;
  private boolean syncing;
  private int syncTickCount;
  private long commitIndexAtTick;
  private volatile boolean hasQuorum;

  @SuppressWarnings("ArrayRecordComponent") // Proposals are neither copied nor compared.
  private record Proposal(int term, byte[] data, CompletableFuture<Void> result) {}

  private RaftReplica(
      ReplicaSettings settings,
      IoLoop loop,
      ChannelFactory channelFactory,
      StateMachine stateMachine,
      DataDirectory directory,
      SyncRecord syncRecord)
      throws IOException {
    this.settings = settings;
    this.loop = loop;
    this.directory = directory;
    this.syncRecord = syncRecord;
    StoredState state = StoredState.loadFrom(directory);
    if (state.snapshot() != null) {
      state.snapshot().previewIn(stateMachine);
    }
    state.entries().stream()
        .map(LogRecord.Entry::data)
        .filter(data -> data.length > 0)
        .forEach(stateMachine::previewEntry);
    models = new RaftModels(settings.localId(), directory::getMemberIds);
    runner = new TaskRunner(loop, this::handleFailure);
    scheduler = new RaftScheduler(loop, runner, settings.leaderTimeout(), this::syncLeaderLog);
    storage = new RaftStorage(directory, state, syncRecord, runner);
    compactor = new LogCompactor(stateMachine, storage, models, settings);
    driver = new StateMachineDriver(stateMachine, this::getCore, runner, storage, compactor);
    policy = new ElectionPolicy(directory.getPeerIds(), settings.leaseDuration());
    transport =
        new RaftTransport(
            settings,
            loop,
            channelFactory,
            directory,
            models,
            this::getCore,
            runner,
            scheduler,
            storage,
            compactor,
            policy,
            this::resetData,
            stateMachine::onClusterVersionRaised);
    core = createCore(state);
  }

  private void resetData() throws IOException {
    storage.resetState();
    core = createCore(StoredState.EMPTY);
  }

  private RaftCore createCore(StoredState state) {
    RaftConfig config =
        RaftConfig.newBuilder()
            .setLeaderHeartbeatPeriodSecs(1)
            .setLeaderHeartbeatTimeoutSecs(RaftScheduler.HEARTBEAT_TIMEOUT_TICKS)
            .setLeaderElectionTimeoutMillis(
                TimeUnit.SECONDS.toMillis(RaftScheduler.ELECTION_TIMEOUT_TICKS))
            .setCommitCountToTakeSnapshot(compactor.getPlaceholderInterval())
            // This also sizes MicroRaft's ring buffer, which would overwrite restored entries.
            .setMaxPendingLogEntryCount(MAX_UNCOMMITTED_ENTRY_COUNT + state.entries().size())
            .setTransferSnapshotsFromFollowersEnabled(false)
            .build();
    return new RaftCore(
        RaftNode.newBuilder()
            .setGroupId(settings.groupId())
            .setRestoredState(models.createRestoredState(state))
            .setConfig(config)
            .setExecutor(scheduler)
            .setClock(scheduler.getClock())
            .setStore(storage)
            .setStateMachine(driver)
            .setTransport(transport)
            .setRaftNodeReportListener(this::handleReport)
            .build());
  }

  /** Implements {@link ReplicatedLog#open}. */
  public static ReplicatedLog open(
      ReplicaSettings settings,
      IoLoop loop,
      ChannelFactory channelFactory,
      StateMachine stateMachine)
      throws IOException {
    RaftCore.checkLibraryVersion();
    var directory =
        new DataDirectory(
            settings.dataDirectory(),
            settings.groupId(),
            settings.localId(),
            settings.getMemberIds());
    var syncRecord = new SyncRecord(settings.syncRecordFile(), settings.groupId());
    try {
      syncRecord.checkWritable();
      var replica =
          new RaftReplica(settings, loop, channelFactory, stateMachine, directory, syncRecord);
      replica.start();
      return replica;
    } catch (IOException | RuntimeException e) {
      try (directory;
          syncRecord) {
        throw e;
      }
    }
  }

  @Override
  public CompletableFuture<Boolean> createGroup() {
    var result = new CompletableFuture<Boolean>();
    loop.execute(() -> transport.getGate().createGroup(result));
    return result;
  }

  @Override
  public CompletableFuture<Boolean> acceptLoss() {
    return loop.submit(transport.getGate()::acceptLoss);
  }

  @Override
  public CompletableFuture<Boolean> trustDisk() {
    return loop.submit(transport.getGate()::trustDisk);
  }

  @Override
  public void permitCreation() {
    loop.execute(transport.getGate()::permitCreation);
  }

  @Override
  public CompletableFuture<Void> proposeEntry(byte[] data) {
    if (data.length == 0 || data.length > MAX_ENTRY_BYTES) {
      throw new IllegalArgumentException(
          "data.length %d must be between 1 and %d".formatted(data.length, MAX_ENTRY_BYTES));
    }
    return callAsLeader(() -> enqueueProposal(data), () -> null, this::handleProposalFailure);
  }

  @Override
  public CompletableFuture<Long> checkLeadership() {
    return callAsLeader(
        () -> core.checkLeadership(), () -> (long) core.getTerm(), _ -> createNotLeaderException());
  }

  @Override
  public void stepDown(long term) {
    loop.executeBeforeFlush(
        () ->
            runner.runTask(
                () -> {
                  if (core.isLeader() && core.getTerm() == term) {
                    core.becomeFollower(core.getTerm());
                  }
                }));
  }

  @Override
  public CompletableFuture<Void> transferLeadership(String memberId) {
    return callAsLeader(
        () -> core.getNode().transferLeadership(new MemberEndpoint(memberId)),
        () -> null,
        cause -> cause);
  }

  @Override
  public void forceElection() {
    loop.executeBeforeFlush(() -> runner.runTask(transport::forceElection));
  }

  @Override
  public List<String> getReadyFollowerIds() {
    return driver.getLeadershipTerm() == 0
        ? List.of()
        : directory.getPeerIds().stream().filter(this::isFollowerReady).toList();
  }

  @Override
  public long getPredecessorSilenceNs() {
    return transport.getSilence().getSilenceNs();
  }

  @Override
  public void setTransferRefused(boolean isRefused) {
    transport.getCandidates().setTransferRefused(settings.localId(), isRefused);
  }

  @Override
  public boolean isPeerDelayed(String memberId) {
    return policy.isDelayed(memberId);
  }

  @Override
  public boolean hasRecentLeaderTimeout() {
    return policy.hasRecentTimeout();
  }

  @Override
  public void updateMembers(List<Member> members) {
    List<Member> copy = List.copyOf(members);
    List<String> ids = copy.stream().map(Member::id).sorted().toList();
    List<String> voterIds = directory.getMemberIds();
    if (!ids.equals(voterIds) && !DataDirectory.canGrow(voterIds, ids)) {
      throw new IllegalArgumentException(
          "The replica ids of %s cannot change from %s to %s"
              .formatted(settings.groupId(), voterIds, ids));
    }
    loop.execute(
        () -> {
          // The group may have grown since the check.
          if (ids.containsAll(directory.getMemberIds())) {
            transport.getNetwork().updateMembers(copy);
            transport.getCandidates().updateMembers(copy);
          }
        });
  }

  @Override
  public @Nullable String getLeaderId() {
    return termination.isDone() ? null : core.getLeaderId();
  }

  @Override
  public long getRecoveryEpoch() {
    return transport.getGate().getRecoveryEpoch();
  }

  @Override
  public ClusterVersion getClusterVersion() {
    return directory.getClusterVersion();
  }

  @Override
  public ClusterVersion getConfirmedVersion() {
    return transport.getVersions().getConfirmedVersion();
  }

  @Override
  public ClusterVersion getSupportedVersion() {
    return transport.getNetwork().getSupportedVersion();
  }

  @Override
  public void raiseClusterVersion(ClusterVersion version) {
    runner.runTask(() -> transport.getVersions().raiseVersion(version));
  }

  @Override
  public boolean isLeaderDelayed() {
    return policy.isLeaderDelayed();
  }

  @Override
  public boolean isReady() {
    return transport.getGate().isRecovered()
        && hasQuorum
        && getLeaderId() != null
        && (transport.isCaughtUp() || settings.localId().equals(getLeaderId()))
        && driver.getLastApplied().term() == core.getNode().getTerm().getTerm();
  }

  @Override
  public void stopAfterFailure(Throwable cause) {
    runner.reportFailure(cause);
  }

  @Override
  public CompletableFuture<Void> getTermination() {
    return termination;
  }

  @Override
  public void close() {
    try {
      CompletableFuture.runAsync(this::stop, loop).join();
    } catch (RejectedExecutionException e) {
      logger.debug("The event loop of {} has already stopped", settings.localId(), e);
    }
    try (directory;
        syncRecord;
        storage) {
      runner.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      termination.complete(null);
    }
  }

  private RaftCore getCore() {
    return core;
  }

  private void start() throws IOException {
    try {
      transport.getNetwork().listen();
    } catch (IOException e) {
      close();
      throw e;
    }
    loop.execute(() -> scheduler.runTicks(this::handleTick));
  }

  private void stop() {
    runner.stopTasks();
    driver.reportLostLeadership();
    transport.getNetwork().close();
    var cause = new IllegalStateException("Replica " + settings.localId() + " has stopped");
    List.copyOf(pendingResults).forEach(result -> result.completeExceptionally(cause));
  }

  private void handleFailure(Throwable cause) {
    logger.error("{} stops after a failure", settings.localId(), cause);
    stop();
    termination.completeExceptionally(cause);
  }

  private void handleTick() throws IOException {
    compactor.setCatchUpIndex(transport.findCatchUpIndex(commitIndexAtTick));
    commitIndexAtTick = core.getCommitIndex();
    transport.handleTick();
    hasQuorum = policy.hasQuorum();
    compactor.compactIfDue(core.getLog(), driver.getLastApplied());
    admitProposals();
    if (syncing && ++syncTickCount >= MAX_SYNC_TICKS) {
      handOverFromStalledDisk();
    }
  }

  private void handOverFromStalledDisk() {
    List<String> followerIds = getReadyFollowerIds();
    if (!followerIds.isEmpty()
        && directory.getPeerIds().stream().filter(policy::isResponsive).count()
            > directory.getMemberIds().size() / 2) {
      syncTickCount = 0;
      logger.warn(
          "{} hands over its leadership, because a sync in {} has stalled",
          settings.localId(),
          directory);
      transferLeadership(followerIds.getFirst());
    }
  }

  private CompletableFuture<?> enqueueProposal(byte[] data) {
    var proposal = new Proposal(driver.getLeadershipTerm(), data, new CompletableFuture<>());
    proposals.add(proposal);
    admitProposals();
    return proposal.result;
  }

  /** MicroRaft would refuse a proposal for which it has no room, and then accept a later one. */
  private void admitProposals() {
    while (!proposals.isEmpty()) {
      Proposal proposal = proposals.element();
      if (proposal.term != driver.getLeadershipTerm()) {
        proposals.remove().result.completeExceptionally(createNotLeaderException());
      } else if (compactor.isFull(proposal.data.length) || !core.canReplicate(proposal.data)) {
        return;
      } else {
        core.getNode()
            .replicate(proposals.remove().data)
            .whenComplete((_, cause) -> finishProposal(proposal, cause));
      }
    }
  }

  private void finishProposal(Proposal proposal, @Nullable Throwable cause) {
    if (cause == null) {
      proposal.result.complete(null);
    } else {
      proposal.result.completeExceptionally(cause);
    }
    if (!proposals.isEmpty()) {
      loop.executeBeforeFlush(() -> runner.runTask(this::admitProposals));
    }
  }

  /** MicroRaft calls this as part of each change of its role or status. */
  private void handleReport(RaftNodeReport report) {
    if (report.getStatus() == RaftNodeStatus.TERMINATED) {
      runner.reportFailure(new IllegalStateException("The Raft node has terminated: " + report));
    }
    if (wasLeader && report.getRole() != RaftRole.LEADER) {
      transport.getSilence().recordContact();
    }
    wasLeader = report.getRole() == RaftRole.LEADER;
    policy.recordLeader(getLeaderId(), core.getTerm());
    if (core.getLeaderId() != null) {
      scheduler.resetElectionTimeout(policy.getTimeoutFactor());
    }
    driver.reportLostLeadership();
  }

  /** Defers {@code call}, because the caller may be inside one of MicroRaft's callbacks. */
  private <T> CompletableFuture<T> callAsLeader(
      Supplier<CompletableFuture<?>> call,
      Supplier<@Nullable T> value,
      UnaryOperator<Throwable> failureMapper) {
    var result = new CompletableFuture<T>();
    loop.executeBeforeFlush(
        () -> {
          if (driver.getLeadershipTerm() == 0) {
            result.completeExceptionally(createNotLeaderException());
            return;
          }
          pendingResults.add(result);
          call.get()
              .whenComplete(
                  (_, cause) -> {
                    // MicroRaft completes futures before it reports the change of role.
                    driver.reportLostLeadership();
                    if (cause == null) {
                      result.complete(value.get());
                    } else {
                      result.completeExceptionally(failureMapper.apply(cause));
                    }
                    pendingResults.remove(result);
                  });
        });
    return result;
  }

  private Throwable handleProposalFailure(Throwable cause) {
    if (!(cause instanceof NotLeaderException) && driver.getLeadershipTerm() != 0) {
      // Only an internal error fails a logged proposal while the leadership lasts.
      runner.reportFailure(cause);
    }
    return cause;
  }

  /** Syncs the leader's log in parallel with the followers', and then counts it in the quorum. */
  private void syncLeaderLog() {
    Runnable onSynced = syncing ? null : core.beginLeaderSync();
    if (onSynced != null) {
      syncing = true;
      syncTickCount = 0;
      storage.syncInBackground(
          () -> {
            syncing = false;
            onSynced.run();
            syncLeaderLog();
          });
    }
  }

  private boolean isFollowerReady(String peerId) {
    RaftCore.Follower follower = core.findFollower(peerId);
    return follower != null
        && transport.isReachable(new MemberEndpoint(peerId))
        && !transport.getCandidates().isTransferRefusedBy(peerId)
        && policy.isResponsive(peerId)
        && follower.getMatchIndex() >= Math.max(1, commitIndexAtTick);
  }

  private NotLeaderException createNotLeaderException() {
    return new NotLeaderException("Replica " + settings.localId() + " cannot act as leader now");
  }
}
