package dev.pulsecache.runtime.call;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Status;
import org.jspecify.annotations.Nullable;

/**
 * The routing and retry policy of one call. Called on the event loop. No attempt starts after the
 * deadline. A write that fails after any attempt of unknown outcome ends as {@link
 * Status#OUTCOME_UNKNOWN}.
 */
public interface Route {
  long NO_RETRY = -1;

  /** A call whose next attempt waits for its route. */
  interface DeferredCall extends DeadlineList.Operation {
    /** Does nothing if the call is done. */
    void startAttempt();
  }

  /**
   * Precedes each attempt. If it returns true, the route starts or completes {@code call} itself.
   */
  default boolean tryDeferAttempt(DeferredCall call) {
    return false;
  }

  /** Returns the peer for the next attempt, or null to fail the call as unavailable. */
  @Nullable Peer selectPeer();

  /**
   * Returns the delay in nanoseconds before the next attempt, or {@link #NO_RETRY}. Called for each
   * response that is not {@linkplain Failures#isAnswer an answer}.
   */
  long handleFailedResponse(Peer peer, Status status, byte[] body);

  /**
   * Returns whether to repeat a call for which {@code peer} could not reach a dependency.
   *
   * @param hasTimeLeft whether an equally slow failure would arrive before the deadline
   */
  default boolean handleUnreachableDependency(Peer peer, CallKey call, boolean hasTimeLeft) {
    return false;
  }

  /**
   * Returns the delay in nanoseconds before the next attempt, or {@link #NO_RETRY}.
   *
   * @param wasSent false if the request provably never left this process
   */
  long handleLinkFailure(Peer peer, boolean wasSent);

  /**
   * Returns whether to start another attempt now. Called periodically while {@code peer} answers no
   * ping or its lease is late. The earlier attempt stays outstanding, and the first answer wins.
   */
  boolean shouldRetryStalled(Peer peer);

  /** Returns whether another healthy peer could take an attempt that {@code peer} never got. */
  default boolean hasAlternative(Peer peer) {
    return false;
  }

  /**
   * Returns the call to send in the next attempt.
   *
   * @param isEarlierAttemptInDoubt whether an earlier attempt may have been executed
   */
  default CallKey prepareAttempt(CallKey key, boolean isEarlierAttemptInDoubt) {
    return key;
  }

  /** Returns the peer that would have got this read but for its {@link KeyShare}, or null. */
  default @Nullable Peer getSkippedOwner() {
    return null;
  }

  /** Called when {@code peer} has answered the call. */
  default void handleAnswer(Peer peer) {}

  /** Called once, when the call has its outcome. */
  default void handleCompletion() {}
}
