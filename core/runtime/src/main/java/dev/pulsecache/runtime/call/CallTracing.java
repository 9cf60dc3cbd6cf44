package dev.pulsecache.runtime.call;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Selects the trace context and the deadline of each call of a {@link CallScope}. They are those of
 * its policy, unless an integration starts the call in {@link #startTraced}. Thread-safe: the
 * scope's lock guards the fields that are not volatile.
 */
public final class CallTracing {
  private final CallScope scope;
  private boolean isStartingTracedCall;

  /** Replaces the policy's trace context in the calls that {@link #startTraced} starts. */
  private @Nullable String callTraceContext;

  /** If positive, the timeout of each call that {@link #startTraced} starts. */
  private volatile long tracedCallTimeoutNs;

  CallTracing(CallScope scope) {
    this.scope = scope;
  }

  /** Gives the calls that the non-blocking {@code starter} starts their own trace context. */
  public <T> T startTraced(@Nullable String traceContext, Supplier<T> starter) {
    synchronized (scope) {
      callTraceContext = traceContext;
      isStartingTracedCall = true;
      try {
        return starter.get();
      } finally {
        callTraceContext = null;
        isStartingTracedCall = false;
      }
    }
  }

  /** Gives each call of {@link #startTraced} its own timeout, in place of the policy's deadline. */
  public void setTracedCallTimeout(long timeoutNs) {
    tracedCallTimeoutNs = timeoutNs;
  }

  long computeDeadlineNs() {
    if (tracedCallTimeoutNs > 0) {
      synchronized (scope) {
        if (isStartingTracedCall) {
          return scope.caller.clock.getMonotonicNs() + tracedCallTimeoutNs;
        }
      }
    }
    return scope.policy.deadlineNs();
  }

  /** The caller holds the scope's lock. */
  @Nullable TraceSpan startSpan(Callee callee) {
    return TraceSpan.startCall(
        callee.name, callTraceContext == null ? scope.policy.traceContext() : callTraceContext);
  }

  /** Sets the span and the trace context of {@code call}. The caller holds the scope's lock. */
  void traceCall(Call<?> call) {
    call.span = startSpan(call.callee);
    call.traceContext = call.span == null ? callTraceContext : call.span.getTraceContext();
  }
}
