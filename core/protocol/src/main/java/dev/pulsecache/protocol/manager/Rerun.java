package dev.pulsecache.protocol.manager;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Frame;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.UnsavedReason;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A request to run a handler privately against a value that its only dependency is about to take
 * (R14). That value may never be committed, so nothing derived from it is cached or served.
 */
public final class Rerun {
  private final CallKey key;
  private final CallKey dependencyKey;
  private final Frame.Probe probe;
  private @Nullable Consumer<Outcome> onCompleted;

  Rerun(CallKey key, CallKey dependencyKey, Frame.Probe probe, Consumer<Outcome> onCompleted) {
    this.key = key;
    this.dependencyKey = dependencyKey;
    this.probe = probe;
    this.onCompleted = onCompleted;
  }

  /** Returns the call whose handler is to run. */
  public CallKey getKey() {
    return key;
  }

  /** Returns the answer to the handler's call {@code callKey}, or null if it may not make it. */
  public @Nullable Outcome findAnswer(CallKey callKey) {
    return callKey.equals(dependencyKey)
        ? new Outcome.Unsaved(probe.status(), probe.body(), UnsavedReason.NOT_REQUESTED)
        : null;
  }

  /** Reports the handler's output, on the manager's thread. Only the first report counts. */
  public void complete(Status status, byte[] body) {
    Consumer<Outcome> listener = onCompleted;
    onCompleted = null;
    if (listener != null) {
      listener.accept(new Outcome.Unsaved(status, body, UnsavedReason.NOT_REQUESTED));
    }
  }

  /**
   * Reports that the handler could not run, made another call, set an expiry or declared itself
   * uncacheable. Its result is then revoked.
   */
  public void fail() {
    complete(Status.FAILED, CallRecord.NO_BYTES);
  }
}
