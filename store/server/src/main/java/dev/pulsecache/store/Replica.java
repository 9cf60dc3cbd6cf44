package dev.pulsecache.store;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.function.Predicate.not;

import dev.pulsecache.api.Key;
import dev.pulsecache.config.ShardConfig;
import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.ClusterVersion;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.manager.ManagerStats;
import dev.pulsecache.protocol.origin.HotKey;
import dev.pulsecache.protocol.origin.KeyRange;
import dev.pulsecache.replication.ReplicatedLog;
import dev.pulsecache.replication.StateMachine;
import dev.pulsecache.runtime.admission.QueueDelayMonitor;
import dev.pulsecache.runtime.diagnostics.AwaitedHolder;
import dev.pulsecache.runtime.handler.ResponsePacer;
import dev.pulsecache.store.client.KeyValue;
import dev.pulsecache.store.client.Shard;
import dev.pulsecache.store.reshard.LayoutSync;
import dev.pulsecache.store.state.Command;
import dev.pulsecache.store.state.LogEntry;
import dev.pulsecache.store.state.RowKey;
import dev.pulsecache.store.state.ShardLayout;
import dev.pulsecache.store.state.ShardState;
import dev.pulsecache.store.state.SnapshotFormat;
import dev.pulsecache.store.state.WriteReply;
import dev.pulsecache.store.term.StoreContext;
import dev.pulsecache.store.term.TermLog;
import dev.pulsecache.transport.Link;
import dev.pulsecache.transport.LinkListener;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Connects the log, the shard's state and the client links, as follower or as leader. */
final class Replica implements StateMachine {
  private final StoreContext context;
  private final LeaderPreference preference;
  private final PeerReachability peers;
  private final LayoutSync layoutSync;
  final QueueDelayMonitor queueDelay;
  private final Set<ClientLink> links = new LinkedHashSet<>();

  /** The layout rows on the disk at the start, until the replica has caught up. */
  private final Map<RowKey, KeyValue> storedLayoutRows = new LinkedHashMap<>();

  private volatile ShardState state = new ShardState();
  private volatile @Nullable LeaderTerm leaderTerm;
  private @Nullable ReplicatedLog log;
  private @Nullable Long electedTerm;
  private long termValueVersion;
  private @Nullable Runnable onDrained;
  private boolean isLeadershipDeclined;

  Replica(
      StoreContext context,
      LeaderPreference preference,
      PeerReachability peers,
      LayoutSync layoutSync) {
    this.layoutSync = layoutSync;
    this.context = context;
    this.preference = preference;
    this.peers = peers;
    this.queueDelay =
        new QueueDelayMonitor(
            context.clock().getMonotonicNs(), context.config().requestTimeout().toNanos());
  }

  /** Supplies the log, which may have called this state machine while it was being opened. */
  void attachLog(ReplicatedLog openedLog) {
    log = openedLog;
    startLeadingIfElected();
  }

  /**
   * Runs {@code task}, and stops the replica if it throws: locks, barriers or grants may then be
   * half updated. Every event that does not come from the log goes through here.
   */
  void runOrStop(Runnable task) {
    try {
      task.run();
    } catch (Throwable e) {
      if (log == null) {
        throw e; // No term has started.
      }
      log.stopAfterFailure(e);
    }
  }

  /** Starts or stops serving after {@link LayoutSync} has learned something. */
  void handlePeerLayouts() {
    if (leaderTerm == null) {
      startLeadingIfElected();
    } else if (layoutSync.mayServe(/* mayHaveLostEntries= */ false)) {
      layoutSync.updateTerm(leaderTerm);
    } else {
      requireNonNull(log).stepDown(requireNonNull(electedTerm));
    }
  }

  /** An elected replica answers even before it serves, because empty shards wait for each other. */
  void handleLayoutQuery(byte[] argument, Consumer<WriteReply> responder) {
    WriteReply refusal = WriteReply.createError(Status.NOT_LEADER, "");
    if (log == null || electedTerm == null) {
      responder.accept(log == null || log.isReady() ? refusal : describeUnconfirmedLayout());
      return;
    }
    var _ =
        log.checkLeadership()
            .whenComplete(
                (_, failure) ->
                    runOrStop(
                        () ->
                            responder.accept(
                                failure == null ? layoutSync.answerQuery(argument) : refusal)));
  }

