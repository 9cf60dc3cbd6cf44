package dev.pulsecache.store.write;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.manager.OriginManager;
import dev.pulsecache.protocol.manager.WriteBarrier;
import dev.pulsecache.protocol.origin.OriginRead;
import dev.pulsecache.runtime.call.TraceSpan;
import dev.pulsecache.store.client.KeyValue;
import dev.pulsecache.store.client.WriteId;
import dev.pulsecache.store.client.WriteOperation;
import dev.pulsecache.store.state.Command;
import dev.pulsecache.store.state.ExternalBlocks;
import dev.pulsecache.store.state.ShardLayout;
import dev.pulsecache.store.state.ShardState;
import dev.pulsecache.store.state.WriteReply;
import dev.pulsecache.store.term.OwnershipCheck;
import dev.pulsecache.store.term.PendingWrite;
import dev.pulsecache.store.term.StoreContext;
import dev.pulsecache.store.term.TermLog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Takes the writes of one term from arrival to reply (R4).
 *
 * <ol>
 *   <li>The writes queued on a key form a batch, which locks its keys and is evaluated.
 *   <li>The batch passes one barrier for the rows that it changes, if any.
 *   <li>Every batch that is ready goes into the next log entry. Entries are rate-limited, and few
 *       are outstanding, so they grow with the load.
 *   <li>When the entry is applied, its batches reply and unlock, and the next batches start.
 * </ol>
 */
public final class WritePipeline {
  /** A batch or an entry accepts no more once it has this size. */
  static final int TARGET_BYTES = 2 << 20;

  /** With the interval, it covers a round trip between zones; see journal/pipelined-commits.md. */
  private static final int MAX_OUTSTANDING_ENTRY_COUNT = 3;

  private static final int MAX_BATCH_WRITE_COUNT = 4096;

  /** Parsing this much of stored rows takes a few milliseconds for common types. */
  private static final int MAX_PARSED_BYTES_PER_ITERATION = 256 << 10;

  /** Evaluations of fewer stored bytes never wait for memory. */
  private static final int MIN_COUNTED_STORED_BYTES = 64 << 10;

  /** Decoding, changing and encoding a row temporarily takes about eight times its length. */
  static final long MAX_EVALUATED_STORED_BYTES = WriteQueues.MAX_TOTAL_BYTES / 8;

  static final WriteReply QUEUE_FULL =
      WriteReply.createError(Status.OVERLOADED, "the shard's write queue is full");

  private final StoreContext context;
  private final ShardState state;
  private final OriginManager manager;
  private final TermLog log;
  private final OwnershipCheck ownership;
  private final Consumer<KeyValue> appliedRowListener;
  private final WriteQueues queues = new WriteQueues();
  private final Set<WriteBatch> unproposedBatches = new LinkedHashSet<>();
  private final Queue<WriteBatch> waitingLargeBatches = new ArrayDeque<>();
  private final Queue<WriteBatch> readyBatches = new ArrayDeque<>();
  private final SequencedMap<WriteId, PendingWrite> unansweredWrites = new LinkedHashMap<>();
  private final PendingRows pendingRows = new PendingRows();
  private final EntryInterval interval = new EntryInterval();
  private final Queue<WriteBarrier> appliedBarriers = new ArrayDeque<>();
  private boolean isClosed;
  private int outstandingEntryCount;
  private boolean isTimerScheduled;
  private boolean isPaused;
  private long nextEntryNs;
  private long iterationParsedBytes;
  private long evaluatedStoredBytes;
  private int evaluatedLargeCount;

  private static final class WriteBatch {
    final WriteQueues.LockSet locks;
    final List<PendingWrite> writes;

    /** Those of the leading writes. The other writes keep the locks, and form the next batch. */
    List<WriteReply> replies = List.of();

    final List<TraceSpan> barrierSpans = new ArrayList<>(0);
    List<KeyValue> changedRows = List.of();
    List<Command> commands = List.of();
    @Nullable WriteBarrier barrier;
    PendingRows.@Nullable Reservation reservation;

    /** Its part of {@link #evaluatedStoredBytes}. */
    long storedBytes;

    WriteBatch(WriteQueues.LockSet locks, List<PendingWrite> writes) {
      this.locks = locks;
      this.writes = writes;
    }

    void endBarrierSpans(boolean wasPassed) {
      barrierSpans.forEach(span -> span.endBarrier(wasPassed));
      barrierSpans.clear();
    }
  }

  private record NextValue(KeyValue row) implements OriginRead {
    @Override
    public byte[] readBody() {
      return requireNonNullElse(row.value(), new byte[0]);
    }

    @Override
    public Status getStatus() {
      return row.value() == null ? Status.NOT_FOUND : Status.OK;
    }
  }

  public WritePipeline(
      StoreContext context,
      ShardState state,
      OriginManager manager,
      TermLog log,
      OwnershipCheck ownership,
      Consumer<KeyValue> appliedRowListener) {
    this.ownership = ownership;
    this.appliedRowListener = appliedRowListener;
    this.context = context;
    this.state = state;
    this.manager = manager;
    this.log = log;
    this.nextEntryNs = context.clock().getMonotonicNs();
  }

