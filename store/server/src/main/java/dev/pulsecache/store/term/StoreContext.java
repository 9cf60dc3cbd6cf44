package dev.pulsecache.store.term;

import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.protocol.Clock;
import dev.pulsecache.protocol.ClusterVersion;
import dev.pulsecache.runtime.ApplicationRegistry;
import dev.pulsecache.store.client.Shard;
import dev.pulsecache.transport.IoLoop;
import dev.pulsecache.transport.Transport;

/** The parts of a replica that outlive its terms. {@code config} is the one it started with. */
public record StoreContext(
    IoLoop loop,
    Transport transport,
    ClusterConfig config,
    Shard shard,
    ApplicationRegistry registry,
    FunctionRunner functions,
    ClassPathMonitor classPath,
    Clock clock,
    StoreMetrics metrics) {
  /** Returns the version whose formats this replica may write. Thread-safe. */
  public ClusterVersion getClusterVersion() {
    return transport.getClusterVersion();
  }
}
