package dev.pulsecache.transport;

/**
 * Keeps an event loop's polls apart, as interrupt moderation does for a network card, so that one
 * wake-up serves several sockets, and their answers leave together. Event loop only. See
 * journal/paced-polls.md.
 *
 * <p>The interval is the time that the loop's calls spend in the network, per event. So a loop that
 * mostly answers from its cache is not delayed, and a loop on a congested network batches more. It
 * sleeps only when another event is expected meanwhile.
 */
final class PollThrottle {
  private static final long MAX_INTERVAL_NS = 3_000_000;
  private static final long WINDOW_NS = 20_000_000;

  /** One slow peer must not set the interval. */
  private static final long MAX_TRANSIT_NS = 4 * MAX_INTERVAL_NS;

  /** The kernel's timer slack would double a shorter sleep. */
  private static final long MIN_DELAY_NS = 60_000;

  private long windowStartNs;
  private long eventCount;
  private long transitCount;
  private long totalTransitNs;

  private long meanEventGapNs = WINDOW_NS;
  private long intervalNs;
  private long lastPollNs;

  void recordEvents(int count) {
    eventCount += count;
  }

  void recordTransit(long transitNs) {
    transitCount++;
    totalTransitNs += Math.min(transitNs, MAX_TRANSIT_NS);
  }

  /** Returns the time until the next poll, for an interval of at least {@code minIntervalNs}. */
  long reservePoll(long minIntervalNs, long nowNs) {
    if (nowNs - windowStartNs >= WINDOW_NS) {
      finishWindow(nowNs);
    }
    long remainingNs = lastPollNs + Math.max(intervalNs, minIntervalNs) - nowNs;
    long delayNs = remainingNs > Math.max(MIN_DELAY_NS, meanEventGapNs) ? remainingNs : 0;
    lastPollNs = nowNs + delayNs;
    return delayNs;
  }

  private void finishWindow(long nowNs) {
    meanEventGapNs = (nowNs - windowStartNs) / Math.max(1, eventCount);
    // A transit time includes the delays of both ends. Half of it keeps them from growing.
    long divisor = Math.max(1, Math.max(eventCount, 2 * transitCount));
    intervalNs = Math.min(MAX_INTERVAL_NS, totalTransitNs / divisor);
    windowStartNs = nowNs;
    eventCount = 0;
    transitCount = 0;
    totalTransitNs = 0;
  }
}
