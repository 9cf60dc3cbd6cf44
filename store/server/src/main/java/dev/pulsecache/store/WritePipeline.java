package dev.pulsecache.store;

import dev.pulsecache.protocol.OriginManager;
import dev.pulsecache.protocol.OriginRead;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.WriteBarrier;
import dev.pulsecache.runtime.call.TraceSpan;
import dev.pulsecache.runtime.store.KeyValue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Takes the writes of one term from arrival to reply (R4).
 *
 * <ol>
 *   <li>The writes queued on a key form a batch, which locks its keys and is evaluated.
 *   <li>The batch passes one barrier for the rows that it changes, if any.
 *   <li>Every batch that is ready goes into the next log entry. Entries are sequential and
 *       rate-limited, so they grow with the load.
 *   <li>When the entry is applied, its batches reply and unlock, and the next batches start.
 * </ol>
 */
final class WritePipeline {
  /** A batch or an entry accepts no more once it has this size. */
  private static final int TARGET_BYTES = 2 << 20;

  /** An entry costs three disk syncs whatever its size; see journal/store-writes.md. */
  private static final long MIN_ENTRY_INTERVAL_NS = 2_000_000;

  /** Bounds the time for which one batch's update functions occupy the event loop. */
  private static final int MAX_BATCH_WRITE_COUNT = 4096;

  /** Leaves room for the log since the last snapshot, the grants and the collector. */
  private static final long MAX_ROW_HEAP_BYTES = Runtime.getRuntime().maxMemory() / 3;

  private static final WriteReply QUEUE_FULL =
      WriteReply.createError(Status.OVERLOADED, "the shard's write queue is full");
  private static final WriteReply DEADLINE_PASSED =
      WriteReply.createError(Status.UNAVAILABLE, "the deadline passed in the shard's write queue");

  private final StoreContext context;
  private final ShardState state;
  private final OriginManager manager;
  private final TermLog log;
  private final ExternalBlocks blocks;
  private final WriteQueues queues = new WriteQueues();
  private final Set<WriteBatch> unproposedBatches = new LinkedHashSet<>();
  private final Queue<WriteBatch> readyBatches = new ArrayDeque<>();
  private boolean isEntryOutstanding;
  private boolean isTimerScheduled;
  private boolean isPaused;
  private long nextEntryNs;

  private static final class WriteBatch {
    final WriteQueues.LockSet locks;
    final long startNs;
    final List<PendingWrite> writes = new ArrayList<>(1);
    final List<WriteReply> replies = new ArrayList<>(1);
    final List<TraceSpan> barrierSpans = new ArrayList<>(0);
    List<KeyValue> changedRows = List.of();
    List<Command> commands = List.of();
    @Nullable WriteBarrier barrier;

    WriteBatch(WriteQueues.LockSet locks, long startNs) {
      this.locks = locks;
      this.startNs = startNs;
    }

    void endBarrierSpans(boolean wasPassed) {
      barrierSpans.forEach(span -> span.endBarrier(wasPassed));
      barrierSpans.clear();
    }
  }

  WritePipeline(
      StoreContext context,
      ShardState state,
      OriginManager manager,
      TermLog log,
      ExternalBlocks blocks) {
    this.blocks = blocks;
    this.context = context;
    this.state = state;
    this.manager = manager;
    this.log = log;
    this.nextEntryNs = context.clock().getMonotonicNs();
  }

  void submitWrite(PendingWrite write) {
    if (!queues.offerWrite(write)) {
      context.metrics().recordRefusedWrite();
      write.responder.accept(QUEUE_FULL);
    }
  }

  /** Evaluates every batch that can lock its keys, and begins its barrier. */
  void startBatches() {
    for (var locks = queues.openBatch(); locks != null; locks = queues.openBatch()) {
      startBatch(new WriteBatch(locks, context.clock().getMonotonicNs()));
    }
  }

  private void startBatch(WriteBatch batch) {
    var evaluator = new BatchEvaluator(state, context.registry(), MAX_ROW_HEAP_BYTES);
    while (batch.writes.size() < MAX_BATCH_WRITE_COUNT
        && evaluator.getEvaluatedBytes() < TARGET_BYTES) {
      PendingWrite write = batch.locks.pollWrite();
      if (write == null) {
        break;
      }
      batch.writes.add(write);
      write.keys.forEach(key -> manager.recordWrite(key.bytes()));
      batch.replies.add(
          write.deadlineNs - batch.startNs > 0
              ? evaluator.evaluateWrite(write.request)
              : DEADLINE_PASSED);
    }
    batch.changedRows = evaluator.getChangedRows();
    batch.commands = evaluator.createCommands(batch.changedRows);
    unproposedBatches.add(batch);
    if (batch.changedRows.isEmpty()) {
      readyBatches.add(batch);
    } else {
      beginBarrier(batch);
    }
  }

