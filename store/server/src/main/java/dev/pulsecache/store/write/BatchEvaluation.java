package dev.pulsecache.store.write;

import static java.util.Objects.requireNonNullElse;

import dev.pulsecache.api.internal.RowWriter;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.runtime.InitialValueFunction;
import dev.pulsecache.store.client.KeyValue;
import dev.pulsecache.store.client.WriteId;
import dev.pulsecache.store.client.WriteOperation;
import dev.pulsecache.store.state.RowKey;
import dev.pulsecache.store.state.RowTable;
import dev.pulsecache.store.state.ShardState;
import dev.pulsecache.store.state.WriteReply;
import dev.pulsecache.store.term.FunctionFailures;
import dev.pulsecache.store.term.FunctionRunner;
import dev.pulsecache.store.term.OwnershipCheck;
import dev.pulsecache.store.term.PendingWrite;
import dev.pulsecache.store.term.StoreContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to evaluate writes whose keys are locked. It may end before the last write.
 *
 * <p>The constructor reads the state that is confined to the event loop. {@link #run} reads only
 * rows, so it can continue on another thread. After a timeout, nothing reads what it computes.
 */
final class BatchEvaluation implements FunctionRunner.Task {
  /** No further write starts after this time, so each has nearly all of the runner's timeout. */
  private static final long MAX_START_DELAY_NS = 50_000_000;

  /** Stands for a function in the runner, which schedules by name. */
  private static final String ROW_CHECK_NAME = "that checks stored rows";

  private static final WriteReply DEADLINE_PASSED =
      WriteReply.createError(Status.UNAVAILABLE, "the deadline passed in the shard's write queue");

  final BatchEvaluator evaluator;
  final PendingRows.Reservation reservation;

  /** The replies of the leading writes that were evaluated. */
  final List<WriteReply> replies = new ArrayList<>(1);

  /** The length of the stored rows that the puts parse. */
  private long parsedBytes;

  private final StoreContext context;
  private final ShardState state;
  private final OwnershipCheck ownership;
  private final PendingRows pendingRows;
  private final List<PendingWrite> writes;
  private final List<@Nullable WriteReply> knownReplies = new ArrayList<>(1);
  private final Consumer<BatchEvaluation> onEvaluated;
  private boolean isParsingLong;
  private volatile @Nullable PendingWrite functionWrite;
  private volatile @Nullable String runningFunctionName;
  private volatile @Nullable RowKey runningKey;

  BatchEvaluation(
      StoreContext context,
      ShardState state,
      OwnershipCheck ownership,
      PendingRows pendingRows,
      List<PendingWrite> writes,
      Consumer<BatchEvaluation> onEvaluated) {
    this.context = context;
    this.state = state;
    this.ownership = ownership;
    this.writes = writes;
    this.onEvaluated = onEvaluated;
    this.pendingRows = pendingRows;
    this.reservation = pendingRows.new Reservation();
    this.evaluator =
        new BatchEvaluator(
            state,
            context.registry(),
            context.getClusterVersion(),
            RowTable.MAX_HEAP_BYTES,
            reservation,
            this::enterFunction);
    long nowNs = context.clock().getMonotonicNs();
    for (PendingWrite write : writes) {
      WriteReply reply = findReply(write, nowNs);
      knownReplies.add(reply);
      if (reply == null && functionWrite == null && findFunctionName(write) != null) {
        functionWrite = write;
      }
    }
    for (int index = 0; index < writes.size(); index++) {
      for (WriteOperation operation : writes.get(index).request.operations()) {
        if (knownReplies.get(index) == null && parsesStoredRow(operation)) {
          parsedBytes += state.rows.getValueLength(operation.operand().key());
        }
      }
    }
  }

  static boolean parsesStoredRow(WriteOperation operation) {
    return operation instanceof WriteOperation.Put(KeyValue row, RowWriter writer)
        && row.value() != null
        && writer != null
        && writer.parsesStoredRow();
  }

  private @Nullable WriteReply findReply(PendingWrite write, long nowNs) {
    WriteId id = write.request.id();
    WriteReply recorded = evaluator.findRecordedReply(id);
    if (recorded != null) {
      return recorded;
    } else if (write.timedOutFunctionName != null) {
      return evaluator.recordReply(
          id, FunctionFailures.describeTimeout(write.timedOutFunctionName));
    } else if (nowNs >= write.deadlineNs) {
      return DEADLINE_PASSED;
    }
    String functionName = findFunctionName(write);
    if (functionName != null && context.functions().isDisabled(functionName)) {
      return FunctionFailures.describeDisabled(functionName);
    }
    WriteReply refusal =
        ownership.checkWrite(write, context.getClusterVersion(), evaluator::addLayoutRow);
    return refusal == null || ownership.isRetryRequest(refusal)
        ? refusal
        : evaluator.recordReply(id, refusal);
  }

  /**
   * Returns the write's first update function, or else an initial value function that it may call.
   */
  private @Nullable String findFunctionName(PendingWrite write) {
    InitialValueFunction initialValues = null;
    for (WriteOperation operation : write.request.operations()) {
      if (operation instanceof WriteOperation.Apply apply) {
        if (context.registry().findUpdateFunction(apply.functionName()) != null) {
          return apply.functionName();
        }
      } else if (initialValues == null && BatchEvaluator.readsRow(operation)) {
        initialValues = context.registry().findInitialValueFunction(operation.operand().key());
      }
    }
    return initialValues == null ? null : initialValues.getName();
  }

  /**
   * Calls {@code onEvaluated} on the event loop: at once, unless the application's code may run or
   * the puts parse more than {@code maxParsedBytes}. Returns the bytes that it has parsed at once.
   */
  long start(long maxParsedBytes) {
    if (functionWrite != null || parsedBytes > maxParsedBytes) {
      isParsingLong = parsedBytes > maxParsedBytes;
      context.functions().startTask(this);
      return 0;
    }
    run();
    handleReturn();
    return parsedBytes;
  }

  @Override
  public void run() {
    long lastStartNs = context.clock().getMonotonicNs() + MAX_START_DELAY_NS;
    do {
      PendingWrite write = writes.get(replies.size());
      WriteReply reply = knownReplies.get(replies.size());
      if (reply == null && (isParsingLong || findFunctionName(write) != null)) {
        functionWrite = write;
      }
      replies.add(
          reply != null
              ? reply
              : evaluator.evaluateWrite(
                  write.request,
                  () -> isParsingLong && context.clock().getMonotonicNs() >= write.deadlineNs));
    } while (replies.size() < writes.size()
        && evaluator.getEvaluatedBytes() < WritePipeline.TARGET_BYTES
        && context.clock().getMonotonicNs() < lastStartNs);
  }

  @Override
  public String getFunctionName() {
    String running = runningFunctionName;
    PendingWrite write = functionWrite;
    return running != null
        ? running
        : requireNonNullElse(write == null ? null : findFunctionName(write), ROW_CHECK_NAME);
  }

  @Override
  public @Nullable RowKey getKey() {
    return runningKey;
  }

  private void enterFunction(String name, RowKey key) {
    if (context.functions().isRefused(name, key)) {
      throw new FunctionFailures.DisabledException(name);
    }
    runningFunctionName = name;
    runningKey = key;
  }

  @Override
  public void handleReturn() {
    onEvaluated.accept(this);
  }

  @Override
  public void handleTimeout() {
    requireNonNullElse(functionWrite, writes.getFirst()).timedOutFunctionName = getFunctionName();
    reservation.release();
    var _ =
        new BatchEvaluation(context, state, ownership, pendingRows, writes, onEvaluated)
            .start(/* maxParsedBytes= */ 0);
  }
}
