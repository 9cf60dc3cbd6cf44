package dev.pulsecache.runtime.admission;

/**
 * The ids by which a congestion notice says what delayed a request. Cluster version 2 takes every
 * id without the top bit for {@link #QUEUE}.
 */
public final class CongestionSource {
  /** A queue in a process, or in the network between processes. */
  public static final int QUEUE = 0;

  /** A queue that only a minority of some caller's calls meet. See {@link CongestionShare}. */
  public static final int MINORITY_QUEUE = 1 << 29;

  /** A queue so long that its process does not keep up. */
  public static final int OVERLOAD = 1 << 30;

  /** The request waits for a lease, or on a link on which nothing arrives. */
  public static final int STALL = Integer.MIN_VALUE;

  private CongestionSource() {}

  /** Returns a mask with one bit, which differs for each of the ids above. */
  public static int getKindBit(int sourceId) {
    return 1 << (sourceId >>> 29);
  }

  static boolean isWideQueue(int sourceId) {
    return getKindBit(sourceId) == getKindBit(QUEUE);
  }

  public static boolean isStall(int sourceId) {
    return (sourceId & STALL) != 0;
  }
}
