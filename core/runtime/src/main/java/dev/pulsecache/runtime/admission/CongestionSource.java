package dev.pulsecache.runtime.admission;

import dev.pulsecache.config.Address;

/** The ids by which a congestion notice says what delayed a request. */
public final class CongestionSource {
  /** A queue that its own process has measured. */
  public static final int QUEUE = 0;

  /** The request waits for a lease. That is no load yet, but becomes load if the lease is lost. */
  public static final int LEASE = 1;

  private CongestionSource() {}

  /**
   * Returns the id for a slow or stalled link to a host, which may be a queue or only latency. On
   * loopback, each process counts as a host.
   */
  public static int computeHostId(Address linkAddress) {
    return (linkAddress.isLoopback() ? linkAddress.toString() : linkAddress.host()).hashCode();
  }
}