  /** Without a leader, a replica does not know which of its entries are committed. */
  private WriteReply describeUnconfirmedLayout() {
    List<KeyValue> rows = new ArrayList<>(ShardLayout.listRows(state.rows));
    rows.addAll(storedLayoutRows.values());
    return new WriteReply(Status.NOT_LEADER, KeyValue.encodeList(rows));
  }

  /** Layout rows precede all others. One that changed during the snapshot is in the log too. */
  @Override
  public void previewSnapshot(InputStream input) throws IOException {
    var reader = new SnapshotFormat.Reader(input);
    for (Command command; (command = reader.readCommand()) != null; ) {
      if (command instanceof Command.SetRow(KeyValue row)) {
        if (!ShardLayout.isLayoutKey(row.key())) {
          return;
        }
        storedLayoutRows.put(new RowKey(row.key()), row);
      }
    }
  }

  @Override
  public void previewEntry(byte[] data) {
    for (Command command : LogEntry.decode(data).commands()) {
      if (command instanceof Command.SetRow(KeyValue row) && ShardLayout.isLayoutKey(row.key())) {
        storedLayoutRows.put(new RowKey(row.key()), row);
      }
    }
  }

  @Override
  public void onLeadershipStarted(long term) {
    electedTerm = term;
    layoutSync.beginLeadership(state.rows);
    startLeadingIfElected();
  }

  private void startLeadingIfElected() {

    if (log != null
        && electedTerm != null
        && leaderTerm == null
        && layoutSync.mayServe(TermLog.mayHaveLostEntries(log, state.origin))) {
      termValueVersion = context.classPath().getVersion();
      var term =
          new LeaderTerm(
              context,
              state,
              new TermLog(log, electedTerm, state.origin, termValueVersion),
              layoutSync::requestPartCount);
      term.manager.setFailureListener(log::stopAfterFailure);
      layoutSync.updateTerm(term);
      leaderTerm = term;
      links.forEach(link -> link.attachToTerm(term));
      continueDrain();
    }
  }

  @Override
  public void onLeadershipStopped(long term) {
    LeaderTerm endedTerm = leaderTerm;
    leaderTerm = null;
    electedTerm = null;
    layoutSync.endLeadership();
    if (endedTerm != null) {
      endedTerm.close();
    }
    continueDrain();
  }

  void updateShard(ShardConfig shard) {
    peers.updateMembers(shard.replicas());
    preference.updateShard(shard);
  }

  /** Hands over this and every later term. {@code listener} runs whenever none is left. */
  void beginDrain(Runnable listener) {
    onDrained = listener;
    updateTransferRefusal();
    continueDrain();
  }

  /** Unlike a drain, it is reversible, and keeps the term while no follower can take over. */
  void setLeadershipDeclined(boolean isDeclined) {
    isLeadershipDeclined = isDeclined;
    updateTransferRefusal();
  }

  private void updateTransferRefusal() {
    requireNonNull(log).setTransferRefused(isLeadershipDeclined || onDrained != null);
  }

  private void continueDrain() {
    if (onDrained != null) {
      if (leaderTerm == null) {
        onDrained.run();
      } else {
        leaderTerm.beginHandover(
            preference.chooseSuccessor(
                peers.selectReachableIds(requireNonNull(log).getReadyFollowerIds())));
      }
    }
  }

  @Override
  public void applyEntry(long term, long index, byte[] data) {
    state.applyEntry(term, LogEntry.decode(data));
  }

  @Override
  public void onClusterVersionRaised(ClusterVersion version) {
    context.transport().raiseClusterVersion(version);
  }

  @Override
  public Snapshot captureSnapshot() {
    return state.captureSnapshot();
  }

  @Override
  public void restoreSnapshot(InputStream input) throws IOException {
    state = new ShardState(); // The heap need not hold both the old and the new rows.
    state = ShardState.readSnapshot(input);
  }

