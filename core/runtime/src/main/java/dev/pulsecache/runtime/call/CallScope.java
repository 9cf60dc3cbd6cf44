package dev.pulsecache.runtime.call;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.pulsecache.api.CallFuture;
import dev.pulsecache.api.Codec;
import dev.pulsecache.api.ServiceException;
import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Expiry;
import dev.pulsecache.protocol.RequestKind;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.protocol.manager.CachedResponse;
import dev.pulsecache.protocol.manager.Outcome;
import dev.pulsecache.protocol.manager.ReadSet;
import dev.pulsecache.protocol.manager.Rerun;
import dev.pulsecache.runtime.call.ExecutionMode.CacheUse;
import dev.pulsecache.runtime.integration.ExternalOperation;
import dev.pulsecache.runtime.scheduler.HandlerThread;
import dev.pulsecache.transport.WireLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The calls of one handler run, at the level of bytes. Service calls and store operations both pass
 * through it, so it sees everything that the handler's result depends on.
 *
 * <p>Thread-safe. A hit completes on the calling thread; anything else is handed to the event loop.
 * The lock is this object, which application code never sees, and is never held while a thread
 * waits. The event loop completes calls without it, because it would wait behind virtual threads
 * that are themselves waiting for a worker.
 */
public final class CallScope {
  final Caller caller;
  final CallPolicy policy;

  final CallWaiter waiter;
  final CallWindow window = new CallWindow();
  final ReceivedValues receivedValues = new ReceivedValues();
  private final RunMemory memory;

  @GuardedBy("this")
  private final ReadSet readSet;

  @GuardedBy("this")
  private final SentCalls calls = new SentCalls();

  @GuardedBy("this")
  private @Nullable List<Runnable> deferredCalls;

  @GuardedBy("this")
  private int openOperationCount;

  @GuardedBy("this")
  private int openWriteCount;

  @GuardedBy("this")
  private boolean hasExternalEffects;

  /** Null unless the run's output may be compared with a cached one. */
  private final @Nullable AuditReads auditReads;

  private final @Nullable HandlerThread handlerThread;
  private volatile boolean isClosed;

  /** Replaces the policy's trace context in the calls that {@link #startTraced} starts. */
  @GuardedBy("this")
  private @Nullable String callTraceContext;

  /** If positive, the timeout of each call that {@link #startTraced} starts. */
  private volatile long tracedCallTimeoutNs;

  @GuardedBy("this")
  private boolean isStartingTracedCall;

  /** Event loop only. */
  private boolean hasUnsavedResponse;

  /** Creates a scope whose memory is not limited. */
  public CallScope(Caller caller, @Nullable HandlerThread handlerThread, CallPolicy policy) {
    this(caller, handlerThread, policy, null);
  }

  /** Creates a scope whose {@link #getMemory memory} is counted in {@code account}. */
  public CallScope(
      Caller caller,
      @Nullable HandlerThread handlerThread,
      CallPolicy policy,
      ResponseBudget.@Nullable Account account) {
    this.caller = caller;
    this.waiter = new CallWaiter(handlerThread);
    this.memory = new RunMemory(account, () -> markUnsaved(UnsavedReason.ERROR));
    this.policy = policy;
    this.auditReads =
        switch (policy.mode()) {
          case ExecutionMode.Audit(int runCount) -> new AuditReads(runCount, caller.getRandom());
          case ExecutionMode.ReadOnly(CacheUse use) when use == CacheUse.SHADOW ->
              new AuditReads(0, caller.getRandom());
          default -> null;
        };
    this.handlerThread = handlerThread;
    this.readSet = caller.manager.newReadSet();
    if (auditReads != null) {
      readSet.setAnswers(auditReads.firstOutcomes);
    }
  }

  public RunMemory getMemory() {
    return memory;
  }

  /** Returns the request's W3C trace context, for an integration to pass on. */
  public @Nullable String getTraceContext() {
    return policy.traceContext();
  }

  /** Gives the calls that the non-blocking {@code starter} starts their own trace context. */
  public synchronized <T> T startTraced(@Nullable String traceContext, Supplier<T> starter) {
    callTraceContext = traceContext;
    isStartingTracedCall = true;
    try {
      return starter.get();
    } finally {
      callTraceContext = null;
      isStartingTracedCall = false;
    }
  }

  /** Gives each call of {@link #startTraced} its own timeout, in place of the policy's deadline. */
  public void setTracedCallTimeout(long timeoutNs) {
    tracedCallTimeoutNs = timeoutNs;
  }

  /** Returns the deadline of a call that starts now. */
  public long computeCallDeadlineNs() {
    if (tracedCallTimeoutNs > 0) {
      synchronized (this) {
        if (isStartingTracedCall) {
          return caller.clock.getMonotonicNs() + tracedCallTimeoutNs;
        }
      }
    }
    return policy.deadlineNs();
  }

