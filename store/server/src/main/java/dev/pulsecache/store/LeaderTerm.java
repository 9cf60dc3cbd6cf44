package dev.pulsecache.store;

import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.GrantorLink;
import dev.pulsecache.protocol.OriginManager;
import dev.pulsecache.protocol.OriginRead;
import dev.pulsecache.protocol.Outcome;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.runtime.call.Failures;
import dev.pulsecache.runtime.handler.ResponsePacer;
import dev.pulsecache.store.client.CallExtent;
import dev.pulsecache.store.client.KeyValue;
import dev.pulsecache.store.client.PartitionRange;
import dev.pulsecache.store.client.RoutedArgument;
import dev.pulsecache.store.client.SessionId;
import dev.pulsecache.store.client.WriteId;
import dev.pulsecache.store.client.WriteOperation;
import dev.pulsecache.store.client.WriteRequest;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** What a replica holds only while it leads, and discards as a whole when the term ends (R10). */
final class LeaderTerm {
  private static final WriteReply NOT_LEADER = WriteReply.createError(Status.NOT_LEADER, "");
  private static final Outcome READ_SHED =
      Failures.create(Status.OVERLOADED, "the read waited too long in the shard's read queue");

  /** In the order of their transitions. */
  private enum State {
    SERVING,
    /** A handover waits for the leases of holders that have gone. Requests are still served. */
    AWAITING_LEASES,
    /** Accepted writes finish, and new ones are refused. */
    FINISHING_WRITES,
    TRANSFERRING
  }

  final OriginManager manager;
  final ExternalBlocks blocks;
  final ReadQueue reads;
  final WritePipeline pipeline;
  final OwnershipCheck ownership;
  final CompletableFuture<Boolean> closed = new CompletableFuture<>();

  private final StoreContext context;
  private final ShardState shardState;
  private final TermLog log;

  private Consumer<KeyValue> rowListener = _ -> {};
  private State state = State.SERVING;
  private String preferredSuccessorId = "";

  LeaderTerm(StoreContext context, ShardState shardState, TermLog log) {
    this.context = context;
    this.shardState = shardState;
    this.log = log;
    this.manager =
        new OriginManager(
            context.clock(), context.config().lease(), context.config().memory(), log);
    this.blocks = new ExternalBlocks(manager, shardState.rows);
    this.reads = new ReadQueue(context.clock());
    this.ownership =
        new OwnershipCheck(
            context.shard(), shardState.rows, operations -> submitLocalWrite(operations, _ -> {}));
    this.pipeline =
        new WritePipeline(context, shardState, manager, log, ownership, this::handleAppliedRow);
  }

  /**
   * Makes an empty shard, which may have been removed and added again, start from shard 0's map.
   */
  void adoptRanges(List<PartitionRange> ranges) {
    if (shardState.rows.isEmpty() && !ranges.isEmpty()) {
      ownership.layout.mergeRanges(ranges);
      submitLocalWrite(ownership.layout.createMapUpdate(ranges), _ -> {});
    }
  }

  private void handleAppliedRow(KeyValue row) {
    blocks.handleAppliedRow(row);
    ownership.layout.applyRow(row);
    rowListener.accept(row);
  }

  void setRowListener(Consumer<KeyValue> listener) {
    rowListener = listener;
  }

  RowTable getRows() {
    return shardState.rows;
  }

  long getTermId() {
    return log.getTermId();
  }

  void handleRead(
      GrantorLink link,
      ResponsePacer pacer,
      Frame.Request request,
      boolean isScan,
      boolean isSheddable) {
    RoutedArgument call = ownership.decodeArgument(request);
    var read =
        new ReadQueue.Read() {
          @Override
          public void evaluateRead() {
            answerRead(link, pacer, request, call, isScan);
          }

          @Override
          public boolean isSheddable() {
            return isSheddable;
          }

          @Override
          public void shedRead() {
            context.metrics().recordShedRead();
            link.respond(request, READ_SHED);
          }
        };
    if (isToolScan(call, isScan)) {
      log.checkLeadership(() -> reads.addRead(read));
    } else {
      manager.runWhenRegistered(link, () -> reads.addRead(read));
    }
  }

