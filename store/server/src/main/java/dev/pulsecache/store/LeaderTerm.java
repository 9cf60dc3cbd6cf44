package dev.pulsecache.store;

import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.GrantorLink;
import dev.pulsecache.protocol.OriginManager;
import dev.pulsecache.protocol.OriginRead;
import dev.pulsecache.protocol.Outcome;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.runtime.call.Failures;
import dev.pulsecache.runtime.handler.ResponsePacer;
import dev.pulsecache.runtime.store.ScanRequest;
import dev.pulsecache.runtime.store.WriteRequest;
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

  private final StoreContext context;
  private final ShardState shardState;
  private final TermLog log;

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
    this.pipeline = new WritePipeline(context, shardState, manager, log, blocks);
  }

  void handleRead(
      GrantorLink link,
      ResponsePacer pacer,
      Frame.Request request,
      boolean isScan,
      boolean isSheddable) {
    var read =
        new ReadQueue.Read() {
          @Override
          public void evaluateRead() {
            answerRead(link, pacer, request, isScan);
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
    manager.runWhenRegistered(link, () -> reads.addRead(read));
  }

  private void answerRead(
      GrantorLink link, ResponsePacer pacer, Frame.Request request, boolean isScan) {
    byte[] key = request.key().getArgument();
    OriginRead source;
    try {
      source =
          isScan
              ? new RangeScan(ScanRequest.decode(key), shardState.rows)
              : RowRead.createGet(key, () -> shardState.rows.getValue(key), context.registry());
    } catch (IllegalArgumentException e) {
      link.respond(
          request, Failures.create(Status.INVALID_REQUEST, String.valueOf(e.getMessage())));
      return;
    }
    context.metrics().recordRead();
    if (!pacer.isBacklogged() || !ResponsePacer.isLarge(source.readBody())) {
      startRead(link, request, source);
      return;
    }
    // The read is held and not its answer, which a write could make stale before it is granted.
    pacer.holdResponse(
        request,
        isAwaited -> {
          if (isAwaited) {
            startRead(link, request, source);
          } else {
            link.respond(request, Failures.TIMEOUT);
          }
        });
  }

  private void startRead(GrantorLink link, Frame.Request request, OriginRead source) {
    if (source instanceof RangeScan scan) {
      manager.readRange(link, request, scan);
    } else {
      manager.read(link, request, request.key().getArgument(), source);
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
    WriteRequest write;
    try {
      write = WriteRequest.decode(request.key().getArgument());
    } catch (IllegalArgumentException e) {
      responder.accept(
          WriteReply.createError(Status.INVALID_REQUEST, String.valueOf(e.getMessage())));
      return;
    }
    long deadlineNs = context.clock().getMonotonicNs() + request.timeoutNs();
    pipeline.submitWrite(new PendingWrite(write, deadlineNs, request.traceContext(), responder));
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
    log.close();
    pipeline.refuseUnproposedWrites(NOT_LEADER);
    manager.close();
  }
}
