package dev.pulsecache.store.read;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.config.HeapShare;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.protocol.manager.GrantorLink;
import dev.pulsecache.protocol.manager.OriginManager;
import dev.pulsecache.protocol.manager.Outcome;
import dev.pulsecache.protocol.origin.OriginRead;
import dev.pulsecache.runtime.InitialValueFunction;
import dev.pulsecache.runtime.call.Failures;
import dev.pulsecache.runtime.handler.ResponsePacer;
import dev.pulsecache.store.client.CallExtent;
import dev.pulsecache.store.client.ExternalKeys;
import dev.pulsecache.store.client.RoutedArgument;
import dev.pulsecache.store.state.RowKey;
import dev.pulsecache.store.state.RowTable;
import dev.pulsecache.store.state.WriteReply;
import dev.pulsecache.store.term.FunctionFailures;
import dev.pulsecache.store.term.OwnershipCheck;
import dev.pulsecache.store.term.StoreContext;
import dev.pulsecache.store.term.TermLog;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Takes the gets and scans of one term from arrival to the origin manager. Event loop only.
 *
 * <p>Every read passes one {@link ReadQueue}. One that proves expensive continues in a second
 * queue, where it delays no cheap read: a large scan in a common one, and a get of an initial value
 * in that of its table.
 */
public final class ReadPipeline {
  /** Bounds the initial values that wait for backlogged links. */
  private static final long MAX_HELD_VALUE_BYTES = HeapShare.STORE_READS.getBytes();

  private static final Outcome READ_SHED =
      Failures.create(Status.OVERLOADED, "the read waited too long in the shard's read queue");
  private static final WriteReply ABSENT = new WriteReply(Status.NOT_FOUND, new byte[0]);
  private static final WriteReply DEFERRED = new WriteReply(Status.UNAVAILABLE, new byte[0]);
  private static final byte[] RECOVERY_EPOCH_PREFIX =
      ExternalKeys.RECOVERY_EPOCHS.getKey().toBytes();

  private final StoreContext context;
  private final RowTable rows;
  private final OriginManager manager;
  private final TermLog log;
  private final OwnershipCheck ownership;
  private final ReadQueue arrivedReads;
  private final ReadQueue largeScans;
  private final Map<String, InitialValueQueue> initialValueQueues = new LinkedHashMap<>();
  private long heldValueBytes;

  public ReadPipeline(
      StoreContext context,
      RowTable rows,
      OriginManager manager,
      TermLog log,
      OwnershipCheck ownership) {
    this.context = context;
    this.rows = rows;
    this.manager = manager;
    this.log = log;
    this.ownership = ownership;
    this.arrivedReads = new ReadQueue(context.clock());
    this.largeScans = new ReadQueue(context.clock());
    for (InitialValueFunction function : context.registry().getInitialValueFunctions()) {
      initialValueQueues.put(function.getName(), new InitialValueQueue(context, function));
    }
  }

  public void submitRead(
      GrantorLink link,
      ResponsePacer pacer,
      Frame.Request request,
      boolean isScan,
      boolean isSheddable) {
    PendingRead read =
        isScan
            ? new PendingScan(link, pacer, request, isSheddable)
            : new PendingGet(link, pacer, request, isSheddable);
    if (read instanceof PendingScan scan && scan.isFromTool()) {
      log.checkLeadership(() -> arrivedReads.addRead(read));
    } else if (log.mayHaveLostEntries() && read.call.argument().length > 0) {
      manager.runWhenRegistered(
          link, () -> manager.runWhenValueVersionLogged(() -> arrivedReads.addRead(read)));
    } else {
      manager.runWhenRegistered(link, () -> arrivedReads.addRead(read));
    }
  }

  /** Gives each queue one {@linkplain ReadQueue#runTimeSlice time slice}. */
  public boolean runPendingWork(boolean isCongested) {
    boolean hasMoreWork = arrivedReads.runTimeSlice(isCongested);
    for (InitialValueQueue queue : initialValueQueues.values()) {
      queue.runPendingWork(isCongested);
    }
    return largeScans.runTimeSlice(isCongested) || hasMoreWork;
  }

  /** Returns the longest current wait in any queue. */
  public long getDelayNs(long nowNs) {
    long delayNs = Math.max(arrivedReads.getDelayNs(nowNs), largeScans.getDelayNs(nowNs));
    for (InitialValueQueue queue : initialValueQueues.values()) {
      delayNs = Math.max(delayNs, queue.getDelayNs(nowNs));
    }
    return delayNs;
  }

  private abstract class PendingRead implements ReadQueue.Read {
    final GrantorLink link;
    final ResponsePacer pacer;
    final Frame.Request request;
    final RoutedArgument call;
    private final boolean isSheddable;

    /** Set while a read that has waited for a proposal passes the queues again. */
    @Nullable Runnable releasedAnswer;

    PendingRead(GrantorLink link, ResponsePacer pacer, Frame.Request request, boolean isSheddable) {
      this.link = link;
      this.pacer = pacer;
      this.request = request;
      this.call = ownership.decodeArgument(request);
      this.isSheddable = isSheddable;
    }

    abstract void passToManager();

    void startRead() {
      Runnable answer = releasedAnswer;
      releasedAnswer = null;
      if (answer == null) {
        passToManager();
      } else {
        answer.run();
      }
    }

    void enqueueAnswer(Runnable answer) {
      releasedAnswer = answer;
      arrivedReads.addRead(this);
    }

