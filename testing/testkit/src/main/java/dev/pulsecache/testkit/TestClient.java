package dev.pulsecache.testkit;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pulsecache.api.Endpoint;
import dev.pulsecache.api.Identity;
import dev.pulsecache.api.ReadEndpoint;
import dev.pulsecache.api.ServiceException;
import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.manager.Outcome;
import dev.pulsecache.runtime.call.Failures;
import dev.pulsecache.runtime.handler.EndpointBinding;
import dev.pulsecache.runtime.handler.IdentifiedRequest;
import dev.pulsecache.runtime.handler.LossyResponses;
import java.util.Locale;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Calls the endpoints of a {@link TestKit} as one caller. Assertions throw {@link AssertionError},
 * so they work in any test framework. Not thread-safe.
 */
public sealed class TestClient permits TestKit {
  final InMemoryCluster cluster;

  /** The exceptions that handlers threw during the current call, other than their answers. */
  final Queue<Throwable> handlerFailures;

  private final @Nullable Identity identity;

  TestClient(
      InMemoryCluster cluster, Queue<Throwable> handlerFailures, @Nullable Identity identity) {
    this.cluster = cluster;
    this.handlerFailures = handlerFailures;
    this.identity = identity;
  }

  /**
   * Calls {@code endpoint} through its cache, and returns the response.
   *
   * @throws ServiceException if the call did not succeed. An exception that a handler threw by
   *     error is attached as suppressed.
   */
  @CanIgnoreReturnValue
  public final <Q, R> R call(Endpoint<Q, R> endpoint, Q request) {
    return decodeOutcome(endpoint, fetchOutcome(endpoint, request));
  }

  /** Returns whether the call would be answered from the cache, without making it. */
  public final <Q> boolean isCached(ReadEndpoint<Q, ?> endpoint, Q request) {
    return cluster.findHit(createKey(endpoint, request)) != null;
  }

  /** Asserts that the call is answered from the cache, and returns the response. */
  @CanIgnoreReturnValue
  public final <Q, R> R assertHit(ReadEndpoint<Q, R> endpoint, Q request) {
    checkState(true, endpoint, request, "");
    return call(endpoint, request);
  }

  /** Asserts that the call runs its handler, and returns the response. */
  @CanIgnoreReturnValue
  public final <Q, R> R assertMiss(ReadEndpoint<Q, R> endpoint, Q request) {
    checkState(false, endpoint, request, "");
    return call(endpoint, request);
  }

  /** Caches the call, runs {@code action}, and asserts that the result is no longer cached. */
  public final <Q> void assertInvalidated(ReadEndpoint<Q, ?> endpoint, Q request, Runnable action) {
    fillCache(endpoint, request);
    action.run();
    checkState(false, endpoint, request, " after the action");
  }

  /** Caches the call, runs {@code action}, and asserts that the result is still cached. */
  public final <Q> void assertNotInvalidated(
      ReadEndpoint<Q, ?> endpoint, Q request, Runnable action) {
    fillCache(endpoint, request);
    action.run();
    checkState(true, endpoint, request, " after the action");
  }

  private <Q> void fillCache(ReadEndpoint<Q, ?> endpoint, Q request) {
    Outcome outcome = fetchOutcome(endpoint, request);
    if (!outcome.status().isCacheable()) {
      throw createException(endpoint, outcome);
    }
    String reason =
        outcome instanceof Outcome.Unsaved unsaved
            ? " (" + unsaved.reason().name().toLowerCase(Locale.ROOT) + ")"
            : "";
    checkState(true, endpoint, request, " before the action" + reason);
  }

  private <Q> void checkState(
      boolean expectsCached, ReadEndpoint<Q, ?> endpoint, Q request, String detail) {
    if (isCached(endpoint, request) != expectsCached) {
      throw new AssertionError(
          "%s(%s) is %s%s"
                  .formatted(endpoint, request, expectsCached ? "not cached" : "cached", detail)
              + (expectsCached ? cluster.describeViolations() : ""));
    }
  }

  private <Q> Outcome fetchOutcome(Endpoint<Q, ?> endpoint, Q request) {
    handlerFailures.clear();
    CallKey key = createKey(endpoint, request);
    if (!(endpoint instanceof ReadEndpoint<?, ?>)) {
      return cluster.invoke(key);
    }
    Outcome outcome = cluster.findHit(key);
    if (outcome == null) {
      outcome = cluster.invoke(key);
      // The runtime stops saving the first misses of an endpoint whose results never hit.
      var _ = cluster.findHit(key);
    }
    return outcome;
  }

  private <R> R decodeOutcome(Endpoint<?, R> endpoint, Outcome outcome) {
    if (outcome.status() != Status.OK) {
      throw createException(endpoint, outcome);
    }
    return LossyResponses.decodeResponse(endpoint.getResponseCodec(), outcome.body());
  }

  private ServiceException createException(Endpoint<?, ?> endpoint, Outcome outcome) {
    ServiceException exception =
        Failures.toException(endpoint.getName(), outcome.status(), outcome.body());
    handlerFailures.forEach(exception::addSuppressed);
    return exception;
  }

  private <Q> CallKey createKey(Endpoint<Q, ?> endpoint, Q request) {
    byte[] argument = EndpointBinding.encodeRequest(endpoint, request);
    if (endpoint.requiresIdentity()) {
      if (identity == null) {
        throw new IllegalStateException(
            endpoint + " requires an identity; call it through TestKit.createClient");
      }
      argument = new IdentifiedRequest(identity, argument).encode();
    }
    return new CallKey(endpoint.getName(), argument);
  }
}
