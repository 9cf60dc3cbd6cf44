package dev.pulsecache.simulator;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.MemoryLimits;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.manager.OriginManager;
import dev.pulsecache.protocol.manager.WriteBarrier;
import dev.pulsecache.protocol.origin.KeyRange;
import dev.pulsecache.protocol.origin.OriginLog;
import dev.pulsecache.protocol.origin.OriginRead;
import dev.pulsecache.protocol.origin.OriginRecord;
import dev.pulsecache.protocol.origin.OriginState;
import dev.pulsecache.protocol.origin.RangeRead;
import dev.pulsecache.simulator.Coverage.Path;
import dev.pulsecache.simulator.environment.OrderedChannel;
import dev.pulsecache.simulator.environment.SimulatedSocket;
import dev.pulsecache.simulator.model.Body;
import dev.pulsecache.simulator.model.RowUpdate;
import dev.pulsecache.simulator.model.Snapshot;
import dev.pulsecache.simulator.model.StoreRead;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** One term of a store leader: a production {@link OriginManager} on a simulated log. */
final class SimulatedLeaderTerm implements OriginLog {
  /** The longest backlog of reclaims, which reads and writes pass. */
  private static final int RECLAIM_SLICE_COUNT = 10;

  private record Answer(StoreRead read, LongSupplier value) implements OriginRead {
    @Override
    public byte[] readBody() {
      return new Body(value.getAsLong(), Body.NO_EXPIRY).encode(read);
    }

    @Override
    public Status getStatus() {
      return !read.isScan() && value.getAsLong() == StoreRead.ABSENT ? Status.NOT_FOUND : Status.OK;
    }
  }

  private final class ScanAnswer implements RangeRead {
    private final Answer answer;

    ScanAnswer(Answer answer) {
      this.answer = answer;
    }

    @Override
    public byte[] readBody() {
      return answer.readBody();
    }

    @Override
    public KeyRange getRequestedRange() {
      return KeyRange.ofPrefix(answer.read.key().getArgument());
    }

    @Override
    public KeyRange getReadRange() {
      KeyRange range = getRequestedRange();
      Optional<StoreRead> lastRow = answer.read.findPageEnd(appliedState::getValue);
      cluster.coverage.incrementIf(lastRow.isPresent(), Path.TRUNCATED_PAGE);
      return lastRow
          .map(row -> row.key().getArgument())
          .map(key -> answer.read.pageOrder() > 0 ? range.endAt(key) : range.startAt(key))
          .orElse(range);
    }
  }

  /** An atomic write, from its barrier to its acknowledgement. */
  private final class Write {
    private final List<RowUpdate> updates;
    private final Runnable onAcknowledged;
    private final WriteBarrier barrier;
    private boolean isProposed;

    Write(List<RowUpdate> updates, boolean usesEarlyCutoff, Runnable onAcknowledged) {
      this.updates = updates;
      this.onAcknowledged = onAcknowledged;
      cluster.scheduler.writeTrace(() -> loop.process + " begins the write " + updates);
      pendingWriteCount++;
      this.barrier =
          manager.beginWrite(
              updates.stream().map(update -> update.row().key().getArgument()).toList(),
              index ->
                  usesEarlyCutoff && !cluster.profile.hasExternalRows()
                      ? new Answer(updates.get(index).row(), updates.get(index)::value)
                      : null,
              this::propose);
    }

    private void propose() {
      isProposed = true;
      barrier.markProposed();
      cluster.coverage.incrementIf(
          cluster.scheduler.getNowNs() < inheritedWaitEndNs, Path.COMMIT_BEFORE_INHERITED_WAIT);
      submitProposal(
          state -> updates.forEach(update -> state.recordChange(update.row().key().getArgument())),
          () -> cluster.freshness.commitUpdates(updates),
          () -> {
            releaseBarrier();
            onAcknowledged.run();
          });
    }

    void abortUnlessProposed() {
      if (!isProposed) {
        cluster.coverage.increment(Path.ABORTED_BARRIER);
        releaseBarrier();
      }
    }

    private void releaseBarrier() {
      pendingWriteCount--;
      barrier.release();
    }
  }

  final ManagerLoop loop;

  private final Cluster cluster;
  private final SimulatedShard shard;
  private final int term;
  private final OrderedChannel quorumAnswers;
  private final OrderedChannel reclaims;
  private final OriginManager manager;
  private final OriginState originState;
  private final long inheritedWaitEndNs;
  private Snapshot appliedState;
  private int pendingWriteCount;
  private boolean isRevokingByFilter;

