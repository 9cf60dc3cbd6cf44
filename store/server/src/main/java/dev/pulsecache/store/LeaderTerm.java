package dev.pulsecache.store;

import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.manager.GrantorLink;
import dev.pulsecache.protocol.manager.OriginManager;
import dev.pulsecache.store.client.CallExtent;
import dev.pulsecache.store.client.KeyValue;
import dev.pulsecache.store.client.RoutedArgument;
import dev.pulsecache.store.client.SessionId;
import dev.pulsecache.store.client.Shard;
import dev.pulsecache.store.client.WriteId;
import dev.pulsecache.store.client.WriteOperation;
import dev.pulsecache.store.client.WriteRequest;
import dev.pulsecache.store.read.ReadPipeline;
import dev.pulsecache.store.state.ExternalBlocks;
import dev.pulsecache.store.state.RowTable;
import dev.pulsecache.store.state.ShardLayout;
import dev.pulsecache.store.state.ShardState;
import dev.pulsecache.store.state.WriteReply;
import dev.pulsecache.store.term.OwnershipCheck;
import dev.pulsecache.store.term.PendingWrite;
import dev.pulsecache.store.term.StoreContext;
import dev.pulsecache.store.term.TermLog;
import dev.pulsecache.store.write.BlockGroups;
import dev.pulsecache.store.write.WritePipeline;
import dev.pulsecache.transport.WitnessLinks;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;

/** What a replica holds only while it leads, and discards as a whole when the term ends (R10). */
public final class LeaderTerm {
  private static final WriteReply NOT_LEADER = WriteReply.createError(Status.NOT_LEADER, "");

  /** The longest time for which a handover refuses new writes while earlier ones finish. */
  private static final long SLOW_WRITE_NS = 200_000_000;

  /** In the order of their transitions. */
  private enum State {
    SERVING,
    /** A handover waits for slow writes. Requests are still served. */
    AWAITING_SLOW_WRITES,
    /** A handover waits for the leases of holders that have gone. Requests are still served. */
    AWAITING_LEASES,
    /** Accepted writes finish, and new ones are refused. */
    FINISHING_WRITES,
    /** The last entry commits. The writes that it lacks are repeated at the successor. */
    FINISHING_ENTRY,
    TRANSFERRING
  }

  public final OriginManager manager;
  final ExternalBlocks blocks;
  final ReadPipeline reads;
  public final WritePipeline pipeline;
  public final OwnershipCheck ownership;
  public final CompletableFuture<Boolean> closed = new CompletableFuture<>();

  private final StoreContext context;
  private final ShardState shardState;
  private final TermLog log;
  private final BlockGroups groups;

  private Consumer<KeyValue> rowListener = _ -> {};
  private State state = State.SERVING;
  private long stateStartNs;
  private long stateDeadlineNs;
  private volatile boolean isAwaitingLostLeases;
  private String preferredSuccessorId = "";

  LeaderTerm(
      StoreContext context,
      ShardState shardState,
      TermLog log,
      ObjIntConsumer<String> partCountRequester) {
    this.context = context;
    this.shardState = shardState;
    this.log = log;
    this.isAwaitingLostLeases = log.mayHaveLostEntries();
    this.manager =
        new OriginManager(
            context.clock(), context.config().lease(), context.config().memory(), log);
    manager.getExitTracker().startQueries(new WitnessLinks(context.transport()));
    this.blocks = new ExternalBlocks(manager, shardState.rows);
    this.ownership =
        new OwnershipCheck(
            context.shard(), shardState.rows, this::submitLocalWrite, partCountRequester);
    this.reads = new ReadPipeline(context, shardState.rows, manager, log, ownership);
    this.groups = new BlockGroups(context, manager, ownership.layout, shardState.rows);
    manager.setUnloggedBarriers(groups);
    this.pipeline =
        new WritePipeline(context, shardState, manager, log, ownership, this::handleAppliedRow);
  }

  /** Logs the layout {@code rows}, which take effect at once. */
  public void adoptRows(List<KeyValue> rows) {
    rows.forEach(ownership.layout::applyRow);
    submitLocalWrite(rows.stream().<WriteOperation>map(WriteOperation.Put::new).toList(), _ -> {});
  }

  private void handleAppliedRow(KeyValue row) {
    blocks.handleAppliedRow(row);
    groups.handleAppliedRow(row);
    ownership.applyRow(row);
    rowListener.accept(row);
  }

  public void setRowListener(Consumer<KeyValue> listener) {
    rowListener = listener;
  }

  public RowTable getRows() {
    return shardState.rows;
  }

  public long getTermId() {
    return log.getTermId();
  }

  void handleReclaim(GrantorLink link, Frame.Reclaim frame) {

    groups.scheduleReclaim(() -> manager.reclaim(link, frame, call -> !Shard.isScan(call)));
  }

