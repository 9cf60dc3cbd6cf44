package dev.pulsecache.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.pulsecache.api.Criticality;
import dev.pulsecache.api.ServiceException;
import dev.pulsecache.http.server.ProblemException;
import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.manager.CachedResponse;
import dev.pulsecache.protocol.manager.Outcome;
import dev.pulsecache.runtime.ServiceNode;
import dev.pulsecache.runtime.call.Failures;
import dev.pulsecache.runtime.call.TraceSpan;
import dev.pulsecache.runtime.handler.ClientOptions;
import dev.pulsecache.runtime.handler.HostedEndpoint;
import java.util.Locale;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Maps call outcomes to HTTP status codes and {@code Cache-Status} values (RFC 9211). */
public final class Outcomes {
  public static final String CACHE_STATUS = "Cache-Status";

  private Outcomes() {}

  /** Answers a client's call, and passes its outcome and cache status to {@code responder}. */
  public static void fetchOutcome(
      ServiceNode node,
      HostedEndpoint endpoint,
      CallKey key,
      @Nullable String traceContext,
      BiConsumer<Outcome, String> responder) {
    fetchOutcome(
        node,
        endpoint,
        key,
        node.getConfig().requestTimeout().toNanos(),
        traceContext,
        ClientOptions.DEFAULT,
        responder);
  }

  /**
   * Like the above, for a client with its own timeout.
   *
   * @param criticality replaces that of the endpoint, unless it is null
   * @param hasCancelled must be thread-safe
   */
  public static void fetchOutcome(
      ServiceNode node,
      HostedEndpoint endpoint,
      CallKey key,
      long timeoutNs,
      @Nullable String traceContext,
      @Nullable Criticality criticality,
      BooleanSupplier hasCancelled,
      BiConsumer<Outcome, String> responder) {
    var options = new ClientOptions(criticality, hasCancelled);
    fetchOutcome(node, endpoint, key, timeoutNs, traceContext, options, responder);
  }

  /** Like the above, with what admission should know about the client. */
  public static void fetchOutcome(
      ServiceNode node,
      HostedEndpoint endpoint,
      CallKey key,
      long timeoutNs,
      @Nullable String traceContext,
      ClientOptions options,
      BiConsumer<Outcome, String> responder) {
    TraceSpan span = TraceSpan.startRequest(endpoint.getName(), traceContext);
    Outcome hit = endpoint.isWrite() ? null : node.findHit(endpoint, key);
    if (hit != null) {
      if (span != null) {
        span.endWithHit();
      }
      responder.accept(hit, "pulse; hit");
      return;
    }
    Consumer<Outcome> missResponder =
        outcome -> {
          if (span != null) {
            span.endWithOutcome(outcome, endpoint.isWrite());
          }
          responder.accept(outcome, describeForward(outcome, endpoint.isWrite()));
        };
    Outcome refusal = endpoint.findEarlyRefusal(options);
    if (refusal != null) {
      missResponder.accept(refusal);
    } else {
      node.invoke(
          endpoint,
          key,
          timeoutNs,
          span == null ? traceContext : span.getTraceContext(),
          options,
          missResponder);
    }
  }

  /** Answers a client's call of the endpoint of {@code node} that {@code key} names. */
  public static void fetchOutcome(
      ServiceNode node,
      CallKey key,
      @Nullable String traceContext,
      BiConsumer<Outcome, String> responder) {
    fetchOutcome(
        node, requireNonNull(node.findEndpoint(key.getEndpoint())), key, traceContext, responder);
  }

  public static Outcome fromException(ServiceException exception) {
    return Failures.create(Failures.toStatus(exception), String.valueOf(exception.getMessage()));
  }

  /** Returns the exception that a caller of {@code endpoint} would get for {@code failure}. */
  public static ServiceException toException(String endpoint, Outcome failure) {
    return Failures.toException(endpoint, failure.status(), failure.body());
  }

  /** Returns the cache status of a write, or of a read that missed. */
  private static String describeForward(Outcome outcome, boolean isWrite) {
    return switch (outcome) {
      case CachedResponse _ -> "pulse; fwd=miss; stored";
      case Outcome.Unsaved _ when isWrite -> "pulse; fwd=method";
      case Outcome.Unsaved unsaved ->
          "pulse; fwd=miss; detail=" + unsaved.reason().name().toLowerCase(Locale.ROOT);
    };
  }

  public static ProblemException toProblem(Outcome failure, String cacheStatus) {
    ProblemException problem =
        new ProblemException(getStatusCode(failure.status()), new String(failure.body(), UTF_8))
            .withHeader(CACHE_STATUS, cacheStatus);
    // RFC 9110 requires a challenge with status 401.
    return failure.status() == Status.UNAUTHENTICATED
        ? problem.withHeader("WWW-Authenticate", "Bearer")
        : problem;
  }

  public static int getStatusCode(Status status) {
    return switch (status) {
      case OK -> 200;
      case INVALID_REQUEST -> 400;
      case NOT_FOUND, UNKNOWN_ENDPOINT -> 404;
      case UNAUTHENTICATED -> 401;
      case FORBIDDEN -> 403;
      case REJECTED -> 409;
      case LIMIT_EXCEEDED -> 413;
      case UNPROCESSABLE -> 422;
      case FAILED -> 500;
      case OVERLOADED, UNAVAILABLE, NOT_LEADER, SESSION_EXPIRED, WRONG_SHARD -> 503;
      case OUTCOME_UNKNOWN -> 504;
    };
  }
}
