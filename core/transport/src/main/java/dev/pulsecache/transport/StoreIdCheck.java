package dev.pulsecache.transport;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Accepts a replica only if a second listed address belongs to its store, because a single address
 * may have passed to another cluster. Callers try every replica of a shard. Event loop only.
 *
 * <p>The second address either reports the same store id, or has reported none and is where the
 * first replica has one of its own peers. Names are compared once resolved, since the clusters of
 * two DNS domains may list the same ones.
 */
final class StoreIdCheck {
  private static final long LOOKUP_INTERVAL_NS = 1_000_000_000;

  private final HostResolver resolver;
  private final Map<String, Long> reportedStoreIds = new HashMap<>();
  private final Map<String, InetSocketAddress> calledAddresses = new HashMap<>();
  private Map<String, InetSocketAddress> shardPeers = Map.of();
  private long nextLookupNs = Long.MIN_VALUE;

  StoreIdCheck(HostResolver resolver) {
    this.resolver = resolver;
  }

  void setShardPeers(Map<String, InetSocketAddress> addressesById) {
    shardPeers = Map.copyOf(addressesById);
  }

  /** Returns {@link Handshake#shardPeers} as last resolved, and renews them for the next call. */
  List<String> describeShardPeers(long nowNs) {
    if (nowNs >= nextLookupNs) {
      nextLookupNs = nowNs + LOOKUP_INTERVAL_NS;
      for (InetSocketAddress address : shardPeers.values()) {
        if (parseLiteral(address) == null) {
          var _ = resolver.refreshHost(address.getHostString());
        }
      }
    }
    return shardPeers.entrySet().stream().map(this::describePeer).filter(Objects::nonNull).toList();
  }

  void recordCall(String peerId, InetSocketAddress address) {
    calledAddresses.put(peerId, address);
  }

  /** Returns whether a link to {@code peer} may be used. */
  boolean confirmStoreId(Handshake peer) {
    reportedStoreIds.put(peer.instanceId(), peer.storeId());
    return Collections.frequency(reportedStoreIds.values(), peer.storeId()) > 1
        || calledAddresses.entrySet().stream()
            .filter(called -> !reportedStoreIds.containsKey(called.getKey()))
            .map(this::describePeer)
            .filter(Objects::nonNull)
            .anyMatch(peer.shardPeers()::contains);
  }

  /** Returns null while the host is not resolved. */
  private @Nullable String describePeer(Map.Entry<String, InetSocketAddress> peer) {
    InetSocketAddress address = peer.getValue();
    InetAddress literal = parseLiteral(address);
    InetAddress host = literal != null ? literal : resolver.findLastAnswer(address.getHostString());
    return host == null
        ? null
        : "%s %s %s".formatted(peer.getKey(), NetUtil.toAddressString(host), address.getPort());
  }

  private static @Nullable InetAddress parseLiteral(InetSocketAddress address) {
    return NetUtil.createInetAddressFromIpAddressString(address.getHostString());
  }
}
