package dev.pulsecache.store;

import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.protocol.Clock;
import dev.pulsecache.runtime.ApplicationRegistry;
import dev.pulsecache.store.client.Shard;
import dev.pulsecache.transport.IoLoop;

/** The parts of a replica that outlive its terms. {@code config} is the one it started with. */
record StoreContext(
    IoLoop loop,
    ClusterConfig config,
    Shard shard,
    ApplicationRegistry registry,
    FunctionRunner functions,
    ClassPathMonitor classPath,
    Clock clock,
    StoreMetrics metrics) {}
