package dev.pulsecache.runtime.admission;

import dev.pulsecache.config.Address;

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
  private static final long MAX_QUEUEING_NS = Long.getLong("x.transit", 40) * 1_000_000;
  private static final long MIN_OUTLIER_EXCESS_NS = 10_000_000;
  private static final long LINK_WINDOW_NS = 3_000_000_000L;
  private static final long PROCESS_WINDOW_NS = 100_000_000;
  private static final long MAX_MEAN_SAMPLE_NS = 250_000_000;
  private static final int MAX_DELAYED_PERMILLE = Integer.getInteger("x.delayed", 500);
  private static final int MEAN_SMOOTHING_DIVISOR = 16;

  private final WindowedMinimum processMinimum = new WindowedMinimum(PROCESS_WINDOW_NS);
  private long meanNs;
  private int delayedPermille;
  private int lastDelayedHostId;
  private long lastDelayNs;

  public boolean isCongested(long nowNs) {
    return delayedPermille > MAX_DELAYED_PERMILLE && nowNs - lastDelayNs < 2 * PROCESS_WINDOW_NS;
  }

  /** Returns the {@link CongestionSource} of the last delayed call. */
  public int getCongestionSource() {
    return lastDelayedHostId;
  }

  /** Returns the moving average over all links. */
  public long getMeanNs() {
    return meanNs;
  }

  /** Returns whether a transit time is far above those of this process's other calls. */
  public boolean isOutlier(long transitNs) {
    return transitNs > 2 * meanNs + MIN_OUTLIER_EXCESS_NS;
  }

  /** The transit times of one link. */
  public final class LinkTransit {
    private final WindowedMinimum linkMinimum = new WindowedMinimum(LINK_WINDOW_NS);
    private final int hostId;

    public LinkTransit(Address peerAddress) {
      this.hostId = CongestionSource.computeHostId(peerAddress);
    }

    public int getHostId() {
      return hostId;
    }

    public void recordTransit(long transitNs, long nowNs) {
      linkMinimum.addSample(transitNs, nowNs);
      processMinimum.addSample(transitNs, nowNs);
      meanNs += (Math.min(transitNs, MAX_MEAN_SAMPLE_NS) - meanNs) / MEAN_SMOOTHING_DIVISOR;
      boolean isDelayed = isDelayed(transitNs);
      delayedPermille += ((isDelayed ? 1000 : 0) - delayedPermille) / MEAN_SMOOTHING_DIVISOR;
      if (isDelayed) {
        lastDelayedHostId = hostId;
        lastDelayNs = nowNs;
      }
    }

    private boolean isDelayed(long transitNs) {
      long latencyNs = Math.max(linkMinimum.getValue(), processMinimum.getValue());
      return transitNs > latencyNs + latencyNs / 2 + MAX_QUEUEING_NS;
    }
  }

  /** The minimum over the last two windows that had samples. It is 0 during the first. */
  private static final class WindowedMinimum {
    private final long windowNs;
    private long windowEndNs = Long.MIN_VALUE;
    private long currentValue;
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