  public void submitWrite(PendingWrite write) {
    PendingWrite original = unansweredWrites.get(write.request.id());
    if (original != null) {
      original.responder = original.responder.andThen(write.responder);
    } else if (queues.offerWrite(write)) {
      write.acceptedNs = context.clock().getMonotonicNs();
      unansweredWrites.put(write.request.id(), write);
    } else {
      context.metrics().recordRefusedWrite();
      // An earlier attempt may have been applied, even by another leader.
      write.responder.accept(
          requireNonNullElse(state.sessions.findReply(write.request.id()), QUEUE_FULL));
    }
  }

  /** Returns a future that completes when the accepted writes that match have their replies. */
  public CompletableFuture<?> observeWrites(Predicate<PendingWrite> filter) {
    List<CompletableFuture<WriteReply>> replies = new ArrayList<>();
    for (PendingWrite write : unansweredWrites.values()) {
      if (filter.test(write)) {
        replies.add(new CompletableFuture<>());
        write.responder = write.responder.andThen(replies.getLast()::complete);
      }
    }
    return CompletableFuture.allOf(replies.toArray(CompletableFuture<?>[]::new));
  }

  /** Evaluates every batch that can lock its keys, and begins its barrier. */
  public void startBatches() {
    for (var locks = queues.openBatch(); locks != null; locks = queues.openBatch()) {
      List<PendingWrite> writes = new ArrayList<>(1);
      for (PendingWrite write;
          writes.size() < MAX_BATCH_WRITE_COUNT && (write = locks.pollWrite()) != null; ) {
        writes.add(write);
        write.keys.forEach(key -> manager.recordWrite(key.bytes()));
      }
      startBatch(new WriteBatch(locks, writes));
    }
    // Two batches may exceed the limit, so that one slow function stops no other row.
    for (WriteBatch next;
        (next = waitingLargeBatches.peek()) != null
            && (evaluatedLargeCount < 2
                || evaluatedStoredBytes + next.storedBytes <= MAX_EVALUATED_STORED_BYTES); ) {
      evaluatedStoredBytes += next.storedBytes;
      evaluatedLargeCount++;
      evaluateBatch(waitingLargeBatches.remove());
    }
  }

  /**
   * Call it late in a loop iteration. A key with queued writes then has its next barrier already,
   * and issues no grant that it must revoke at once.
   */
  public void releaseAppliedBarriers() {
    iterationParsedBytes = 0;
    while (!appliedBarriers.isEmpty()) {
      appliedBarriers.remove().release();
    }
  }

  private void startBatch(WriteBatch batch) {
    unproposedBatches.add(batch);
    long storedBytes = 0;
    for (PendingWrite write : batch.writes) {
      storedBytes = Math.max(storedBytes, countDecodedBytes(write));
    }
    if (storedBytes < MIN_COUNTED_STORED_BYTES) {
      evaluateBatch(batch);
    } else {
      batch.storedBytes = storedBytes;
      waitingLargeBatches.add(batch);
    }
  }

  /** Returns the length of the stored rows that the evaluation of {@code write} decodes. */
  private long countDecodedBytes(PendingWrite write) {
    long byteCount = 0;
    for (WriteOperation operation : write.request.operations()) {
      if (operation instanceof WriteOperation.Apply || BatchEvaluation.parsesStoredRow(operation)) {
        byteCount += state.rows.getValueLength(operation.operand().key());
      }
    }
    return byteCount;
  }

  private void evaluateBatch(WriteBatch batch) {
    long parsedBytes =
        new BatchEvaluation(
                context,
                state,
                ownership,
                pendingRows,
                batch.writes,
                evaluation -> finishEvaluation(batch, evaluation))
            .start(Math.max(0, MAX_PARSED_BYTES_PER_ITERATION - iterationParsedBytes));
    iterationParsedBytes += parsedBytes;
  }

  private void finishEvaluation(WriteBatch batch, BatchEvaluation evaluation) {
    if (isClosed) {
      return;
    }
    evaluatedStoredBytes -= batch.storedBytes;
    evaluatedLargeCount -= batch.storedBytes > 0 ? 1 : 0;
    batch.replies = evaluation.replies;
    batch.reservation = evaluation.reservation;
    batch.changedRows = evaluation.evaluator.getChangedRows();
    batch.commands = evaluation.evaluator.createCommands(batch.changedRows);
    if (batch.changedRows.stream()
        .anyMatch(row -> ShardLayout.isRestoreKey(row.key()) && row.value() != null)) {
      beginRestore(batch);
    } else if (batch.changedRows.stream().allMatch(row -> ShardLayout.isDeclaration(row.key()))
        || ExternalBlocks.isGroupClosing(batch.changedRows)) {
      readyBatches.add(batch);
    } else {
      beginBarrier(batch);
    }
  }

