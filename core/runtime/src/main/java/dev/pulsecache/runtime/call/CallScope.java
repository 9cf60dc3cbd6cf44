package dev.pulsecache.runtime.call;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.pulsecache.api.CallFuture;
import dev.pulsecache.api.ServiceException;
import dev.pulsecache.protocol.CachedResponse;
import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Expiry;
import dev.pulsecache.protocol.Outcome;
import dev.pulsecache.protocol.ReadSet;
import dev.pulsecache.protocol.RequestKind;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.runtime.scheduler.HandlerThread;
import dev.pulsecache.transport.WireLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The calls of one handler run, at the level of bytes. Service calls and store operations both pass
 * through it, so it sees everything that the handler's result depends on.
 *
 * <p>Thread-safe. A hit completes on the calling thread; anything else is handed to the event loop.
 * The lock is this object, which application code never sees, and is never held while the handler's
 * thread is parked. That thread is resumed once, when the last call that it awaits completes.
 */
public final class CallScope {
  final Caller caller;
  final CallPolicy policy;

  /** Null for calls that belong to no handler. */
  private final @Nullable HandlerThread handlerThread;

  @GuardedBy("this")
  private final ReadSet readSet;

  @GuardedBy("this")
  private final List<Call<?>> calls = new ArrayList<>();

  @GuardedBy("this")
  private boolean hasOtherWaiters;

  @GuardedBy("this")
  private int awaitedCallCount;

  @GuardedBy("this")
  private @Nullable List<Runnable> deferredCalls;

  private volatile boolean isClosed;

