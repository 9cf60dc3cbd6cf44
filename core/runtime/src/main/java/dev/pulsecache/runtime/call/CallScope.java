package dev.pulsecache.runtime.call;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.pulsecache.api.CallFuture;
import dev.pulsecache.api.Codec;
import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Expiry;
import dev.pulsecache.protocol.HeapBytes;
import dev.pulsecache.protocol.RequestKind;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.protocol.manager.Outcome;
import dev.pulsecache.protocol.manager.ReadSet;
import dev.pulsecache.runtime.call.ExecutionMode.CacheUse;
import dev.pulsecache.runtime.scheduler.HandlerThread;
import dev.pulsecache.transport.WireLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The calls of one handler run, at the level of bytes. Service calls and store operations both pass
 * through it, so it sees everything that the handler's result depends on. {@link CacheLookup}
 * serves its hits, {@link RunEffects} tracks its writes, {@link RunMemory} its memory and {@link
 * CallTracing} its spans.
 *
 * <p>Thread-safe. A hit completes on the calling thread; anything else is handed to the event loop.
 * The lock is this object, which application code never sees. It also guards the effects and the
 * tracing, and is never held while a thread waits. The event loop completes calls without it,
 * because it would wait behind virtual threads that are themselves waiting for a worker.
 */
public final class CallScope {
  final Caller caller;
  final CallPolicy policy;

  final CallWaiter waiter;
  final CallWindow window = new CallWindow();
  final ReceivedValues receivedValues = new ReceivedValues();
  private final RunMemory memory;
  private final CallTracing tracing = new CallTracing(this);
  private final RunEffects effects = new RunEffects(this);

  @GuardedBy("this")
  final SentCalls calls = new SentCalls();

  /** Null once {@link #release} has been called. */
  @GuardedBy("this")
  private @Nullable ReadSet readSet;

  /** Null unless the run's output may be compared with a cached one. */
  @Nullable AuditReads auditReads;

  private final @Nullable HandlerThread handlerThread;
  volatile boolean isClosed;
  volatile boolean isInternal;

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

  /** Keeps the later calls out of the metrics, because the application does not make them. */
  public void markInternal() {
    isInternal = true;
  }

  public RunMemory getMemory() {
    return memory;
  }

  public CallTracing getTracing() {
    return tracing;
  }

  public RunEffects getEffects() {
    return effects;
  }

  /** Returns the deadline of a call that starts now. */
  public long computeCallDeadlineNs() {
    return tracing.computeDeadlineNs();
  }

  /** Returns the request's W3C trace context, for an integration to pass on. */
  public @Nullable String getTraceContext() {
    return policy.traceContext();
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
    return CacheLookup.findHit(this, callee, key, routingHash, decoder);
  }

  synchronized void recordHit(
      Callee callee, CallKey key, Outcome hit, @Nullable DecodedValue decoded) {
    checkOpen();
    addInput(key, hit);
    memory.chargeBytes(
        callee.name,
        ResponseBudget.HIT_OVERHEAD_BYTES
            + (decoded != null ? 0L : HeapBytes.getArrayBytes(hit.body().length)));
    if (decoded != null) {
      memory.chargeSharedValue(callee.name, decoded);
    }
    if (isInternal) {
      callee.counters.recordInternalHit();
    } else {
      callee.counters.recordHit(hit);
    }
    TraceSpan span = tracing.startSpan(callee);
    if (span != null) {
      span.endWithHit();
    }
  }

  @GuardedBy("this")
  private ReadSet getReadSet() {
    return requireNonNull(readSet);
  }

  @GuardedBy("this")
  private void addInput(CallKey key, Outcome outcome) {
    getReadSet().add(outcome);
    if (auditReads != null && !auditReads.recordOutcome(key, outcome)) {
      getReadSet()
          .markUnsaved(UnsavedReason.ERROR); // No level of the audit compares such an output.
    }
  }

