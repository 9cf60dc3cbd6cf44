package dev.pulsecache.api;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * A handler's access to other services and the store. Everything read through it becomes a
 * dependency of the handler's result. It is thread-safe, and every method throws {@link
 * IllegalStateException} once the handler has returned.
 */
public interface ReadContext {
  /**
   * Calls {@code endpoint} and waits for the response.
   *
   * @throws ServiceException if the call did not succeed. After catching any but a {@link
   *     NotFoundException} the handler may still return a fallback, which is not cached.
   */
  @CanIgnoreReturnValue
  <Q, R> R call(ReadEndpoint<Q, R> endpoint, Q request);

  /** Starts a call without waiting for it. */
  <Q, R> CallFuture<R> callAsync(ReadEndpoint<Q, R> endpoint, Q request);

  /**
   * Starts a call that fails with a {@link ServiceException} unless it is answered within {@code
   * timeout}. A fallback that the handler then returns is not cached.
   */
  <Q, R> CallFuture<R> callAsync(ReadEndpoint<Q, R> endpoint, Q request, Duration timeout);

  /** Makes one call per request in parallel, each cached by itself. Responses keep the order. */
  default <Q, R> List<R> callAll(ReadEndpoint<Q, R> endpoint, Collection<? extends Q> requests) {
    List<CallFuture<R>> futures = new ArrayList<>(requests.size());
    requests.forEach(request -> futures.add(callAsync(endpoint, request)));
    return joinAll(futures);
  }

  /**
   * Waits for all of {@code futures}, then returns their responses or throws the first failure. In
   * a write handler, a fault such as a timeout takes precedence over an earlier refusal.
   */
  @CanIgnoreReturnValue
  <R> List<R> joinAll(List<? extends CallFuture<? extends R>> futures);

  StoreReader getStore();

  /**
   * Declares that the result depends on something untracked, such as a random number or an outside
   * system. Neither it nor any result derived from it is cached or shared between callers.
   */
  void markUncacheable();

  /** Stops serving the result, and every result derived from it, at {@code instant}. */
  void expireAt(Instant instant);

  /** Returns the wall clock, whose reads set the result's expiry. */
  ContextClock getClock();

  /**
   * Returns the authenticated caller.
   *
   * @throws IllegalStateException unless the endpoint is declared {@link ReadEndpoint#withIdentity}
   */
  Identity getIdentity();
}