  public CallScope(Caller caller, @Nullable HandlerThread handlerThread, CallPolicy policy) {
    this.caller = caller;
    this.handlerThread = handlerThread;
    this.policy = policy;
    this.readSet = caller.manager.newReadSet();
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
    if (policy.rerun() != null) {
      return answerFromProbe(callee, policy.rerun().findAnswer(key), decoder);
    }
    if (policy.readKind() != RequestKind.READ || policy.isShadow()) {
      return null;
    }
    if (caller.untrackedCache != null) {
      UntrackedCache.Entry entry = caller.untrackedCache.find(key);
      if (entry == null) {
        return null;
      }
      callee.counters.recordHit();
      R shared = DecodedValue.find(entry.attachment, decoder);
      return shared != null
          ? new CompletedCall<>(shared)
          : decodeOnJoin(callee, entry.outcome, decoder, value -> entry.attachment = value);
    }
    CachedResponse entry = caller.manager.findEntry(key);
    if (entry == null) {
      return null;
    }
    synchronized (this) {
      checkOpen();
      readSet.add(entry);
    }
    callee.counters.recordHit();
    if (caller.auditor.shouldSample()) {
      var call =
          new Call<>(
              this, callee, key, routingHash.getAsLong(), RequestKind.READ_UNCACHED, decoder);
      caller.loop.execute(() -> caller.auditHit(call, entry));
    }
    R shared = DecodedValue.find(entry.getAttachment(), decoder);
    return shared != null
        ? new CompletedCall<>(shared)
        : decodeOnJoin(callee, entry, decoder, entry::setAttachment);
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

  private static <R> CallFuture<R> decodeOnJoin(
      Callee callee, Outcome hit, ResponseDecoder<R> decoder, Consumer<DecodedValue> attacher) {
    return () -> {
      R value = Call.decode(callee, hit, decoder);
      if (decoder.isShareable(value)) {
        attacher.accept(new DecodedValue(decoder, value));
      }
      return value;
    };
  }

  /** Starts a read for which {@link #findHit} returned null. */
  public <R> CallFuture<R> sendRead(
      Callee callee, CallKey key, long routingHash, ResponseDecoder<R> decoder) {
    RequestKind kind = policy.readKind();
    if (caller.auditor.hasFailed(callee.name)) {
      markUnsaved(UnsavedReason.UNTRACKED_INPUT);
      kind = RequestKind.READ_UNCACHED;
    }
    return submit(new Call<>(this, callee, key, routingHash, kind, decoder));
  }

  public <R> CallFuture<R> startWrite(
      Callee callee, CallKey key, long routingHash, ResponseDecoder<R> decoder) {
    if (!policy.allowsWrites()) {
      throw new IllegalStateException("a read handler cannot call " + callee.name);
    }
    return submit(new Call<>(this, callee, key, routingHash, RequestKind.WRITE, decoder));
  }

  private <R> Call<R> submit(Call<R> call) {
    int requestBytes = call.key.getArgument().length;
    if (requestBytes > WireLimits.MAX_PAYLOAD_BYTES) {
      throw new IllegalArgumentException(
          "request to %s has %d bytes; the limit is %d"
              .formatted(call.callee.name, requestBytes, WireLimits.MAX_PAYLOAD_BYTES));
    }
    synchronized (this) {
      checkOpen();
      calls.add(call);
    }
    caller.loop.execute(call);
    return call;
  }

  /** Waits for all of {@code futures}, then returns their values or throws the first failure. */
  public <R> List<R> joinAll(List<? extends CallFuture<? extends R>> futures) {
    checkOpen();
    awaitAll(futures);
    for (CallFuture<?> future : futures) {
      if (future instanceof Call<?> call) {
        call.isJoined = true;
      }
    }
    List<R> values = new ArrayList<>(futures.size());
    for (CallFuture<? extends R> future : futures) {
      values.add(future.join());
    }
    return values;
  }

  /** Waits uninterruptibly, since the event loop completes every call by its deadline. */
  void awaitAll(List<? extends CallFuture<?>> futures) {
    boolean wasInterrupted =
        (handlerThread != null && handlerThread.isCurrentThread())
            ? parkUntilDone(futures)
            : waitUntilDone(futures);
    if (wasInterrupted) {
      Thread.currentThread().interrupt();
    }
  }

  private boolean parkUntilDone(List<? extends CallFuture<?>> futures) {
    synchronized (this) {
      for (CallFuture<?> future : futures) {
        if (future instanceof Call<?> call && isPending(call) && !call.isAwaited) {
          call.isAwaited = true;
          awaitedCallCount++;
        }
      }
      if (awaitedCallCount == 0) {
        return false;
      }
    }
    boolean wasInterrupted = false;
    do {
      LockSupport.park(this);
      wasInterrupted |= Thread.interrupted();
    } while (hasAwaitedCalls());
    return wasInterrupted;
  }

  private synchronized boolean hasAwaitedCalls() {
    return awaitedCallCount > 0;
  }

  private synchronized boolean waitUntilDone(List<? extends CallFuture<?>> futures) {
    boolean wasInterrupted = false;
    for (CallFuture<?> future : futures) {
      while (future instanceof Call<?> call && isPending(call)) {
        hasOtherWaiters = true;
        try {
          wait();
        } catch (InterruptedException e) {
          wasInterrupted = true;
        }
      }
    }
    return wasInterrupted;
  }

  private boolean isPending(Call<?> call) {
    return call.outcome == null && call.scope.equals(this);
  }

  /** Event loop only. */
  void completeCall(Call<?> call, Outcome outcome) {
    boolean shouldResume;
    synchronized (this) {
      if (!isClosed && call.kind != RequestKind.WRITE) {
        readSet.add(outcome);
      }
      call.outcome = outcome;
      shouldResume = call.isAwaited && --awaitedCallCount == 0;
      if (hasOtherWaiters) {
        notifyAll();
      }
    }
    if (shouldResume) {
      resumeHandler();
    }
    if (call.completionTask != null) {
      call.completionTask.run();
    }
  }

  /** Unparks the handler's thread without a hand-off. Event loop only. */
  public void resumeHandler() {
    requireNonNull(handlerThread).resume();
  }

  /** Runs {@code task} once {@code future}, which is a single call, is done. Event loop only. */
  public void whenDone(CallFuture<?> future, Runnable task) {
    if (future instanceof Call<?> call && isPending(call)) {
      call.completionTask = task;
    } else {
      task.run();
    }
  }

  /** Returns whether reads use the cache. If not, the result is never saved. */
  public boolean usesCache() {
    return policy.readKind() == RequestKind.READ;
  }

  /** Returns whether the handler's result may still be saved, and so needs saved responses. */
  synchronized boolean isSaveable() {
    return !policy.allowsWrites() && readSet.getUnsavedReason() == null;
  }

  public synchronized void markUnsaved(UnsavedReason reason) {
    checkOpen();
    readSet.markUnsaved(reason);
  }

  public synchronized void expireAt(long epochMs) {
    checkOpen();
    readSet.expireAt(Expiry.at(epochMs, caller.clock));
    if (policy.rerun() != null) {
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

  /** Runs the tasks of {@link #addDeferredCall} on the handler's thread, before {@link #close}. */
  public void runDeferredCalls() {
    List<Runnable> tasks;
    synchronized (this) {
      tasks = deferredCalls == null ? List.of() : List.copyOf(deferredCalls);
    }
    tasks.forEach(Runnable::run);
  }

  /** Refuses further calls and returns what the handler consumed. */
  public synchronized ReadSet close() {
    isClosed = true;
    for (Call<?> call : calls) {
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
    awaitAll(writes);
    for (Call<?> write : writes) {
      if (Failures.mayHaveEffect(requireNonNull(write.outcome).status())) {
        return true;
      }
    }
    return false;
  }

  /** After {@link #awaitWrites}, throws the failure of a write that the handler did not join. */
  public void checkUnjoinedWrites() {
    for (Call<?> write : getWrites()) {
      if (!write.isJoined) {
        write.decodeOutcome();
      }
    }
  }

  private synchronized List<Call<?>> getWrites() {
    calls.removeIf(call -> call.kind != RequestKind.WRITE);
    return calls;
  }

  private record CompletedCall<R>(R value) implements CallFuture<R> {
    @Override
    public R join() {
      return value;
    }
  }
}