  /** Returns what {@code codec.encode(value)} returns, if possible without encoding it. */
  public <R> byte[] encodeOutput(Codec<R> codec, R value) {
    return receivedValues.encodeValue(codec, value);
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
      memory.chargeBytes(call.callee.name, call.getRequestHeapBytes());
      tracing.traceCall(call);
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
      memory.addBytes(-HeapBytes.getArrayBytes(hit.getBodyLength()));
    } else if (future instanceof Call<?> call && !call.mayHaveEffect()) {
      memory.addBytes(-calls.discardCall(call));
    }
  }

  synchronized void recordJoin(Call<?> call) {
    checkOpen();
    call.isJoined = true;
  }

  /** Returns whether a handler's deadline has passed, after which its reads fail even if cached. */
  boolean isOverdue() {
    return handlerThread != null && caller.clock.getMonotonicNs() >= policy.deadlineNs();
  }

  /** Event loop only. */
  void completeCall(Call<?> call, Outcome received) {
    Outcome refusal = null;
    long bodyBytes = HeapBytes.getArrayBytes(received.body().length);
    if (call.kind == RequestKind.WRITE) {
      memory.addBytes(bodyBytes); // It has had its effect.
    } else if (!isClosed) {
      refusal = memory.tryCharge(bodyBytes);
    }
    call.outcome = refusal == null ? received : refusal;
    hasUnsavedResponse |= call.outcome instanceof Outcome.Unsaved;
    waiter.handleCompletion(call);
    if (call.completionTask != null) {
      call.completionTask.run();
    }
    window.removeCall(call, refusal);
    memory.releasePendingCall(call.getRequestHeapBytes());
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
    return !allowsWrites() && getReadSet().getUnsavedReason() == null;
  }

  public synchronized void markUnsaved(UnsavedReason reason) {
    checkOpen();
    getReadSet().markUnsaved(reason);
  }

  /** Atomic with {@link #close}: either it throws, or the run's outcome accounts for an effect. */
  public synchronized void markUncacheable() {
    markUnsaved(UnsavedReason.NONDETERMINISTIC);
    effects.recordExternalEffect();
  }

  /** Returns the wall-clock time. The result is revoked if the clock steps back before it. */
  public long readEpochMs() {
    checkOpen();
    return caller.clockMonitor.readEpochMs();
  }

  public void expireAt(long epochMs) {
    addExpiry(Expiry.at(epochMs, caller.clock));
  }

  public void limitLifetime(Duration lifetime) {
    addExpiry(Expiry.after(lifetime, caller.clock));
  }

  private synchronized void addExpiry(Expiry expiry) {
    checkOpen();
    getReadSet().expireAt(expiry);
    if (policy.mode() instanceof ExecutionMode.EarlyCutoff) {
      getReadSet().markUnsaved(UnsavedReason.ERROR); // A surviving result cannot gain an expiry.
    }
  }

  /** Throws {@link IllegalStateException} if the handler has returned. */
  public void checkOpen() {
    if (isClosed) {
      throw new IllegalStateException("the context was used after its handler returned");
    }
  }

  /** Refuses further calls and returns what the handler consumed. */
  public synchronized ReadSet close() {
    isClosed = true;
    if (effects.hasOpenOperation()) {
      getReadSet().markUnsaved(UnsavedReason.ERROR);
    }

    for (Call<?> call : calls) {
      Outcome outcome = call.outcome;
      if (outcome != null && call.kind != RequestKind.WRITE) {
        addInput(call.key, outcome);
      }
      // The handler may have stopped waiting for it and returned a fallback.
      if (!call.isJoined) {
        getReadSet().markUnsaved(UnsavedReason.ERROR);
      }
    }
    return getReadSet();
  }

  /**
   * Drops what the closed scope has received, and returns its memory to the budget. A call that is
   * pending or has timed out may keep the scope reachable. Event loop only.
   */
  public synchronized void release() {
    readSet = null;
    auditReads = null;
    calls.clear();
    effects.clearDeferredCalls();
    receivedValues.clear();
    memory.releaseExcept(window.getHeapBytes());
  }
}
