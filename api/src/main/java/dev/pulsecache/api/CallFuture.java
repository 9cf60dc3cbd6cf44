package dev.pulsecache.api;

import com.google.errorprone.annotations.CanIgnoreReturnValue;

/**
 * A call that is in progress. It occupies no thread. Start several, then join each. A read handler
 * that returns while one of its calls is in progress is not cached, and a write handler's response
 * waits for every write that it started.
 */
@FunctionalInterface
public interface CallFuture<R> {
  /**
   * Waits for the response, at most until the deadline of the request being handled.
   *
   * @throws ServiceException if the call did not succeed
   */
  @CanIgnoreReturnValue
  R join();
}
