package dev.pulsecache.bench.load;

import dev.pulsecache.config.Address;
import org.jspecify.annotations.Nullable;

/** A gateway as a load balancer sees it. */
public record GatewayStatus(Address address, @Nullable String zone, boolean isReady) {}
