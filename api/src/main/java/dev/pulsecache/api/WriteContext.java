package dev.pulsecache.api;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.Collection;
import java.util.List;

/** The context of a write handler. Its reads use the cache and see the writes it has joined. */
public interface WriteContext extends ReadContext {
  /**
   * Calls {@code endpoint} at most once and waits for the response.
   *
   * @throws ServiceException if the call did not succeed; see {@link ServiceException#getKind}
   */
  @CanIgnoreReturnValue
  default <Q, R> R call(WriteEndpoint<Q, R> endpoint, Q request) {
    return callAsync(endpoint, request).join();
  }

  /** Starts a write without waiting for it. Writes in progress together have no defined order. */
  <Q, R> CallFuture<R> callAsync(WriteEndpoint<Q, R> endpoint, Q request);

  /** Makes one write per request in parallel. They are not atomic together. */
  @CanIgnoreReturnValue
  default <Q, R> List<R> callAll(WriteEndpoint<Q, R> endpoint, Collection<? extends Q> requests) {
    return joinAll(requests.stream().map(request -> callAsync(endpoint, request)).toList());
  }

  @Override
  StoreWriter getStore();
}
