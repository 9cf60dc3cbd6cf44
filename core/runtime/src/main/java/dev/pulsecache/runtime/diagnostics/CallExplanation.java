package dev.pulsecache.runtime.diagnostics;

import java.util.List;

/**
 * The state of one call at one instance.
 *
 * @param call the endpoint and the decoded request
 * @param state a phrase that says whether the call is cached, or why not
 */
public record CallExplanation(String call, String state, List<Dependency> dependencies) {
  /**
   * A call or a store read that the result consumed.
   *
   * @param argument the encoded request or store key, in Base64
   * @param processId the process that answered it
   * @param label the data of another database for which the key stands, or empty
   */
  public record Dependency(String endpoint, String argument, String processId, String label) {}
}
