package dev.pulsecache.runtime.admission;

import dev.pulsecache.protocol.Clock;
import java.util.function.IntConsumer;

/**
 * The share of the calls to one endpoint or table that meet a queue. Unless most do, their notices
 * become {@link CongestionSource#MINORITY_QUEUE}. Event loop only. See journal/slow-minority.md.
 *
 * <p>A request with many calls nearly always meets one of a few slow instances, so the entry
 * instance cannot tell them from a slow cluster. The direct caller can, because it counts calls.
 */
public final class CongestionShare {
  /** Above one half, so that one of two instances is a minority. */
  private static final double MIN_REPORTED_SHARE = 0.6;

  // The counts cover about this time, or this many calls if that is longer.
  private static final double WINDOW_NS = 100e6;
  private static final int WINDOW_CALL_COUNT = 32;

  private double callCount = WINDOW_CALL_COUNT;
  private double reportedCount;
  private long lastCallNs;

  /** Counts a call, and returns the listener for its notices, which precedes {@code listener}. */
  public IntConsumer startCall(IntConsumer listener, Clock clock) {
    long nowNs = clock.getMonotonicNs();
    double elapsedShare = (double) Math.abs(nowNs - lastCallNs) / WINDOW_NS;
    double decay = 1 - Math.min(elapsedShare, 1.0 / WINDOW_CALL_COUNT);
    lastCallNs = nowNs;
    callCount = callCount * decay + 1;
    reportedCount *= decay;
    return new CallListener(listener);
  }

  private final class CallListener implements IntConsumer {
    private final IntConsumer listener;
    private boolean isReported;

    CallListener(IntConsumer listener) {
      this.listener = listener;
    }

    @Override
    public void accept(int sourceId) {
      if (!isReported && !CongestionSource.isStall(sourceId)) {
        isReported = true;
        reportedCount = Math.min(reportedCount + 1, callCount);
      }
      boolean isMinority =
          sourceId == CongestionSource.QUEUE && reportedCount <= MIN_REPORTED_SHARE * callCount;
      listener.accept(isMinority ? CongestionSource.MINORITY_QUEUE : sourceId);
    }
  }
}
