package dev.pulsecache.runtime.admission;

/**
 * The ids by which a congestion notice says what delayed a request. An unknown id means {@link
 * #STALL} if its top bit is set, and otherwise {@link #QUEUE}.
 */
public final class CongestionSource {
  /** A queue in a process, or in the network between processes. */
  public static final int QUEUE = 0;

  /** A queue so long that its process or link does not keep up. No caller filters it. */
  public static final int OVERLOAD = 1 << 30;

  /** The request waits for a lease, or on a link on which nothing arrives. */
  public static final int STALL = Integer.MIN_VALUE;

  private CongestionSource() {}

  /** Returns {@link #QUEUE}, {@link #OVERLOAD} or {@link #STALL} as a mask with one bit. */
  public static int getKindBit(int sourceId) {
    return isStall(sourceId) ? 4 : sourceId == OVERLOAD ? 2 : 1;
  }

  public static boolean isStall(int sourceId) {
    return (sourceId & STALL) != 0;
  }
}
