package dev.pulsecache.bench.load;

import java.util.List;

/**
 * The requests of one arrival that is a checkout. It is lost if one fails, or if their latencies
 * add up to more than 2 s. Confined to the loop that sends them.
 */
public final class Checkout {
  private static final long MAX_LATENCY_NS = 2 * RunClock.SECOND_NS;

  private final List<RequestStatistics> windows;
  private long latencyNs;
  private boolean isLost;

  /** Counts an offered checkout in each of {@code windows}. */
  Checkout(List<RequestStatistics> windows) {
    this.windows = windows;
    windows.forEach(window -> window.addCheckouts(1, 0));
  }

  void addLatency(long requestLatencyNs) {
    latencyNs += requestLatencyNs;
    if (latencyNs > MAX_LATENCY_NS) {
      recordLoss();
    }
  }

  void recordLoss() {
    if (!isLost) {
      isLost = true;
      windows.forEach(window -> window.addCheckouts(0, 1));
    }
  }
}
