package dev.pulsecache.runtime.admission;

import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The share of the calls to one endpoint or table that meet a queue. Unless most do, their notices
 * become {@link CongestionSource#MINORITY_QUEUE}. Event loop only. See journal/slow-minority.md.
 *
 * <p>A request with many calls nearly always meets one of a few slow instances, so the entry
 * instance cannot tell them from a slow cluster. The direct caller can, because it counts calls.
 * One instance of several is a minority even if it gets all of them, as the only one in its zone.
 */
public final class CongestionShare {
  /** Above one half, so that one of two instances is a minority. */
  private static final double MIN_REPORTED_SHARE = 0.6;

  // The counts cover about this time, or this many calls if that is longer.
  private static final double WINDOW_NS = 100e6;
  private static final int WINDOW_CALL_COUNT = 32;

  /** For this long after two peers have reported, the notices come from several. */
  private static final long PEER_WINDOW_NS = 2_000_000_000L;

  private double callCount = WINDOW_CALL_COUNT;
  private double reportedCount;
  private long lastCallNs;
  private @Nullable Object lastReportingPeer;
  private long severalPeersEndNs = Long.MIN_VALUE;

  public void recordCall(long nowNs) {
    double elapsedShare = (double) Math.abs(nowNs - lastCallNs) / WINDOW_NS;
    double decay = 1 - Math.min(elapsedShare, 1.0 / WINDOW_CALL_COUNT);
    lastCallNs = nowNs;
    callCount = callCount * decay + 1;
    reportedCount *= decay;
  }

  /** Counts a call at its first notice of a queue, which has come from {@code peer}. */
  public void recordReportedCall(Object peer, long nowNs) {
    reportedCount = Math.min(reportedCount + 1, callCount);
    if (lastReportingPeer != null && !lastReportingPeer.equals(peer)) {
      severalPeersEndNs = nowNs + PEER_WINDOW_NS;
    }
    lastReportingPeer = peer;
  }

  /**
   * Returns the id with which to forward a notice.
   *
   * @param hasOtherInstance whether another instance could have answered the call
   */
  public int classifyNotice(int sourceId, BooleanSupplier hasOtherInstance, long nowNs) {
    boolean isMinority =
        sourceId == CongestionSource.QUEUE
            && (reportedCount <= MIN_REPORTED_SHARE * callCount
                || (nowNs >= severalPeersEndNs && hasOtherInstance.getAsBoolean()));
    return isMinority ? CongestionSource.MINORITY_QUEUE : sourceId;
  }
}