  LinkListener acceptLink(Link link) {
    var clientLink =
        new ClientLink(
            this, context.shard(), link, new ResponsePacer(link, context.loop(), context.clock()));
    links.add(clientLink);
    if (leaderTerm != null) {
      clientLink.attachToTerm(leaderTerm);
    }
    return new LinkListener() {
      @Override
      public void onFrame(Frame frame) {
        runOrStop(() -> clientLink.onFrame(frame));
      }

      @Override
      public void onClosed(String reason) {
        runOrStop(() -> clientLink.onClosed(reason));
      }
    };
  }

  void removeLink(ClientLink link) {
    links.remove(link);
  }

  void tick() {
    long grantCount = readLeaderGauge(term -> term.manager.getStats().grantCount());
    long nowNs = context.clock().getMonotonicNs();
    queueDelay.tick(nowNs, leaderTerm == null ? 0 : leaderTerm.reads.getDelayNs(nowNs));
    if (log == null) {
      return;
    }
    if (log.isReady()) {
      storedLayoutRows.clear();
      preference.recordReady(nowNs);
    }
    List<String> reachableIds = peers.selectReachableIds(log.getReadyFollowerIds());
    boolean isHandoverDue =
        preference.pollHandover(
            reachableIds,
            leaderTerm == null || log.hasRecentLeaderTimeout() || queueDelay.isCongested()
                ? _ -> false
                : not(log::isPeerDelayed),
            grantCount,
            nowNs);
    if (leaderTerm != null) {
      leaderTerm.manager.tick();
      if (isLeadershipDeclined && !reachableIds.isEmpty()) {
        leaderTerm.beginHandover(preference.chooseSuccessor(reachableIds));
      } else if (isHandoverDue || termValueVersion != context.classPath().getVersion()) {
        leaderTerm.beginHandover(preference.getPreferredId());
      }
    }
    if (onDrained != null && electedTerm != null && !log.isReady()) {
      log.stepDown(electedTerm); // A handover needs a quorum.
    }
  }

  /** Returns whether work remains for the next loop iteration. */
  boolean runPendingWork() {
    return leaderTerm != null && leaderTerm.runPendingWork(queueDelay.isCongested());
  }

  /** Returns the id of the last known leader, or an empty string. */
  String getLeaderHint() {
    return log == null ? "" : requireNonNullElse(log.getLeaderId(), "");
  }

  /** Names no leader that is late for this replica too, so that clients do not ask for a relay. */
  String getRedirectHint() {
    return log != null && log.isLeaderDelayed() ? "" : getLeaderHint();
  }

  /** See {@link ReplicatedLog#forceElection}. */
  void forceElection() {
    if (log != null && onDrained == null && !isLeadershipDeclined) {
      log.forceElection();
    }
  }

  List<AwaitedHolder> listAwaitedHolders() {
    return leaderTerm == null
        ? List.of()
        : AwaitedHolder.listHolders(leaderTerm.manager, Replica::formatResultKey);
  }

  private static String formatResultKey(CallKey key) {
    KeyRange range = KeyRange.fromResultKey(key);
    return range == null ? Key.formatEncoded(key.getArgument()) : Shard.formatRange(range);
  }

  @Nullable LeaderTerm getLeaderTerm() {
    return leaderTerm;
  }

  /** Runs {@code onRevoked} when no client serves a row that it has read from this replica. */
  void revokeAllResults(Runnable onRevoked) {
    if (leaderTerm == null) {
      onRevoked.run();
    } else {
      leaderTerm.manager.revokeAllResults(onRevoked);
    }
  }

  List<HotKey> listHotKeys(int maxCount) {
    return leaderTerm == null ? List.of() : leaderTerm.manager.listHotKeys(maxCount);
  }

  @Nullable ManagerStats getManagerStats() {
    return leaderTerm == null ? null : leaderTerm.manager.getStats();
  }

  boolean isServing() {
    return leaderTerm != null && leaderTerm.isServing();
  }

  /** Thread-safe. */
  boolean isLeader() {
    return leaderTerm != null;
  }

  /** Returns 0 on a follower. Any thread may call it. */
  long readLeaderGauge(ToLongFunction<LeaderTerm> gauge) {
    LeaderTerm term = leaderTerm;
    return term == null ? 0 : gauge.applyAsLong(term);
  }

  /** Any thread may call it for metrics. */
  ShardState getState() {
    return state;
  }
}
