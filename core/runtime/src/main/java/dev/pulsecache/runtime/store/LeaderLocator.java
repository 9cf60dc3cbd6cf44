package dev.pulsecache.runtime.store;

import dev.pulsecache.config.ReplicaConfig;
import dev.pulsecache.protocol.CallKey;
import dev.pulsecache.runtime.call.Caller;
import dev.pulsecache.runtime.call.Peer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a client believes about one shard: which replica leads, and through which follower it must
 * be reached while its own link does not work. Event loop only.
 */
final class LeaderLocator {
  private final Caller caller;
  private final CallKey leaderRead;
  private List<Peer> replicas = List.of();
  private int leaderIndex;
  private int polledIndex;
  private @Nullable Peer relay;

  /**
   * The presumed leaders that have stalled or refused a connection since the last direct answer.
   */
  private final Set<Peer> unreachablePeers = new LinkedHashSet<>();

  /** Where one attempt goes: to a presumed leader, or to a follower that relays it. */
  record Target(Peer peer, boolean isRelay) {}

  LeaderLocator(Caller caller, CallKey leaderRead) {
    this.leaderRead = leaderRead;
    this.caller = caller;
  }

  void updateReplicas(List<ReplicaConfig> configs) {
    List<Peer> previous = replicas;
    replicas = configs.stream().map(this::findOrCreatePeer).toList();
    if (!replicas.equals(previous)) {
      previous.stream().filter(peer -> !replicas.contains(peer)).forEach(Peer::closeLink);
      leaderIndex = leaderIndex < replicas.size() ? leaderIndex : 0;
      relay = null;
    }
  }

  /** Returns the best path to the leader, or null if the shard has no replicas. */
  @Nullable Target findLeader() {
    if (replicas.isEmpty()) {
      return null;
    }
    Peer leader = replicas.get(leaderIndex);
    if (relay != null && leader.checkHealth()) {
      relay = null;
    }
    return relay == null ? new Target(leader, false) : new Target(relay, true);
  }

  /** Returns the replicas other than {@code stalledPeer} in turn. */
  Target selectAlternative(Peer stalledPeer) {
    polledIndex = (polledIndex + 1) % replicas.size();
    if (replicas.get(polledIndex).equals(stalledPeer)) {
      polledIndex = (polledIndex + 1) % replicas.size();
    }
    return new Target(replicas.get(polledIndex), false);
  }

  void recordAnswer(Target target) {
    if (!target.isRelay && replicas.contains(target.peer)) {
      leaderIndex = replicas.indexOf(target.peer);
      relay = null;
      unreachablePeers.clear();
    }
  }

  /** Records that {@code target} does not lead, and names {@code leaderId} or nobody. */
  void recordRedirect(Target target, String leaderId) {
    unreachablePeers.remove(target.peer);
    int hintIndex = findReplicaIndex(leaderId);
    if (hintIndex < 0) {
      recordFailure(target);
      return;
    }
    leaderIndex = hintIndex;
    Peer leader = replicas.get(hintIndex);
    boolean needsRelay = unreachablePeers.contains(leader) && !leader.equals(target.peer);
    relay = needsRelay && !target.isRelay ? target.peer : null;
  }

  /** Moves on from {@code target}. A failed relay is asked next, as it may know a new leader. */
  void recordFailure(Target target) {
    int index = replicas.indexOf(target.peer);
    if (target.isRelay && target.peer.equals(relay)) {
      relay = null;
      leaderIndex = Math.max(0, index);
    } else if (!target.isRelay && index == leaderIndex && relay == null) {
      leaderIndex = (leaderIndex + 1) % replicas.size();
    }
  }

  void recordUnreachable(Target target) {
    if (replicas.indexOf(target.peer) == leaderIndex) {
      unreachablePeers.add(target.peer);
    }
  }

  private Peer findOrCreatePeer(ReplicaConfig config) {
    int index = findReplicaIndex(config.id());
    return index >= 0 && replicas.get(index).getAddress().equals(config.linkAddress())
        ? replicas.get(index)
        : new Peer(caller, config.linkAddress(), config.id(), leaderRead);
  }

  private int findReplicaIndex(String id) {
    return replicas.stream().map(Peer::getId).toList().indexOf(id);
  }
}
