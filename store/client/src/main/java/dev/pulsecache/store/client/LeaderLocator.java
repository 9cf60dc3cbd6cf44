package dev.pulsecache.store.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pulsecache.config.ReplicaConfig;
import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.protocol.manager.Outcome;
import dev.pulsecache.runtime.call.Caller;
import dev.pulsecache.runtime.call.Peer;
import dev.pulsecache.transport.IoLoop;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Knows the path to one shard's leader, or searches for it on behalf of all calls. Event loop only.
 *
 * <p>A search begins when the presumed leader redirects a call, loses its link or answers nothing.
 * It probes every replica, and ends when one answers as the leader. If a follower names a leader
 * from which nothing has arrived for a whole probe, the next probe goes through that follower.
 * Calls are relayed only if that probe overtakes the direct one, which it cannot do to a leader
 * that is merely slow.
 */
final class LeaderLocator {
  private static final long TICK_INTERVAL_NS = 20_000_000;

  /** The replica that probably leads is probed this much earlier than the others. */
  private static final long ALTERNATIVE_DELAY_NS = 200_000_000;

  /** A leader that has answered any call within this time is slow, and has not failed. */
  private final long silenceTimeoutNs;

  private final Caller caller;
  private final CallKey leaderRead;
  private final WaitingCalls waitingCalls;
  private List<ReplicaProber> replicas = List.of();

  /** During a search, the path that has failed. Null if the shard has no replicas. */
  private @Nullable Target target;

  /** The leader behind {@link #target}, if that is a relay. */
  private @Nullable ReplicaProber unreachableLeader;

  private IoLoop.@Nullable Timer searchTimer;
  private boolean isTargetRedirecting;
  private long nextRelayNs;
  private long lastAnswerNs = Long.MIN_VALUE;

  /** Where an attempt goes: to a presumed leader, or to a follower that relays it. */
  record Target(ReplicaProber replica, boolean isRelay) {
    CallKey prepareCall(CallKey call) {
      return isRelay ? Shard.createRelayCall(call) : call;
    }
  }

  LeaderLocator(Caller caller, CallKey leaderRead, WaitingCalls waitingCalls) {
    this.caller = caller;
    this.leaderRead = leaderRead;
    this.waitingCalls = waitingCalls;
    // About 300 ms before the followers time out, which takes 0.6 s at 2 s leases and 1.3 s from 4
    // s.
    this.silenceTimeoutNs =
        Math.clamp((caller.getLeaseDurationNs() - 1_100_000_000) / 3, 300_000_000L, 1_000_000_000L);
  }

  void updateReplicas(List<ReplicaConfig> configs) {
    List<ReplicaProber> previous = replicas;
    replicas = configs.stream().map(this::findOrCreateReplica).toList();
    previous.stream()
        .filter(replica -> !replicas.contains(replica))
        .forEach(replica -> replica.peer.closeLink());
    if (!replicas.equals(previous)
        && (target == null || target.isRelay || !replicas.contains(target.replica))) {
      target = replicas.isEmpty() ? null : new Target(replicas.getFirst(), false);
    }
  }

  boolean isSearching() {
    return searchTimer != null;
  }

  /** Returns the best path to the leader, or null if the shard has no replicas. */
  @Nullable Target findLeader() {
    if (target != null
        && target.isRelay
        && unreachableLeader != null
        && unreachableLeader.peer.checkHealth()) {
      target = new Target(unreachableLeader, false);
    }
    return target;
  }

  void recordAnswer(Target source) {
    if (source.equals(target)) {
      lastAnswerNs = getNowNs();
      // A leader that is handing over still answers reads, but redirects writes.
      if (!isTargetRedirecting) {
        endSearch();
      }
    }
  }

  /** Records that {@code source} does not serve, and names {@code leaderId} or nobody. */
  void recordRedirect(Target source, String leaderId) {
    if (source.equals(target)) {
      isTargetRedirecting = true;
      beginSearch(findReplica(leaderId));
      source.replica.recordResponse();
    }
  }

  void recordLinkFailure(Target source) {
    if (source.equals(target)) {
      beginSearch(null);
    }
  }