  SimulatedLeaderTerm(
      Cluster cluster, StoreReplica replica, int term, Snapshot state, OriginState originState) {
    OriginRecord inherited = originState.exportRecord();
    this.originState = originState;
    this.inheritedWaitEndNs =
        inherited.addedLinkIds().length == 0
            ? 0
            : cluster.scheduler.getNowNs() + inherited.successorWaitNs();
    this.cluster = cluster;
    this.shard = replica.shard;
    this.term = term;
    this.appliedState = state;
    this.quorumAnswers = new OrderedChannel(cluster.scheduler, replica.process);
    this.reclaims = new OrderedChannel(cluster.scheduler, replica.process);
    MemoryLimits limits = cluster.profile.generateMemoryLimits(cluster.random);
    this.manager = new OriginManager(replica.process.getClock(), replica.settings, limits, this);
    this.loop = new ManagerLoop(cluster, replica.process, manager, limits);
    manager.getExitTracker().startQueries(cluster.witnesses.createConnector(loop));
    loop.startTicks(replica.settings, () -> {});
  }

  @Override
  public void checkLeadership(Runnable onConfirmed) {
    shard.checkLeadership(term, () -> answerLeader(onConfirmed));
  }

  @Override
  public long getPredecessorSilenceNs() {
    return shard.getPredecessorSilenceNs();
  }

  @Override
  public void commitRecord(OriginRecord record, Runnable onApplied) {
    submitProposal(state -> state.applyRecord(record), () -> {}, onApplied);
  }

  @Override
  public OriginState getState() {
    return originState;
  }

  @Override
  public long getTermId() {
    return term;
  }

  @Override
  public long getValueVersion() {
    return 0;
  }

  private void submitProposal(
      Consumer<OriginState> command, Runnable commitAction, Runnable onApplied) {
    shard.submitProposal(
        term,
        () -> {
          shard.committedCommands.add(command);
          commitAction.run();
        },
        () -> {
          Snapshot state = cluster.freshness.getCommittedState();
          answerLeader(
              () -> {
                appliedState = state;
                command.accept(originState);
                onApplied.run();
              });
        });
  }

  private void answerLeader(Runnable action) {
    quorumAnswers.send(shard.nextQuorumDelayNs(), () -> loop.execute(action));
  }

  void acceptConnection(SimulatedSocket socket) {
    loop.acceptLink(
        socket,
        (link, frame) -> {
          if (frame instanceof Frame.Reclaim reclaim) {
            cluster.coverage.increment(Path.RECLAIM);
            reclaims.send(
                cluster.random.nextLong(RECLAIM_SLICE_COUNT * cluster.profile.maxSliceDelayNs()),
                () -> loop.execute(() -> manager.reclaim(link, reclaim, this::isKeyRead)));
            return;
          }
          var request = (Frame.Request) frame;
          var read = (StoreRead) cluster.graph.getCall(request.key());
          cluster.coverage.incrementIf(!shard.isCurrentTerm(term), Path.READ_AT_DEPOSED_LEADER);
          var answer = new Answer(read, () -> appliedState.getValue(read));
          if (read.isScan()) {
            manager.readRange(link, request, new ScanAnswer(answer));
          } else {
            OriginRead source = cluster.profile.hasExternalRows() ? () -> new byte[0] : answer;
            manager.read(link, request, read.key().getArgument(), source);
          }
        });
  }

  private boolean isKeyRead(CallKey key) {
    return !((StoreRead) cluster.graph.getCall(key)).isScan();
  }

  /** Starts a write, which is refused unless it passes its barrier within {@code timeoutNs}. */
  void submitWrite(
      List<RowUpdate> updates, boolean usesEarlyCutoff, long timeoutNs, Runnable onAcknowledged) {
    loop.schedule(
        0,
        () -> {
          var write = new Write(updates, usesEarlyCutoff, onAcknowledged);
          loop.schedule(timeoutNs, write::abortUnlessProposed);
        });
  }

  /** Revokes {@code row} as before its move to another shard, which could then write it. */
  void revokeByFilter(StoreRead row) {
    if (isRevokingByFilter) {
      return;
    }
    isRevokingByFilter = true;
    Runnable onRevoked =
        () -> {
          if (shard.isCurrentTerm(term)) {
            cluster.freshness.checkRowIsUnused(row);
          }
          manager.endRevocation();
          isRevokingByFilter = false;
        };
    loop.schedule(
        0,
        () ->
            manager.beginRevocation(key -> Arrays.equals(key, row.key().getArgument()), onRevoked));
  }

  int getPendingWriteCount() {
    return pendingWriteCount + (isRevokingByFilter ? 1 : 0);
  }

  /** Hands over to a successor whose election takes at least {@code electionNs}. */
  void beginHandover(long electionNs) {
    loop.schedule(0, () -> manager.beginHandover(() -> transferLeadership(electionNs)));
  }

  private void transferLeadership(long electionNs) {
    if (shard.isCurrentTerm(term)) {
      cluster.coverage.increment(Path.COMPLETED_HANDOVER);
      shard.stallQuorum(electionNs);
      shard.electLeader(cluster.profile.maxQuorumDelayNs());
    }
  }

  void close() {
    manager.close();
    loop.stop();
  }
}
