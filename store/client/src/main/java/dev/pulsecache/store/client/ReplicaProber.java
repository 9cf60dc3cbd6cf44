package dev.pulsecache.store.client;

import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.manager.Outcome;
import dev.pulsecache.runtime.call.Caller;
import dev.pulsecache.runtime.call.Peer;
import dev.pulsecache.store.client.LeaderLocator.Target;
import java.util.function.BiConsumer;

/**
 * Paces the probes of one replica: at most one is outstanding, and the next follows after a
 * jittered backoff. A replica holds a probe until it leads, or for {@link Shard#PROBE_WAIT_NS}.
 * Event loop only.
 */
final class ReplicaProber {
  private static final long MIN_BACKOFF_NS = 50_000_000;
  private static final long MAX_BACKOFF_NS = 500_000_000;
  private static final long TIMEOUT_NS = 2 * Shard.PROBE_WAIT_NS;

  final Peer peer;

  private final Caller caller;
  private final CallKey probeCall;
  private final BiConsumer<Target, Outcome> listener;
  private boolean isOutstanding;
  private long timeoutAtNs;
  private long nextProbeNs;
  private long backoffNs = MIN_BACKOFF_NS;
  private boolean isNextRelayed;
  private boolean isResponsive;

  ReplicaProber(Caller caller, Peer peer, CallKey probeCall, BiConsumer<Target, Outcome> listener) {
    this.caller = caller;
    this.peer = peer;
    this.probeCall = probeCall;
    this.listener = listener;
  }

  /** Makes the first probe of a search due within {@code maxDelayNs}. */
  void beginSearch(long nowNs, long maxDelayNs) {
    nextProbeNs = nowNs + applyJitter(maxDelayNs);
    backoffNs = MIN_BACKOFF_NS;
    isNextRelayed = false;
    isResponsive = false;
  }

  /** Returns whether the replica has responded in this search, and no later probe was lost. */
  boolean isResponsive() {
    return isResponsive;
  }

  void recordResponse() {
    isResponsive = true;
  }

  /** Makes a probe due that this replica passes on to its leader. */
  void requestRelayedProbe(long nowNs) {
    isNextRelayed = true;
    nextProbeNs = nowNs;
  }

  void sendProbeIfDue(long nowNs) {
    if (nowNs < (isOutstanding ? timeoutAtNs : nextProbeNs)
        || !caller.getRetryBudget().tryAcquireProbe()) {
      return;
    }
    var target = new Target(this, isNextRelayed);
    isNextRelayed = false;
    isResponsive &= !isOutstanding;
    isOutstanding = true;
    timeoutAtNs = nowNs + TIMEOUT_NS;
    peer.sendProbe(target.prepareCall(probeCall), outcome -> handleOutcome(target, outcome));
  }

  private void handleOutcome(Target target, Outcome outcome) {
    isOutstanding = false;
    isResponsive = outcome.status() != Status.UNAVAILABLE;
    nextProbeNs = caller.getClock().getMonotonicNs() + applyJitter(backoffNs);
    backoffNs = Math.min(2 * backoffNs, MAX_BACKOFF_NS);
    listener.accept(target, outcome);
  }

  private long applyJitter(long maxDelayNs) {
    return caller.getRandom().nextLong(maxDelayNs / 2, maxDelayNs + 1);
  }
}
