package dev.pulsecache.runtime.call;

import dev.pulsecache.config.Address;

/** Identifies where congestion arose, so that an entry service can tell one slow host from many. */
public final class CongestionSource {
  private CongestionSource() {}

  /** Returns the id of a process's host. On loopback, each process counts as a host. */
  public static int computeId(Address linkAddress) {
    return linkAddress.isLoopback()
        ? linkAddress.toString().hashCode()
        : linkAddress.host().hashCode();
  }
}
