package dev.pulsecache.runtime.admission;

/**
 * Detects queues between processes, which no event loop can observe. The <i>transit time</i> of a
 * call is its round trip without the callee's service time. Event loop only.
 *
 * <p>A call is delayed if its transit time is far above two minima. One is the link's own over some
 * seconds, which is its latency: admission would have emptied a queue in that time. The other is
 * that of all links just now, which is the latency of this process's own host.
 *
 * <p>The process is congested while most of its calls are delayed, so a collector pause or a lost
 * packet on one link is no congestion.
 */
public final class TransitMonitor {
  // A call may queue for a multiple of its link's latency, within these bounds.
  private static final int QUEUEING_LATENCY_MULTIPLIER = 15;
  private static final long MIN_QUEUEING_NS = 4_000_000;
  private static final long MAX_QUEUEING_NS = 40_000_000;

  private static final long MIN_OUTLIER_EXCESS_NS = 10_000_000;
  private static final long LINK_WINDOW_NS = 3_000_000_000L;
  private static final long PROCESS_WINDOW_NS = 100_000_000;
  private static final long MAX_MEAN_SAMPLE_NS = 250_000_000;
  private static final long MAX_LATENCY_SAMPLE_NS = 5_000_000;
  private static final int MAX_DELAYED_PERMILLE = 500;
  private static final int MEAN_SMOOTHING_DIVISOR = 16;

  private final WindowedMinimum processMinimum = new WindowedMinimum(PROCESS_WINDOW_NS);
  private long meanNs;
  private long meanLatencyNs;
  private int delayedPermille;
  private long lastDelayNs;

  public boolean isCongested(long nowNs) {
    return delayedPermille > MAX_DELAYED_PERMILLE && nowNs - lastDelayNs < 2 * PROCESS_WINDOW_NS;
  }

  /** Returns the moving average over all links. */
  public long getMeanNs() {
    return meanNs;
  }

  /** Returns the moving average of the called links' latencies, which excludes queueing. */
  public long getMeanLatencyNs() {
    return meanLatencyNs;
  }

  /** Returns whether a transit time is far above those of this process's other calls. */
  public boolean isOutlier(long transitNs) {
    return transitNs > 2 * meanNs + MIN_OUTLIER_EXCESS_NS;
  }

  /** The transit times of one link. */
  public final class LinkTransit {
    private final WindowedMinimum linkMinimum = new WindowedMinimum(LINK_WINDOW_NS);

    public void recordTransit(long transitNs, long nowNs) {
      linkMinimum.addSample(transitNs, nowNs);
      processMinimum.addSample(transitNs, nowNs);
      meanNs += (Math.min(transitNs, MAX_MEAN_SAMPLE_NS) - meanNs) / MEAN_SMOOTHING_DIVISOR;
      meanLatencyNs +=
          (Math.min(linkMinimum.getValue(), MAX_LATENCY_SAMPLE_NS) - meanLatencyNs)
              / MEAN_SMOOTHING_DIVISOR;
      boolean isDelayed = isDelayed(transitNs);
      delayedPermille += ((isDelayed ? 1000 : 0) - delayedPermille) / MEAN_SMOOTHING_DIVISOR;
      if (isDelayed) {
        lastDelayNs = nowNs;
      }
    }

    private boolean isDelayed(long transitNs) {
      long latencyNs = Math.max(linkMinimum.getValue(), processMinimum.getValue());
      long queueingNs =
          Math.clamp(
              QUEUEING_LATENCY_MULTIPLIER * linkMinimum.getValue(),
              MIN_QUEUEING_NS,
              MAX_QUEUEING_NS);
      return transitNs > latencyNs + latencyNs / 2 + queueingNs;
    }
  }

  /** The minimum over the last two windows that had samples. */
  private static final class WindowedMinimum {
    private final long windowNs;
    private long windowEndNs = Long.MIN_VALUE;
    private long currentValue = Long.MAX_VALUE;
    private long previousValue;

    WindowedMinimum(long windowNs) {
      this.windowNs = windowNs;
    }

    void addSample(long value, long nowNs) {
      if (nowNs >= windowEndNs) {
        windowEndNs = nowNs + windowNs;
        previousValue = currentValue;
        currentValue = value;
      }
      currentValue = Math.min(currentValue, value);
    }

    long getValue() {
      return Math.min(currentValue, previousValue);
    }
  }
}