  /**
   * Records that the link of an attempt is stalled. Returns whether the leader is now known to be
   * on another path.
   */
  boolean recordStall(Target source, long attemptStartNs) {
    if (!source.equals(target)) {
      return !isSearching();
    }
    if (getNowNs() - Math.max(attemptStartNs, lastAnswerNs) >= silenceTimeoutNs) {
      beginSearch(source.replica);
    }
    return false;
  }

  private void beginSearch(@Nullable ReplicaProber probableLeader) {
    if (isSearching()) {
      return;
    }
    long nowNs = getNowNs();
    searchTimer = caller.getLoop().scheduleWithFixedDelay(this::continueSearch, TICK_INTERVAL_NS);
    nextRelayNs = nowNs + Shard.PROBE_WAIT_NS;
    waitingCalls.beginOutage(nowNs, /* isFirstContact= */ lastAnswerNs == Long.MIN_VALUE);
    for (ReplicaProber replica : replicas) {
      boolean isAlternative = probableLeader != null && !replica.equals(probableLeader);
      replica.beginSearch(nowNs, isAlternative ? ALTERNATIVE_DELAY_NS : 0);
    }
    if (target != null && target.isRelay && target.replica.equals(probableLeader)) {
      target.replica.requestRelayedProbe(nowNs);
    }
    caller.getLoop().execute(this::continueSearch);
  }

  private void continueSearch() {
    if (isSearching()) {
      long nowNs = getNowNs();
      waitingCalls.removeExpiredCalls(nowNs);
      if (waitingCalls.isIdle(nowNs)) {
        endSearch();
      } else {
        replicas.forEach(replica -> replica.sendProbeIfDue(nowNs));
      }
    }
  }

  private void endSearch() {
    if (searchTimer != null) {
      searchTimer.cancel();
      searchTimer = null;
      isTargetRedirecting = false;
      waitingCalls.releaseCalls();
    }
  }

  private void handleProbeOutcome(Target source, Outcome outcome) {
    if (!replicas.contains(source.replica)) {
      return;
    }
    if (outcome.status() == Status.UNAVAILABLE) {
      waitingCalls.recordLinkFailure(new String(outcome.body(), UTF_8));
    } else if (outcome.status() == Status.NOT_LEADER) {
      probeRelayIfNeeded(source.replica, findReplica(new String(outcome.body(), UTF_8)));
    } else if (isSearching() || !source.isRelay) {
      adoptTarget(source);
    }
  }

  private void probeRelayIfNeeded(ReplicaProber follower, @Nullable ReplicaProber leader) {
    long nowNs = getNowNs();
    if (isSearching() && leader != null && !leader.isResponsive() && nowNs >= nextRelayNs) {
      nextRelayNs = nowNs + Shard.PROBE_WAIT_NS;
      unreachableLeader = leader;
      follower.requestRelayedProbe(nowNs);
    }
  }

  private void adoptTarget(Target source) {
    if (source.isRelay && unreachableLeader != null) {
      unreachableLeader.peer.closeLink(); // Its entries are then reclaimed on the relay (R17).
    } else if (target != null && !target.isRelay && !target.equals(source)) {
      target.replica.peer.abortLink("another replica leads"); // Writes wait until it retires (R18).
    }
    target = source;
    lastAnswerNs = getNowNs();
    endSearch();
  }

  private ReplicaProber findOrCreateReplica(ReplicaConfig config) {
    ReplicaProber replica = findReplica(config.id());
    if (replica != null && replica.peer.getAddress().equals(config.linkAddress())) {
      return replica;
    }
    var peer = new Peer(caller, config.linkAddress(), config.id(), leaderRead);
    peer.setZone(config.zone());
    return new ReplicaProber(caller, peer, leaderRead, this::handleProbeOutcome);
  }

  private @Nullable ReplicaProber findReplica(String id) {
    return replicas.stream()
        .filter(replica -> id.equals(replica.peer.getId()))
        .findAny()
        .orElse(null);
  }

  private long getNowNs() {
    return caller.getClock().getMonotonicNs();
  }
}