  /** Starts a read: looks it up in the cache, and sends it on a miss. */
  public <R> CallFuture<R> startRead(
      Callee callee, CallKey key, long routingHash, ResponseDecoder<R> decoder) {
    CallFuture<R> hit = findHit(callee, key, () -> routingHash, decoder);
    return hit != null ? hit : sendRead(callee, key, routingHash, decoder);
  }

  /** Returns the cached response as a completed future and records the dependency, or null. */
  public <R> @Nullable CallFuture<R> findHit(
      Callee callee, CallKey key, LongSupplier routingHash, ResponseDecoder<R> decoder) {
    if (policy.mode() instanceof ExecutionMode.EarlyCutoff(Rerun rerun)) {
      return answerFromProbe(callee, isOverdue() ? null : rerun.findAnswer(key), decoder);
    }
    return policy.mode().cacheUse() == CacheUse.ON || policy.mode() instanceof ExecutionMode.Audit
        ? findEntry(callee, key, routingHash, decoder)
        : null;
  }

  private <R> @Nullable CallFuture<R> findEntry(
      Callee callee, CallKey key, LongSupplier routingHash, ResponseDecoder<R> decoder) {
    CachedResponse entry = caller.manager.findEntry(key);
    if (entry == null || isOverdue() || (auditReads != null && auditReads.shouldAudit(entry))) {
      return null;
    }
    DecodedValue decoded = entry.getAttachment() instanceof DecodedValue value ? value : null;
    R shared = decoded == null ? null : decoded.findValue(decoder);
    recordHit(callee, key, entry, shared == null ? null : decoded);
    if (auditReads == null && caller.auditor.shouldSample(entry)) {
      var call =
          new Call<>(
              this, callee, key, routingHash.getAsLong(), RequestKind.READ_UNCACHED, decoder);
      caller.loop.execute(() -> caller.auditHit(call, entry));
    }
    if (decoded == null || shared == null) {
      return new EncodedHit<>(this, callee, entry, decoder);
    }
    receivedValues.addValue(shared, entry.body(), decoded);
    return new CompletedCall<>(shared);
  }

  private synchronized void recordHit(
      Callee callee, CallKey key, Outcome hit, @Nullable DecodedValue decoded) {
    checkOpen();
    addInput(key, hit);
    memory.chargeBytes(
        callee.name,
        ResponseBudget.HIT_OVERHEAD_BYTES + (decoded != null ? 0L : hit.body().length));
    if (decoded != null) {
      memory.chargeSharedValue(callee.name, decoded);
    }
    callee.counters.recordHit(hit);
    TraceSpan span = startSpan(callee);
    if (span != null) {
      span.endWithHit();
    }
  }

  @GuardedBy("this")
  private void addInput(CallKey key, Outcome outcome) {
    readSet.add(outcome);
    if (auditReads != null && !auditReads.recordOutcome(key, outcome)) {
      readSet.markUnsaved(UnsavedReason.ERROR); // No level of the audit compares such an output.
    }
  }

  @GuardedBy("this")
  private @Nullable TraceSpan startSpan(Callee callee) {
    return TraceSpan.startCall(
        callee.name, callTraceContext == null ? policy.traceContext() : callTraceContext);
  }

  /** Returns what {@code codec.encode(value)} returns, if possible without encoding it. */
  public <R> byte[] encodeOutput(Codec<R> codec, R value) {
    return receivedValues.encodeValue(codec, value);
  }

  private <R> CallFuture<R> answerFromProbe(
      Callee callee, @Nullable Outcome answer, ResponseDecoder<R> decoder) {
    if (answer == null) {
      markUnsaved(UnsavedReason.ERROR);
      throw new ServiceException(
          ServiceException.Kind.UNAVAILABLE, "a re-run cannot call " + callee.name);
    }
    return () -> Call.decode(callee, answer, decoder);
  }

  /** Starts a read for which {@link #findHit} returned null. */
  public <R> CallFuture<R> sendRead(
      Callee callee, CallKey key, long routingHash, ResponseDecoder<R> decoder) {
    return sendRead(callee, key, routingHash, decoder, computeCallDeadlineNs());
  }

  /** Starts such a read, which times out at {@code deadlineNs}. */
  public <R> CallFuture<R> sendRead(
      Callee callee, CallKey key, long routingHash, ResponseDecoder<R> decoder, long deadlineNs) {
    RequestKind kind = policy.mode().cacheUse().readKind;
    if (caller.auditor.hasFailed(callee.name)) {
      markUnsaved(UnsavedReason.UNTRACKED_INPUT);
      kind = RequestKind.READ_UNCACHED;
    } else if (auditReads != null
        && caller.manager.findEntry(key) == null
        && !auditReads.shouldAudit(null)) {
      kind = RequestKind.READ_UNSAVED;
    }
    return submit(new Call<>(this, callee, key, routingHash, kind, decoder, deadlineNs));
  }

