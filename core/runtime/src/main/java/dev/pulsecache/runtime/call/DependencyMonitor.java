package dev.pulsecache.runtime.call;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Clock;
import dev.pulsecache.protocol.RequestKind;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether one peer is cut off from a dependency. Its {@code UNAVAILABLE} looks like an outage
 * of that dependency, so it is avoided only once another instance has answered the same read. Event
 * loop only.
 */
public final class DependencyMonitor {
  /** Longer than a probe takes to fail after two connect timeouts. */
  private static final long FAILURE_RETENTION_NS = 10_000_000_000L;

  private final Peer peer;
  private final Clock clock;
  private long failureExpiryNs = Long.MIN_VALUE;
  private long nextProbeNs = Long.MIN_VALUE;

  /** The endpoint of a read that failed here, and that another instance answered. */
  private @Nullable String failedEndpoint;

  DependencyMonitor(Peer peer, Clock clock) {
    this.peer = peer;
    this.clock = clock;
  }

  /** Records that the peer could not reach a dependency. */
  public void recordFailure() {
    if (!hasFailedRecently()) {
      failedEndpoint = null;
    }
    failureExpiryNs = clock.getMonotonicNs() + FAILURE_RETENTION_NS;
  }

  /** Records that another instance has answered a read of {@code endpoint} that failed here. */
  public void recordAnswerElsewhere(String endpoint) {
    failedEndpoint = endpoint;
  }

  public boolean hasFailedRecently() {
    return clock.getMonotonicNs() < failureExpiryNs;
  }

  public boolean isCutOff() {
    return failedEndpoint != null && hasFailedRecently();
  }

  /**
   * May send a copy of {@code read}, which avoids the peer, to find out whether it has recovered.
   */
  public void probeRecovery(CallKey read) {
    if (read.getEndpoint().equals(failedEndpoint)) {
      sendProbeIfDue(read, () -> failureExpiryNs = Long.MIN_VALUE);
    }
  }

  /** May send {@code read} in the background. Runs {@code onAnswer} if the peer answers it. */
  public void sendProbeIfDue(CallKey read, Runnable onAnswer) {
    long nowNs = clock.getMonotonicNs();
    if (nowNs < nextProbeNs) {
      return;
    }
    nextProbeNs = nowNs + Peer.PROBE_INTERVAL_NS;
    peer.sendProbe(
        read,
        RequestKind.READ_UNSAVED,
        FAILURE_RETENTION_NS,
        outcome -> {
          if (Failures.isAnswer(outcome.status())) {
            onAnswer.run();
          } else if (Failures.isDependencyUnreachable(outcome.status(), outcome.body())) {
            recordFailure();
          }
        });
  }
}
