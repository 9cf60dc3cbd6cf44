package dev.pulsecache.runtime.admission;

import dev.pulsecache.config.Address;

/** The ids by which a congestion notice says what delayed a request. */
public final class CongestionSource {
  /** A queue that its own process has measured. */
  public static final int QUEUE = 0;

  private static final int STALL_BIT = Integer.MIN_VALUE;

  /** A stall: the request waits for a lease. */
  public static final int LEASE = STALL_BIT;

  private CongestionSource() {}

  /**
   * Returns the id for a slow link to a host, which may be a queue or only latency. On loopback,
   * each process counts as a host.
   */
  public static int computeHostId(Address linkAddress) {
    return (linkAddress.isLoopback() ? linkAddress.toString() : linkAddress.host()).hashCode()
        & ~STALL_BIT;
  }

  /** Returns the id for a link to that host on which nothing arrives. */
  public static int markAsStall(int hostId) {
    return hostId | STALL_BIT;
  }

  /** A stall stops admission while it lasts, but says nothing about capacity. */
  public static boolean isStall(int sourceId) {
    return (sourceId & STALL_BIT) != 0;
  }

  static int getHostId(int sourceId) {
    return sourceId & ~STALL_BIT;
  }
}
