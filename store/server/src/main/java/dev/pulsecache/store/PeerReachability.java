package dev.pulsecache.store;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.config.ReplicaConfig;
import dev.pulsecache.protocol.Clock;
import dev.pulsecache.transport.Transport;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Tracks whether the link addresses of a replica's peers accept connections. Raft can work while
 * they do not, for example with an outdated DNS record, and such a peer must not lead. Event loop
 * only.
 */
final class PeerReachability {
  private static final long PROBE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);
  private static final long MIN_FAILURE_NS = TimeUnit.SECONDS.toNanos(2);

  /** Failures count together for this long, so a leader is challenged at most once in this time. */
  private static final long FAILURE_WINDOW_NS = TimeUnit.SECONDS.toNanos(15);

  private static final class PeerState {
    final InetSocketAddress address;
    boolean isReachable;
    long nextProbeNs = Long.MIN_VALUE;

    /** A follower that is not ready for longer may have restarted at another address. */
    long reachableUntilNs = Long.MIN_VALUE;

    long failureWindowEndNs = Long.MIN_VALUE;
    long challengeNs;

    PeerState(InetSocketAddress address) {
      this.address = address;
    }
  }

  private final Transport transport;
  private final Clock clock;
  private final String localId;
  private final Map<String, PeerState> peers = new HashMap<>();

  PeerReachability(Transport transport, Clock clock, String localId, List<ReplicaConfig> members) {
    this.transport = transport;
    this.clock = clock;
    this.localId = localId;
    updateMembers(members);
  }

  void updateMembers(List<ReplicaConfig> members) {
    for (ReplicaConfig member : members) {
      var address =
          InetSocketAddress.createUnresolved(
              member.linkAddress().host(), member.linkAddress().port());
      if (!member.id().equals(localId) && !address.equals(findAddress(member.id()))) {
        peers.put(member.id(), new PeerState(address));
      }
    }
    transport.setShardPeers(
        peers.entrySet().stream()
            .collect(Collectors.toMap(Map.Entry::getKey, peer -> peer.getValue().address)));
  }

  @Nullable InetSocketAddress findAddress(String peerId) {
    PeerState peer = peers.get(peerId);
    return peer == null ? null : peer.address;
  }

  /** Returns the ready followers that have answered a probe, and probes the others. */
  List<String> selectReachableIds(List<String> readyFollowerIds) {
    long nowNs = clock.getMonotonicNs();
    List<String> reachableIds = new ArrayList<>();
    for (String id : readyFollowerIds) {
      PeerState peer = requireNonNull(peers.get(id));
      peer.isReachable &= nowNs < peer.reachableUntilNs;
      peer.reachableUntilNs = nowNs + PROBE_INTERVAL_NS;
      if (!peer.isReachable && nowNs >= peer.nextProbeNs) {
        peer.nextProbeNs = nowNs + PROBE_INTERVAL_NS;
        transport.probeAddress(peer.address, id, () -> peer.isReachable = true);
      }
      if (peer.isReachable) {
        reachableIds.add(id);
      }
    }
    return reachableIds;
  }

  void recordRelaySuccess(String leaderId) {
    requireNonNull(peers.get(leaderId)).failureWindowEndNs = Long.MIN_VALUE;
  }

  /**
   * Records that a client and this replica have both failed to connect to the leader.
   *
   * @return whether to challenge that leader
   */
  boolean recordRelayFailure(String leaderId) {
    long nowNs = clock.getMonotonicNs();
    PeerState leader = requireNonNull(peers.get(leaderId));
    if (nowNs >= leader.failureWindowEndNs) {
      leader.failureWindowEndNs = nowNs + FAILURE_WINDOW_NS;
      leader.challengeNs = nowNs + MIN_FAILURE_NS;
    }
    if (nowNs < leader.challengeNs) {
      return false;
    }
    leader.challengeNs = Long.MAX_VALUE;
    return true;
  }
}
