package dev.pulsecache.runtime.integration;

import dev.pulsecache.config.CacheMode;
import dev.pulsecache.protocol.UnsavedReason;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A read endpoint whose handler a framework runs on its own thread, such as a controller method.
 * The node saves, invalidates, counts and audits its results, but neither schedules, coalesces nor
 * sheds its runs. Thread-safe.
 */
public interface EmbeddedEndpoint {
  /**
   * What the node needs to know about the framework.
   *
   * @param enclosingEndpoint an endpoint whose results may contain this one's, and are therefore
   *     revoked when the mode of this one changes
   * @param missExplainer says why the call with a given argument is not cached
   */
  record Options(String enclosingEndpoint, Function<byte[], String> missExplainer) {}

  /** One execution of the handler. */
  interface Run {
    IntegrationContext getContext();

    /**
     * Saves {@code output} unless the context prevents it. With a {@code reason}, the context stays
     * usable for tasks that outlive the run.
     *
     * @param argument may differ from the initial one, if the run found further inputs
     * @param reason why the caller prohibits the save, or null
     * @return why the output was not saved, or null
     */
    CompletableFuture<@Nullable UnsavedReason> finish(
        byte[] argument, byte[] output, @Nullable UnsavedReason reason);
  }

  CacheMode getMode();

  boolean hasFailedAudit();

  /** Returns the saved output for {@code argument}, which must not be modified, or null. */
  byte @Nullable [] findResult(byte[] argument);

  /** Counts a hit and returns true, or returns false if an audit run must replace that hit. */
  boolean admitHit(byte[] argument);

  /**
   * Starts a run, whose calls must complete within {@code timeoutNs}. For {@link
   * IntegrationContext#callTraced}, that time starts with each call.
   */
  Run startRun(byte[] argument, boolean isAudit, long timeoutNs);

  /** Returns the phrase that {@code pulse explain} prints for {@code reason}. */
  String describeReason(UnsavedReason reason);
}