  public <R> CallFuture<R> startWrite(
      Callee callee, CallKey key, long routingHash, ResponseDecoder<R> decoder) {
    if (!allowsWrites()) {
      throw new IllegalStateException("a read handler cannot call " + callee.name);
    }
    return submit(new Call<>(this, callee, key, routingHash, RequestKind.WRITE, decoder));
  }

  private <R> Call<R> submit(Call<R> call) {
    int requestBytes = call.key.getArgument().length;
    if (requestBytes > WireLimits.MAX_PAYLOAD_BYTES) {
      throw new LimitExceededException(
          "length in bytes of the request to " + call.callee.name,
          requestBytes,
          WireLimits.MAX_PAYLOAD_BYTES);
    }
    synchronized (this) {
      checkOpen();
      memory.chargeBytes(
          call.callee.name, (long) ResponseBudget.CALL_OVERHEAD_BYTES + requestBytes);
      call.span = startSpan(call.callee);
      call.traceContext = call.span == null ? callTraceContext : call.span.getTraceContext();
      call.isSaveOptional = call.kind == RequestKind.READ && !isSaveable();
      calls.addCall(call);
    }
    caller.loop.execute(call);
    return call;
  }

  /** Implements {@link dev.pulsecache.api.ReadContext#joinAll}. */
  public <R> List<R> joinAll(List<? extends CallFuture<? extends R>> futures) {
    checkOpen();
    waiter.awaitAll(futures);
    List<R> values = new ArrayList<>(futures.size());
    RuntimeException failure = null;
    // A future of several calls makes progress only in its own join.
    for (CallFuture<? extends R> future : futures) {
      try {
        values.add(future.join());
      } catch (RuntimeException e) {
        if (failure == null
            || (allowsWrites() && Failures.isAnswer(failure) && !Failures.isAnswer(e))) {
          failure = e;
        }
      }
    }
    if (failure != null) {
      throw failure;
    }
    return values;
  }

  /** Waits for {@code futures}, which are single calls, without joining them. */
  public void awaitAll(List<? extends CallFuture<?>> futures) {
    waiter.awaitAll(futures);
  }

  /** Returns whether {@code future}, which is a single call, has no outcome yet. */
  public boolean isPending(CallFuture<?> future) {
    return future instanceof Call<?> call && waiter.isPending(call);
  }

  /**
   * Frees the request and response of a write handler's joined call, to which the caller keeps no
   * reference. A write that may have had an effect is kept, because it decides the run's status.
   */
  public synchronized void discardCall(CallFuture<?> future) {
    if (!memory.isLimited() || isClosed || !allowsWrites()) {
      return;
    }
    if (future instanceof EncodedHit<?> hit) {
      memory.addBytes(-hit.getBodyLength());
    } else if (future instanceof Call<?> call && !call.mayHaveEffect()) {
      memory.addBytes(-calls.discardCall(call));
    }
  }

  synchronized void recordJoin(Call<?> call) {
    checkOpen();
    call.isJoined = true;
  }

  /** Counts an operation on an outside system as unfinished until the result is closed. */
  public synchronized ExternalOperation startExternalOperation(boolean isWrite) {
    checkOpen();
    countExternalOperations(isWrite, 1);
    return () -> countExternalOperations(isWrite, -1);
  }

  private synchronized void countExternalOperations(boolean isWrite, int difference) {
    if (!isClosed) {
      openOperationCount += difference;
      openWriteCount += isWrite ? difference : 0;
    }
  }

  /** Returns whether a write to an outside system was in progress at {@link #close}. */
  public synchronized boolean hasUnfinishedExternalWrite() {
    return openWriteCount > 0;
  }

  /** Returns whether a handler's deadline has passed, after which its reads fail even if cached. */
  boolean isOverdue() {
    return handlerThread != null && caller.clock.getMonotonicNs() >= policy.deadlineNs();
  }

  /** Event loop only. */
  void completeCall(Call<?> call, Outcome received) {
    Outcome refusal = null;
    if (call.kind == RequestKind.WRITE) {
      memory.addBytes(received.body().length); // It has had its effect.
    } else if (!isClosed) {
      refusal = memory.tryCharge(received.body().length);
    }
    call.outcome = refusal == null ? received : refusal;
    hasUnsavedResponse |= call.outcome instanceof Outcome.Unsaved;
    waiter.handleCompletion(call);
    if (call.completionTask != null) {
      call.completionTask.run();
    }
    window.removeCall(call, refusal);
  }

