package dev.pulsecache.runtime.call;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pulsecache.api.CallFuture;
import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.HeapBytes;
import dev.pulsecache.protocol.RequestKind;
import dev.pulsecache.protocol.manager.CachedResponse;
import dev.pulsecache.protocol.manager.Coalescer;
import dev.pulsecache.protocol.manager.Outcome;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;

/** A call that missed the cache, or a write. It is also the task that submits it to the loop. */
final class Call<R> implements CallFuture<R>, Runnable, DeadlineList.Operation {
  final CallScope scope;
  final Callee callee;
  final CallKey key;
  final long routingHash;
  final RequestKind kind;

  /** Written on the event loop. */
  volatile @Nullable Outcome outcome;

  /** Whether the handler's own thread is parked for this call. Guarded by the waiter's lock. */
  boolean isAwaited;

  /** Whether the handler has received the outcome. */
  volatile boolean isJoined;

  /** See {@link CallScope#discardCall}. Guarded by the scope's lock. */
  boolean isDiscarded;

  /** Null unless another thread than the handler's waits. Set under the scope's lock. */
  volatile @Nullable CountDownLatch completionLatch;

  /** Whether no result needs the response to be saved. Event loop only, once submitted. */
  boolean isSaveOptional;

  /** Null unless it was sent for a save, as the first call of that execution. Event loop only. */
  Coalescer.@Nullable Execution<Call<?>> execution;

  /** Null until it is sent, and if it shares the exchange of another call. Event loop only. */
  @Nullable Exchange exchange;

  /** See {@link Caller#cancelRead}. */
  volatile boolean isCancelled;

  /** Runs when the outcome is set. Event loop only. */
  @Nullable Runnable completionTask;

  /** If not null, it replaces that of the policy. Set before the call is submitted. */
  @Nullable String traceContext;

  /** Null unless the call is traced. Set before the call is submitted. */
  @Nullable TraceSpan span;

  private final ResponseDecoder<R> decoder;
  private final long deadlineNs;
  private boolean isCharged;

  Call(
      CallScope scope,
      Callee callee,
      CallKey key,
      long routingHash,
      RequestKind kind,
      ResponseDecoder<R> decoder) {
    this(scope, callee, key, routingHash, kind, decoder, scope.computeCallDeadlineNs());
  }

  Call(
      CallScope scope,
      Callee callee,
      CallKey key,
      long routingHash,
      RequestKind kind,
      ResponseDecoder<R> decoder,
      long deadlineNs) {
    this.scope = scope;
    this.callee = callee;
    this.key = key;
    this.routingHash = routingHash;
    this.kind = kind;
    this.decoder = decoder;
    this.deadlineNs = deadlineNs;
  }

  static <R> R decode(Callee callee, Outcome outcome, ResponseDecoder<R> decoder) {
    return switch (outcome.status()) {
      case OK -> decoder.decode(outcome.body());
      case NOT_FOUND -> decoder.decodeNotFound(outcome.body());
      default -> throw Failures.toException(callee.name, outcome.status(), outcome.body());
    };
  }

  @Override
  public R join() {
    if (outcome == null) {
      scope.waiter.awaitAll(List.of(this));
    }
    scope.recordJoin(this);
    if (isCharged || decoder.isIntermediate()) {
      return decodeOutcome();
    }
    byte[] body = requireNonNull(outcome).body();
    R value;
    if (kind == RequestKind.WRITE) {
      value = decodeOutcome();
      scope.getMemory().addValue(value, body.length);
    } else {
      value = scope.getMemory().decodeCharged(callee.name, body, this::decodeOutcome);
      if (outcome instanceof CachedResponse) {
        scope.receivedValues.addValue(value, body, null);
      }
    }
    isCharged = true;
    return value;
  }

  @CanIgnoreReturnValue
  R decodeOutcome() {
    return decode(callee, requireNonNull(outcome), decoder);
  }

  /** Returns the heap that this call occupies without its response. */
  long getRequestHeapBytes() {
    return ResponseBudget.CALL_OVERHEAD_BYTES + HeapBytes.getArrayBytes(key.getArgument().length);
  }

  /** Returns whether this call, which is done, is a write that may have changed anything. */
  boolean mayHaveEffect() {
    return kind == RequestKind.WRITE && decoder.mayHaveEffect(requireNonNull(outcome).status());
  }

  @Override
  public void run() {
    scope.window.addCall(this);
  }

  @Override
  public long getDeadlineNs() {
    return deadlineNs;
  }

  @Override
  public boolean isDone() {
    return outcome != null;
  }

  @Override
  public void complete(Outcome newOutcome) {
    if (outcome == null) {
      if (!callee.isRegistered && Failures.isAnswer(newOutcome.status())) {
        scope.caller.registerCallee(callee);
      }
      if (!scope.isInternal) {
        callee.counters.recordMiss(newOutcome);
        if (execution == null) {
          callee.counters.recordReuse(newOutcome);
        }
      }
      if (isSaveOptional) {
        callee.reuseFilter.observeOutcome(newOutcome);
      }
      if (span != null) {
        span.endWithOutcome(newOutcome, kind == RequestKind.WRITE);
      }
      scope.completeCall(this, newOutcome);
    }
  }
}
