package dev.pulsecache.http;

/** One route of the {@link AdminServer}. It runs on a worker thread and may block. */
@FunctionalInterface
public interface AdminHandler {
  /**
   * Returns the value to send as JSON with status 200.
   *
   * @throws dev.pulsecache.http.server.ProblemException to answer with another status
   * @throws IllegalArgumentException to answer with 400
   */
  Object handle(AdminRequest request) throws Exception;
}
