package dev.pulsecache.bench.load;

import dev.pulsecache.config.Zones;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** How the load generator chooses a gateway. */
public enum Balancing {
  /** Any healthy gateway. */
  RANDOM,
  /** Of two random gateways, the one with fewer outstanding requests. */
  LEAST_REQUESTS,
  /** By consistent hash of the request's first argument, as in examples/load-balancer. */
  AFFINITY,
  /** The zone by the request's tenant, and its gateway by tenant and user. */
  HOME_ZONE;

  /** Returns {@code option}, or without one the default for a cluster with {@code zones}. */
  public static Balancing resolveOption(@Nullable Balancing option, Zones zones) {
    return option != null ? option : zones.isEmpty() ? RANDOM : HOME_ZONE;
  }

  /** Returns whether all load balancers must send a key to the same gateway. */
  public boolean hasAffinity() {
    return this == AFFINITY || this == HOME_ZONE;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
