package dev.pulsecache.runtime.admission;

/**
 * The ids by which a congestion notice says what delayed a request. Commit 2d9a8184 also sends a
 * host's hash in the low 31 bits, which is ignored.
 */
public final class CongestionSource {
  /** A queue in a process, or in the network between processes. */
  public static final int QUEUE = 0;

  /** The request waits for a lease, or on a link on which nothing arrives. */
  public static final int STALL = Integer.MIN_VALUE;

  private CongestionSource() {}

  public static boolean isStall(int sourceId) {
    return (sourceId & STALL) != 0;
  }
}
