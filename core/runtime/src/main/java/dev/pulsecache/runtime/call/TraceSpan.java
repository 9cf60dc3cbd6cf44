package dev.pulsecache.runtime.call;

import com.google.errorprone.annotations.MustBeClosed;
import dev.pulsecache.protocol.manager.Outcome;
import io.opentelemetry.api.GlobalOpenTelemetry;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanContext;
import io.opentelemetry.api.trace.SpanKind;
import io.opentelemetry.api.trace.StatusCode;
import io.opentelemetry.api.trace.TraceFlags;
import io.opentelemetry.api.trace.TraceState;
import io.opentelemetry.context.Context;
import io.opentelemetry.context.Scope;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * An OpenTelemetry span within a sampled trace. A request without one costs a null check, or the
 * test of one character. Thread-safe.
 *
 * <p>A trace context starts with a W3C {@code traceparent} value, if it has one.
 */
public final class TraceSpan {
  // Indexes in "00-TRACE_ID-PARENT_ID-FLAGS".
  private static final int TRACE_ID_INDEX = 3;
  private static final int PARENT_ID_INDEX = 36;
  private static final int FLAGS_INDEX = 53;

  private final Span span;
  private final String parentContext;

  private TraceSpan(Span span, String parentContext) {
    this.span = span;
    this.parentContext = parentContext;
  }

  /**
   * Starts the span of a request that this instance serves, or returns null if it is not traced.
   */
  public static @Nullable TraceSpan startRequest(String endpoint, @Nullable String traceContext) {
    return start(endpoint, SpanKind.SERVER, traceContext);
  }

  /** Like {@link #startRequest}, for a call that this instance makes. */
  static @Nullable TraceSpan startCall(String endpoint, @Nullable String traceContext) {
    return start(endpoint, SpanKind.CLIENT, traceContext);
  }

  /**
   * Like {@link #startRequest}, for a write's wait until nothing derived from its keys is served.
   */
  public static @Nullable TraceSpan startBarrier(@Nullable String traceContext) {
    return start("write barrier", SpanKind.INTERNAL, traceContext);
  }

  /** Makes the span that {@code traceContext} names the parent of a handler's own spans. */
  @MustBeClosed
  public static Scope makeCurrent(@Nullable String traceContext) {
    return traceContext != null && isSampled(traceContext)
        ? parseContext(traceContext).makeCurrent()
        : Scope.noop();
  }

  /** Returns the trace context for the children of this span. */
  public String getTraceContext() {
    return parentContext.substring(0, PARENT_ID_INDEX)
        + span.getSpanContext().getSpanId()
        + parentContext.substring(FLAGS_INDEX - 1);
  }

  public void endWithHit() {
    span.setAttribute("pulse.cache.status", "hit").end();
  }

  /** Ends the span of a write, or of a read that missed. */
  public void endWithOutcome(Outcome outcome, boolean isWrite) {
    span.setAttribute("pulse.status", formatConstant(outcome.status()));
    if (isWrite) {
      span.setAttribute("pulse.cache.status", "write");
    } else if (outcome instanceof Outcome.Unsaved unsaved) {
      span.setAttribute("pulse.cache.status", "miss");
      span.setAttribute("pulse.cache.reason", formatConstant(unsaved.reason()));
    } else {
      span.setAttribute("pulse.cache.status", "stored");
    }
    if (!Failures.isAnswer(outcome.status())) {
      span.setStatus(StatusCode.ERROR);
    }
    span.end();
  }

  public void endBarrier(boolean wasPassed) {
    span.setStatus(wasPassed ? StatusCode.UNSET : StatusCode.ERROR).end();
  }

  private static boolean isSampled(String traceContext) {
    return traceContext.length() > FLAGS_INDEX + 1
        && Character.digit(traceContext.charAt(FLAGS_INDEX + 1), 16) % 2 == 1
        && traceContext.startsWith("00-");
  }

  private static @Nullable TraceSpan start(
      String name, SpanKind kind, @Nullable String traceContext) {
    if (traceContext == null || !isSampled(traceContext)) {
      return null;
    }
    Span span =
        GlobalOpenTelemetry.getOrNoop()
            .getTracer("dev.pulsecache")
            .spanBuilder(name)
            .setParent(parseContext(traceContext))
            .setSpanKind(kind)
            .startSpan();
    return span.isRecording() ? new TraceSpan(span, traceContext) : null;
  }

  private static Context parseContext(String traceContext) {
    SpanContext parent =
        SpanContext.createFromRemoteParent(
            traceContext.substring(TRACE_ID_INDEX, PARENT_ID_INDEX - 1),
            traceContext.substring(PARENT_ID_INDEX, FLAGS_INDEX - 1),
            TraceFlags.getSampled(),
            TraceState.getDefault());
    return Context.root().with(Span.wrap(parent));
  }

  private static String formatConstant(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