  /** Returns whether reads and writes are accepted: the term has a quorum and is not ending. */
  boolean isServing() {
    return state.compareTo(State.FINISHING_WRITES) < 0 && manager.canServeReads();
  }

  /** Returns whether all calls wait for the leases of possibly lost entries. Thread-safe. */
  boolean isAwaitingLostLeases() {
    return isAwaitingLostLeases;
  }

  void handleWrite(Frame.Request request, Consumer<WriteReply> responder) {
    if (!isServing()) {
      responder.accept(NOT_LEADER);
      return;
    }
    RoutedArgument call = ownership.decodeArgument(request);

    WriteRequest write;
    try {
      write = WriteRequest.decode(call.argument());
      write.operations().forEach(this::checkLayoutOperation);
      if (BlockGroups.isMemberWrite(write)) {
        groups.handleMemberWrite(write, responder);
        return;
      }
    } catch (IllegalArgumentException e) {
      responder.accept(
          WriteReply.createError(Status.INVALID_REQUEST, String.valueOf(e.getMessage())));
      return;
    }
    long deadlineNs = context.clock().getMonotonicNs() + request.timeoutNs();
    pipeline.submitWrite(
        new PendingWrite(
            write,
            call.extent(),
            call.rangeVersion(),
            deadlineNs,
            request.traceContext(),
            responder));
  }

  /** A committed row that a leader cannot decode would stop each later leader. */
  private void checkLayoutOperation(WriteOperation operation) {
    if (ShardLayout.isLayoutKey(operation.operand().key())) {
      switch (operation) {
        case WriteOperation.Expect _ -> {}
        case WriteOperation.Put put when put.writer() == null ->
            ShardLayout.checkClientRow(context.shard(), put.operand());
        default -> throw new IllegalArgumentException("a layout row can only be replaced");
      }
    }
  }

  /** The future may never complete if the term ends first. */
  public CompletableFuture<WriteReply> commitLocalWrite(List<WriteOperation> operations) {
    var reply = new CompletableFuture<WriteReply>();
    submitLocalWrite(operations, reply::complete);
    return reply;
  }

  private void submitLocalWrite(List<WriteOperation> operations, Consumer<WriteReply> responder) {
    var id =
        new WriteId(new SessionId(UUID.randomUUID(), shardState.sessions.getGeneration()), 0, 0);
    pipeline.submitWrite(
        new PendingWrite(
            new WriteRequest(id, operations),
            new CallExtent.Unchecked(),
            0,
            Long.MAX_VALUE,
            null,
            responder));
  }

  /** Runs once per loop iteration, so writes that arrive together share a batch and an entry. */
  boolean runPendingWork(boolean isCongested) {
    pipeline.releaseAppliedBarriers();
    boolean hasMoreWork = reads.runPendingWork(isCongested);
    isAwaitingLostLeases &= !manager.isValueVersionLogged();
    if (manager.isValueVersionLogged()) {
      pipeline.startBatches();
    }
    hasMoreWork |= manager.runPendingWork();
    if (state.compareTo(State.FINISHING_ENTRY) < 0) {
      pipeline.proposeBatches();
    }
    if (state != State.SERVING) {
      continueHandover(context.clock().getMonotonicNs());
    }
    return hasMoreWork;
  }

  private void continueHandover(long nowNs) {
    if (state == State.AWAITING_SLOW_WRITES
        && (nowNs >= stateDeadlineNs
            || !pipeline.hasWriteFromBefore(Math.max(stateStartNs, nowNs - SLOW_WRITE_NS)))) {
      state = State.AWAITING_LEASES;
      manager.beginHandover(() -> enterState(State.FINISHING_WRITES, SLOW_WRITE_NS));
    }
    if (state == State.FINISHING_WRITES
        && (nowNs >= stateDeadlineNs || pipeline.getPendingBytes() == 0)) {
      state = State.FINISHING_ENTRY;
    }
    if (state == State.FINISHING_ENTRY && !pipeline.isEntryOutstanding()) {
      state = State.TRANSFERRING;
      log.transferLeadership(preferredSuccessorId);
    }
  }

  private void enterState(State next, long timeoutNs) {
    state = next;
    stateStartNs = context.clock().getMonotonicNs();
    stateDeadlineNs = stateStartNs + timeoutNs;
  }

  /** Ends the term when the successor would wait only for holders that answer. Idempotent. */
  void beginHandover(String preferredId) {
    if (state == State.SERVING) {
      preferredSuccessorId = preferredId;
      enterState(
          State.AWAITING_SLOW_WRITES,
          Math.min(
              context.config().lease().leaseDurationNs(),
              context.config().requestTimeout().toNanos()));
    }
  }

  long getPendingWriteBytes() {
    return pipeline.getPendingBytes();
  }

  void close() {
    closed.complete(true);
    log.close();
    pipeline.refuseUnproposedWrites(NOT_LEADER);
    groups.close();
    manager.close();
  }
}