  /**
   * Such a read takes a quorum round in place of the lease. Its link then needs no registration,
   * which a short-lived client would not retire, and for which a successor would wait (R10).
   */
  private static boolean isToolScan(RoutedArgument call, boolean isScan) {
    return isScan && call.extent() instanceof CallExtent.Unchecked;
  }

  private void answerRead(
      GrantorLink link,
      ResponsePacer pacer,
      Frame.Request request,
      RoutedArgument call,
      boolean isScan) {
    byte[] key = call.argument();
    OriginRead source;
    try {
      source =
          isScan
              ? new RangeScan(call, ownership, shardState.rows)
              : RowRead.createGet(
                  key,
                  () -> ownership.checkRead(call, key, false),
                  () -> shardState.rows.getValue(key),
                  context.registry());
    } catch (IllegalArgumentException e) {
      link.respond(
          request, Failures.create(Status.INVALID_REQUEST, String.valueOf(e.getMessage())));
      return;
    }
    context.metrics().recordRead();
    if (isToolScan(call, isScan)) {
      byte[] body = source.readBody();
      link.respond(
          request, new Outcome.Unsaved(source.getStatus(), body, UnsavedReason.NOT_REQUESTED));
      return;
    }
    if (!pacer.isBacklogged() || !ResponsePacer.isLarge(source.readBody())) {
      startRead(link, request, key, source);
      return;
    }
    // The read is held and not its answer, which a write could make stale before it is granted.
    pacer.holdResponse(
        request,
        isAwaited -> {
          if (isAwaited) {
            startRead(link, request, key, source);
          } else {
            link.respond(request, Failures.TIMEOUT);
          }
        });
  }

  private void startRead(GrantorLink link, Frame.Request request, byte[] key, OriginRead source) {
    if (source instanceof RangeScan scan) {
      manager.readRange(link, request, scan);
    } else {
      manager.read(link, request, key, source);
    }
  }

  /** Returns whether reads and writes are accepted: the term has a quorum and is not ending. */
  boolean isServing() {
    return (state == State.SERVING || state == State.AWAITING_LEASES) && manager.canServeReads();
  }

  void handleWrite(Frame.Request request, Consumer<WriteReply> responder) {
    if (!isServing()) {
      responder.accept(NOT_LEADER);
      return;
    }
    RoutedArgument call = ownership.decodeArgument(request);
    if (call.argument().length == 0) {
      responder.accept(ownership.createRedirect()); // For a ShardCountCheck.
      return;
    }
    WriteRequest write;
    try {
      write = WriteRequest.decode(call.argument());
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

  /** The future may never complete if the term ends first. */
  CompletableFuture<WriteReply> commitLocalWrite(List<WriteOperation> operations) {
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
    boolean hasMoreWork = reads.runTimeSlice(isCongested);
    pipeline.startBatches();
    hasMoreWork |= manager.runPendingWork();
    pipeline.proposeBatches();
    if (state == State.FINISHING_WRITES && pipeline.getPendingBytes() == 0) {
      state = State.TRANSFERRING;
      log.transferLeadership(preferredSuccessorId);
    }
    return hasMoreWork;
  }

  /** Ends the term when the successor would wait only for holders that answer. Idempotent. */
  void beginHandover(String preferredId) {
    if (state == State.SERVING) {
      preferredSuccessorId = preferredId;
      state = State.AWAITING_LEASES;
      manager.beginHandover(() -> state = State.FINISHING_WRITES);
    }
  }

  long getPendingWriteBytes() {
    return pipeline.getPendingBytes();
  }

  void close() {
    closed.complete(true);
    log.close();
    pipeline.refuseUnproposedWrites(NOT_LEADER);
    manager.close();
  }
}