    /** The read is held and not its answer, which a write could make stale before it is granted. */
    void holdRead(int retainedBytes) {
      heldValueBytes += retainedBytes;
      pacer.holdResponse(
          request,
          isAwaited -> {
            heldValueBytes -= retainedBytes;
            if (isAwaited) {
              startRead();
            } else {
              link.respond(request, Failures.TIMEOUT);
            }
          });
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
  }

  private final class PendingGet extends PendingRead implements InitialValueQueue.Get, OriginRead {
    private Status status = Status.OK;
    private @Nullable WriteReply initialValue;
    private boolean isInitialValueDeterministic;
    private boolean hasUntrackedInput;

    /** Set if the last {@link #readBody} lacked the initial value. */
    private @Nullable InitialValueQueue awaitedQueue;

    PendingGet(GrantorLink link, ResponsePacer pacer, Frame.Request request, boolean isSheddable) {
      super(link, pacer, request, isSheddable);
    }

    @Override
    public void evaluateRead() {
      if (initialValue == null && releasedAnswer == null) {
        context.metrics().recordRead();
      }
      if (!pacer.isBacklogged() || !pacer.mustHold(readBody().length)) {
        startRead();
      } else if (initialValue == null) {
        holdRead(0);
      } else if (heldValueBytes < MAX_HELD_VALUE_BYTES) {
        holdRead(initialValue.body().length);
      } else {
        shedRead();
      }
    }

    @Override
    void passToManager() {
      manager.read(link, request, call.argument(), this);
    }

    @Override
    public byte[] readBody() {
      awaitedQueue = null;
      hasUntrackedInput = false;
      WriteReply answer;
      try {
        answer = readAnswer(call.argument());
      } catch (RuntimeException e) {
        answer = FunctionFailures.describeFailure(e); // The key is malformed.
      }
      status = answer.status();
      return answer.body();
    }

    private WriteReply readAnswer(byte[] key) {
      WriteReply refusal = ownership.checkRead(call, key, false);
      if (refusal != null) {
        return refusal;
      }
      byte[] value = rows.getValue(key);
      if (value != null) {
        return new WriteReply(Status.OK, value);
      } else if (initialValue != null) {
        hasUntrackedInput =
            !isInitialValueDeterministic
                || requireNonNull(context.registry().findInitialValueFunction(key))
                    .hasChangedDefaults();
        return initialValue;
      } else if (RowTable.hasPrefix(key, RECOVERY_EPOCH_PREFIX)) {
        return new WriteReply(
            Status.OK, ByteBuffer.allocate(Long.BYTES).putLong(log.getRecoveryEpoch()).array());
      }
      InitialValueFunction function = context.registry().findInitialValueFunction(key);
      if (function == null) {
        return ABSENT;
      }
      awaitedQueue = requireNonNull(initialValueQueues.get(function.getName()));
      return DEFERRED;
    }

    @Override
    public Status getStatus() {
      return status;
    }

    @Override
    public boolean tryDeferAnswer() {
      if (awaitedQueue == null) {
        return false;
      }
      InitialValueQueue queue = awaitedQueue;
      manager.runWhenValueVersionLogged(() -> queue.addGet(new RowKey(call.argument()), this));
      return true;
    }

    @Override
    public void scheduleAnswer(Runnable answer) {
      enqueueAnswer(answer);
    }

    @Override
    public boolean hasUntrackedInput() {
      return hasUntrackedInput;
    }

    @Override
    public void setInitialValue(WriteReply value, boolean isDeterministic) {
      isInitialValueDeterministic = isDeterministic;
      initialValue = value;
    }
  }

  private final class PendingScan extends PendingRead {
    private @Nullable RangeScan scan;
    private boolean isClassified;

    PendingScan(GrantorLink link, ResponsePacer pacer, Frame.Request request, boolean isSheddable) {
      super(link, pacer, request, isSheddable);
    }

    /**
     * Such a read takes a quorum round in place of the lease. Its link then needs no registration,
     * which a short-lived client would not retire, and for which a successor would wait (R10).
     */
    boolean isFromTool() {
      return call.extent() instanceof CallExtent.Unchecked;
    }

    @Override
    public void evaluateRead() {
      if (!isClassified) {
        classifyScan();
      } else if (pacer.isBacklogged() && !isFromTool()) {
        holdRead(0);
      } else {
        startRead();
      }
    }

    private void scheduleAnswer(Runnable answer) {
      isClassified = false; // The write may have changed its size.
      enqueueAnswer(answer);
    }

    private void classifyScan() {
      try {
        if (scan == null) {
          scan = new RangeScan(call, ownership, rows, this::scheduleAnswer);
        }
      } catch (IllegalArgumentException e) {
        link.respond(
            request, Failures.create(Status.INVALID_REQUEST, String.valueOf(e.getMessage())));
        return;
      }
      isClassified = true;
      if (scan.isLarge() || pacer.mustHold(ResponsePacer.MIN_HELD_BYTES)) {
        largeScans.addRead(this);
      } else {
        startRead();
      }
    }

    @Override
    void passToManager() {
      RangeScan source = requireNonNull(scan);
      context.metrics().recordRead();
      if (isFromTool()) {
        byte[] body = source.readBody();
        link.respond(
            request, new Outcome.Unsaved(source.getStatus(), body, UnsavedReason.NOT_REQUESTED));
      } else {
        manager.readRange(link, request, source);
      }
    }
  }
}
