package dev.pulsecache.bench.load;

import java.util.Locale;

/** How the load generator chooses a gateway. */
public enum Balancing {
  /** Any healthy gateway. */
  RANDOM,
  /** Of two random gateways, the one with fewer outstanding requests. */
  LEAST_REQUESTS,
  /** By consistent hash of the request's first argument, as in examples/load-balancer. */
  AFFINITY;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