  private void beginBarrier(WriteBatch batch) {
    for (PendingWrite write : batch.writes) {
      TraceSpan span = TraceSpan.startBarrier(write.traceContext);
      if (span != null) {
        batch.barrierSpans.add(span);
      }
    }
    Runnable onReady =
        () -> {
          context.metrics().recordBarrier(context.clock().getMonotonicNs() - batch.startNs);
          batch.endBarrierSpans(true);
          readyBatches.add(batch);
        };
    List<byte[]> keys = new ArrayList<>(batch.changedRows.size());
    batch.changedRows.forEach(row -> keys.add(row.key()));
    batch.changedRows.forEach(row -> keys.addAll(ExternalBlocks.getBlockedKeys(row)));
    keys.subList(batch.changedRows.size(), keys.size()).forEach(manager::recordWrite);
    long initialGrantCount = manager.getNotifiedGrantCount();
    batch.barrier = manager.beginWrite(keys, index -> findNextValue(batch, index), onReady);
    context.metrics().recordFanOut(manager.getNotifiedGrantCount() - initialGrantCount);
  }

  /** Returns null for a blocked external key, whose value the store does not hold. */
  private @Nullable OriginRead findNextValue(WriteBatch batch, int keyIndex) {
    if (!context.config().earlyCutoffEnabled() || keyIndex >= batch.changedRows.size()) {
      return null;
    }
    KeyValue row = batch.changedRows.get(keyIndex);
    return RowRead.createGet(row.key(), row::value, context.registry());
  }

  /** Proposes the batches that have passed their barriers, as one entry. */
  void proposeBatches() {
    if (isEntryOutstanding || isPaused || isTimerScheduled || readyBatches.isEmpty()) {
      return;
    }
    long proposedNs = context.clock().getMonotonicNs();
    if (proposedNs < nextEntryNs) {
      isTimerScheduled = true;
      context.loop().schedule(() -> isTimerScheduled = false, nextEntryNs - proposedNs);
      return;
    }
    nextEntryNs = proposedNs + MIN_ENTRY_INTERVAL_NS;
    List<WriteBatch> batches = new ArrayList<>();
    List<Command> commands = new ArrayList<>();
    for (long entryBytes = 0; entryBytes < TARGET_BYTES && !readyBatches.isEmpty(); ) {
      WriteBatch batch = readyBatches.remove();
      unproposedBatches.remove(batch);
      batches.add(batch);
      if (batch.barrier != null) {
        batch.barrier.markProposed();
      }
      for (Command command : batch.commands) {
        commands.add(command);
        entryBytes += command.getMaxEncodedBytes();
      }
    }
    isEntryOutstanding = true;

    log.commitCommands(commands, () -> finishBatches(batches, proposedNs));
  }

  private void finishBatches(List<WriteBatch> batches, long proposedNs) {
    isEntryOutstanding = false;
    context.metrics().recordCommit(context.clock().getMonotonicNs() - proposedNs);
    for (WriteBatch batch : batches) {
      context.metrics().recordBatch(batch.writes.size(), batch.barrier != null);
      for (int index = 0; index < batch.writes.size(); index++) {
        batch.writes.get(index).responder.accept(batch.replies.get(index));
      }
      batch.changedRows.forEach(blocks::handleAppliedRow);
      batch.locks.unlockKeys();
    }
    // Before the release, so that a key with queued writes issues no grant that it must revoke at
    // once.
    startBatches();
    for (WriteBatch batch : batches) {
      if (batch.barrier != null) {
        batch.barrier.release();
      }
    }
  }

  /** While paused, writes are accepted and pass their barriers, but none is proposed. */
  void setPaused(boolean paused) {
    isPaused = paused;
  }

  boolean isEntryOutstanding() {
    return isEntryOutstanding;
  }

  /** Returns the size of the writes that have no reply yet. */
  long getPendingBytes() {
    return queues.getTotalBytes();
  }

  /** At the end of the term, tells each write that was never proposed that it had no effect. */
  void refuseUnproposedWrites(WriteReply refusal) {
    queues.getQueuedWrites().forEach(write -> write.responder.accept(refusal));
    for (WriteBatch batch : unproposedBatches) {
      batch.endBarrierSpans(false);
      batch.writes.forEach(write -> write.responder.accept(refusal));
    }
  }
}
