package dev.pulsecache.api;

/**
 * The code of an endpoint. Calls run concurrently, each on its own virtual thread.
 *
 * @param <C> {@link ReadContext} or {@link WriteContext}
 */
@FunctionalInterface
public interface Handler<C extends ReadContext, Q, R> {
  /**
   * Returns the response.
   *
   * @throws NotFoundException if the requested entity does not exist; cached like a response
   * @throws RejectedException if a business rule refuses the request; never cached
   * @throws Exception for any other failure; logged and never cached
   */
  R handle(C context, Q request) throws Exception;
}