  /** When {@code batch} commits, no write of the application is pending and no result is cached. */
  private void beginRestore(WriteBatch batch) {
    ownership.beginRestore();
    var _ =
        observeWrites(
                write ->
                    write.keys.stream().noneMatch(key -> ShardLayout.isLayoutKey(key.bytes()))
                        && write.isInBatch)
            .thenRun(
                () -> {
                  if (!isClosed) {
                    manager.revokeAllResults(() -> beginBarrier(batch));
                  }
                });
  }

  private void beginBarrier(WriteBatch batch) {
    long startNs = context.clock().getMonotonicNs();
    for (PendingWrite write : batch.writes.subList(0, batch.replies.size())) {
      TraceSpan span = TraceSpan.startBarrier(write.traceContext);
      if (span != null) {
        batch.barrierSpans.add(span);
      }
    }
    Runnable onReady =
        () -> {
          context.metrics().recordBarrier(context.clock().getMonotonicNs() - startNs);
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

  /** Returns null for a blocked external key or an initial value, which the store does not hold. */
  private @Nullable OriginRead findNextValue(WriteBatch batch, int keyIndex) {
    if (!context.config().earlyCutoffEnabled() || keyIndex >= batch.changedRows.size()) {
      return null;
    }
    KeyValue row = batch.changedRows.get(keyIndex);
    return row.value() == null && context.registry().findInitialValueFunction(row.key()) != null
        ? null
        : new NextValue(row);
  }

  /** Proposes the batches that have passed their barriers, as one entry. */
  public void proposeBatches() {
    if (outstandingEntryCount >= MAX_OUTSTANDING_ENTRY_COUNT
        || isPaused
        || isTimerScheduled
        || readyBatches.isEmpty()) {
      return;
    }
    long proposedNs = context.clock().getMonotonicNs();
    if (proposedNs < nextEntryNs) {
      isTimerScheduled = true;
      context.loop().schedule(() -> isTimerScheduled = false, nextEntryNs - proposedNs);
      return;
    }
    List<WriteBatch> batches = new ArrayList<>();
    List<Command> commands = new ArrayList<>();
    int writeCount = 0;
    for (long entryBytes = 0; entryBytes < TARGET_BYTES && !readyBatches.isEmpty(); ) {
      WriteBatch batch = readyBatches.remove();
      unproposedBatches.remove(batch);
      batches.add(batch);
      writeCount += batch.replies.size();
      if (batch.barrier != null) {
        batch.barrier.markProposed();
      }
      for (Command command : batch.commands) {
        commands.add(command);
        entryBytes += command.getMaxEncodedBytes();
      }
    }
    // A full entry leaves batches that no wait could enlarge.
    nextEntryNs =
        proposedNs + (readyBatches.isEmpty() ? interval.computeIntervalNs(writeCount) : 0);
    outstandingEntryCount++;
    log.commitCommands(commands, () -> finishBatches(batches, proposedNs));
  }

  private void finishBatches(List<WriteBatch> batches, long proposedNs) {
    outstandingEntryCount--;
    long commitNs = context.clock().getMonotonicNs() - proposedNs;
    context.metrics().recordCommit(commitNs);
    interval.recordCommit(commitNs);
    for (WriteBatch batch : batches) {
      requireNonNull(batch.reservation).release();
      batch.changedRows.forEach(appliedRowListener);
      int answeredCount = batch.replies.size();
      context.metrics().recordBatch(answeredCount, batch.barrier != null);
      for (int index = 0; index < answeredCount; index++) {
        PendingWrite write = batch.writes.get(index);
        unansweredWrites.remove(write.request.id());
        write.responder.accept(batch.replies.get(index));
      }

      if (batch.barrier != null) {
        appliedBarriers.add(batch.barrier);
      }
      if (answeredCount == batch.writes.size()) {
        batch.locks.unlockKeys();
      } else {
        startBatch(
            new WriteBatch(batch.locks, batch.writes.subList(answeredCount, batch.writes.size())));
      }
    }
    startBatches();
    context.loop().execute(() -> {}); // The next iteration, at the latest, releases the barriers.
  }

  /** While paused, writes are accepted and pass their barriers, but none is proposed. */
  public void setPaused(boolean paused) {
    isPaused = paused;
  }

  public boolean hasWriteFromBefore(long timeNs) {
    return !unansweredWrites.isEmpty()
        && unansweredWrites.firstEntry().getValue().acceptedNs < timeNs;
  }

  public boolean isEntryOutstanding() {
    return outstandingEntryCount > 0;
  }

  /** Returns the size of the writes that have no reply yet. */
  public long getPendingBytes() {
    return queues.getTotalBytes();
  }

  /** At the end of the term, tells each write that was never proposed that it had no effect. */
  public void refuseUnproposedWrites(WriteReply refusal) {
    isClosed = true;
    queues.getQueuedWrites().forEach(write -> write.responder.accept(refusal));
    for (WriteBatch batch : unproposedBatches) {
      batch.endBarrierSpans(false);
      batch.writes.forEach(write -> write.responder.accept(refusal));
    }
  }
}