  /** Unparks the handler's thread without a hand-off. Event loop only. */
  public void resumeHandler() {
    waiter.resumeHandler();
  }

  /** Runs {@code task} once {@code future}, which is a single call, is done. Event loop only. */
  public void whenDone(CallFuture<?> future, Runnable task) {
    if (future instanceof Call<?> call && waiter.isPending(call)) {
      call.completionTask = task;
    } else {
      task.run();
    }
  }

  /** Returns whether reads use the cache. If not, the result is never saved. */
  public boolean usesCache() {
    return policy.mode().cacheUse().readKind == RequestKind.READ;
  }

  public long getDeadlineNs() {
    return policy.deadlineNs();
  }

  public boolean allowsWrites() {
    return policy.mode() instanceof ExecutionMode.ReadWrite;
  }

  /** Event loop only. */
  boolean hasUnsavedResponse() {
    return hasUnsavedResponse;
  }

  /** Returns whether the handler's result may still be saved, and so needs saved responses. */
  @GuardedBy("this")
  private boolean isSaveable() {
    return !allowsWrites() && readSet.getUnsavedReason() == null;
  }

  public synchronized void markUnsaved(UnsavedReason reason) {
    checkOpen();
    readSet.markUnsaved(reason);
  }

  /** Atomic with {@link #close}: either it throws, or the run's outcome accounts for an effect. */
  public synchronized void markUncacheable() {
    markUnsaved(UnsavedReason.NONDETERMINISTIC);
    hasExternalEffects = true;
  }

  /** Returns whether the handler may have had effects besides its calls. */
  public synchronized boolean hasExternalEffects() {
    return hasExternalEffects;
  }

  /** Returns the wall-clock time. The result is revoked if the clock steps back before it. */
  public long readEpochMs() {
    checkOpen();
    return caller.clockMonitor.readEpochMs();
  }

  public synchronized void expireAt(long epochMs) {
    checkOpen();
    readSet.expireAt(Expiry.at(epochMs, caller.clock));
    if (policy.mode() instanceof ExecutionMode.EarlyCutoff) {
      readSet.markUnsaved(UnsavedReason.ERROR); // A surviving result cannot gain an expiry.
    }
  }

  /** Throws {@link IllegalStateException} if the handler has returned. */
  public void checkOpen() {
    if (isClosed) {
      throw new IllegalStateException("the context was used after its handler returned");
    }
  }

  /** Adds a task that completes a write of several calls, in case the handler does not join it. */
  public synchronized void addDeferredCall(Runnable task) {
    if (deferredCalls == null) {
      deferredCalls = new ArrayList<>();
    }
    deferredCalls.add(task);
  }

  /**
   * Runs the tasks of {@link #addDeferredCall} on the handler's thread, before {@link #close}.
   * Returns their failures.
   */
  public List<RuntimeException> runDeferredCalls() {
    List<Runnable> tasks;
    synchronized (this) {
      tasks = deferredCalls == null ? List.of() : List.copyOf(deferredCalls);
    }
    List<RuntimeException> failures = new ArrayList<>();
    for (Runnable task : tasks) {
      try {
        task.run();
      } catch (RuntimeException e) {
        failures.add(e);
      }
    }
    return failures;
  }

  /** Refuses further calls and returns what the handler consumed. */
  public synchronized ReadSet close() {
    isClosed = true;
    if (openOperationCount > 0) {
      readSet.markUnsaved(UnsavedReason.ERROR);
    }

    for (Call<?> call : calls) {
      Outcome outcome = call.outcome;
      if (outcome != null && call.kind != RequestKind.WRITE) {
        addInput(call.key, outcome);
      }
      // The handler may have stopped waiting for it and returned a fallback.
      if (!call.isJoined) {
        readSet.markUnsaved(UnsavedReason.ERROR);
      }
    }
    return readSet;
  }

  /** After {@link #close}, waits for every write and returns whether any may have taken effect. */
  public boolean awaitWrites() {
    List<Call<?>> writes = getWrites();
    waiter.awaitAll(writes);
    return writes.stream().anyMatch(Call::mayHaveEffect);
  }

  /**
   * After {@link #awaitWrites}, returns the failures of the writes that the handler did not join.
   */
  public List<RuntimeException> listUnjoinedFailures() {
    List<RuntimeException> failures = new ArrayList<>();
    for (Call<?> write : getWrites()) {
      if (!write.isJoined) {
        try {
          write.decodeOutcome();
        } catch (RuntimeException e) {
          failures.add(e);
        }
      }
    }
    return failures;
  }

  private synchronized List<Call<?>> getWrites() {
    return calls.retainWrites();
  }

  private record CompletedCall<R>(R value) implements CallFuture<R> {
    @Override
    public R join() {
      return value;
    }
  }
}
