package dev.pulsecache.transport;

import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.config.ReplicaConfig;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The link addresses of some replicas, as this process resolves them. Other processes compare
 * resolved addresses, because the clusters of two DNS domains may list the same names. Thread-safe.
 */
final class ReplicaAddresses {
  private static final long LOOKUP_INTERVAL_NS = 1_000_000_000;

  private final Map<String, InetSocketAddress> addressesById;
  private volatile long lastLookupNs = System.nanoTime() - LOOKUP_INTERVAL_NS;
  private volatile CompletableFuture<?> lookups = CompletableFuture.completedFuture(null);

  ReplicaAddresses(Map<String, InetSocketAddress> addressesById) {
    this.addressesById = Map.copyOf(addressesById);
  }

  /** Returns the replicas of shard 0, which no reshard removes. It is empty without a store. */
  static ReplicaAddresses ofFirstShard(ClusterConfig config) {
    return new ReplicaAddresses(
        config.store().shards().stream()
            .limit(1)
            .flatMap(shard -> shard.replicas().stream())
            .collect(
                Collectors.toMap(
                    ReplicaConfig::id,
                    replica ->
                        InetSocketAddress.createUnresolved(
                            replica.linkAddress().host(), replica.linkAddress().port()))));
  }

  Map<String, InetSocketAddress> getAddressesById() {
    return addressesById;
  }

  /** Looks the names up again, at most once a second. The future never fails. */
  CompletableFuture<?> refreshNames() {
    long nowNs = System.nanoTime();
    if (nowNs - lastLookupNs >= LOOKUP_INTERVAL_NS) {
      lastLookupNs = nowNs;
      lookups =
          CompletableFuture.allOf(
                  addressesById.values().stream()
                      .filter(address -> parseLiteral(address) == null)
                      .map(address -> ChannelFactory.RESOLVER.refreshHost(address.getHostString()))
                      .toArray(CompletableFuture<?>[]::new))
              .exceptionally(_ -> null);
    }
    return lookups;
  }

  /** Returns "ID HOST PORT" for each replica whose name is resolved, and refreshes the names. */
  List<String> formatAddresses(Function<InetAddress, String> hostFormat) {
    var _ = refreshNames();
    return addressesById.entrySet().stream()
        .map(replica -> formatAddress(replica, hostFormat))
        .filter(Objects::nonNull)
        .toList();
  }

  /** Returns null while the host is not resolved. */
  static @Nullable String formatAddress(
      Map.Entry<String, InetSocketAddress> replica, Function<InetAddress, String> hostFormat) {
    InetSocketAddress address = replica.getValue();
    InetAddress literal = parseLiteral(address);
    InetAddress host =
        literal != null ? literal : ChannelFactory.RESOLVER.findLastAnswer(address.getHostString());
    return host == null
        ? null
        : replica.getKey() + " " + hostFormat.apply(host) + " " + address.getPort();
  }

  private static @Nullable InetAddress parseLiteral(InetSocketAddress address) {
    return NetUtil.createInetAddressFromIpAddressString(address.getHostString());
  }
}
