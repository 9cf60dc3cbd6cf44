package dev.pulsecache.runtime.health;

import dev.pulsecache.config.ReplicaConfig;
import dev.pulsecache.config.StoreConfig;
import dev.pulsecache.runtime.call.Caller;
import dev.pulsecache.runtime.call.Peer;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Pings the replicas of a sample of the shards, on links of its own that hold no lease. A shard's
 * round trip is that of its fastest majority, so neither an election nor the loss of one other zone
 * changes it. Event loop only.
 */
final class StoreProbe {
  private static final int MAX_SHARD_COUNT = 5;
  private static final long PING_INTERVAL_NS = 500_000_000;

  private final Caller caller;
  private final int firstShardSeed;
  private List<List<ReplicaConfig>> sampledReplicas = List.of();
  private List<List<Peer>> peersByShard = List.of();
  private long nextPingNs = Long.MIN_VALUE;
  private boolean wasEverReached;

  StoreProbe(Caller caller, String instanceId) {
    this.caller = caller;
    this.firstShardSeed = instanceId.hashCode() & 0xffff;
  }

  void updateConfig(StoreConfig store) {
    int shardCount = store.shards().size();
    List<List<ReplicaConfig>> replicas =
        IntStream.range(0, Math.min(shardCount, MAX_SHARD_COUNT))
            .mapToObj(index -> store.shards().get((firstShardSeed + index) % shardCount).replicas())
            .toList();
    if (!replicas.equals(sampledReplicas)) {
      peersByShard.forEach(peers -> peers.forEach(Peer::closeLink));
      sampledReplicas = replicas;
      peersByShard =
          replicas.stream().map(shard -> shard.stream().map(this::createPeer).toList()).toList();
    }
  }

  private Peer createPeer(ReplicaConfig replica) {
    var peer = new Peer(caller, replica.linkAddress(), replica.id());
    peer.setZone(replica.zone());
    return peer;
  }

  /** Sends the pings that are due, or all if {@code isUrgent}, and returns the present reach. */
  StoreReach measureReach(boolean isUrgent, long nowNs) {
    if (peersByShard.isEmpty()) {
      return StoreReach.MODERATE;
    }
    StoreReach reach =
        StoreReach.fromRoundTrip(
            findMajorityValue(
                peersByShard.stream()
                    .mapToLong(
                        peers ->
                            findMajorityValue(
                                peers.stream().mapToLong(peer -> peer.getRoundTripNs(nowNs))))));
    wasEverReached |= reach != StoreReach.UNREACHABLE;
    if (isUrgent || reach.isDegraded() || nowNs >= nextPingNs) {
      nextPingNs = nowNs + PING_INTERVAL_NS;
      peersByShard.forEach(peers -> peers.forEach(Peer::measureRoundTrip));
    }
    return reach;
  }

  boolean wasEverReached() {
    return wasEverReached;
  }

  /** Returns the least value that more than half of {@code values} do not exceed. */
  private static long findMajorityValue(LongStream values) {
    long[] sorted = values.sorted().toArray();
    return sorted.length == 0 ? Long.MAX_VALUE : sorted[sorted.length / 2];
  }
}
