package dev.pulsecache.transport;

import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Accepts a replica only if a second listed address belongs to its store, because a single address
 * may have passed to another cluster. Callers try every replica of a shard. Event loop only.
 *
 * <p>The second address either reports the same store id, or has reported none and is where the
 * first replica has one of its own peers.
 */
final class StoreIdCheck {
  private final Map<String, Long> reportedStoreIds = new HashMap<>();
  private final Map<String, InetSocketAddress> calledAddresses = new HashMap<>();

  void recordCall(String peerId, InetSocketAddress address) {
    calledAddresses.put(peerId, address);
  }

  /** Returns whether a link to {@code peer} may be used. */
  boolean confirmStoreId(Handshake peer) {
    reportedStoreIds.put(peer.instanceId(), peer.storeId());
    return Collections.frequency(reportedStoreIds.values(), peer.storeId()) > 1
        || calledAddresses.entrySet().stream()
            .filter(called -> !reportedStoreIds.containsKey(called.getKey()))
            .map(called -> ReplicaAddresses.formatAddress(called, NetUtil::toAddressString))
            .filter(Objects::nonNull)
            .anyMatch(peer.shardPeers()::contains);
  }
}
