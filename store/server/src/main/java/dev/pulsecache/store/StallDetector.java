package dev.pulsecache.store;

import dev.pulsecache.protocol.Clock;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Detects a replica's event loop that has stopped. */
final class StallDetector {
  private static final Logger logger = LoggerFactory.getLogger(StallDetector.class);
  private static final long STALL_TIMEOUT_NS = 5_000_000_000L;

  /** After a pause of the whole process, the loop ticks within this time. */
  private static final long REPORT_DELAY_NS = 1_000_000_000;

  private static final long NOT_DETECTED = Long.MAX_VALUE;

  private final Clock clock;
  private final AtomicBoolean isReported = new AtomicBoolean();
  private final AtomicLong detectedAtNs = new AtomicLong(NOT_DETECTED);
  private volatile long lastTickNs;
  private volatile @Nullable Thread loopThread;

  StallDetector(Clock clock) {
    this.clock = clock;
  }

  /** Event loop only. */
  void recordTick() {
    lastTickNs = clock.getMonotonicNs();
    loopThread = Thread.currentThread();
    detectedAtNs.set(NOT_DETECTED);
    isReported.set(false);
  }

  /** Logs the loop's stack once per stall, when a later call has confirmed it. Thread-safe. */
  boolean isStalled() {
    Thread thread = loopThread;
    long nowNs = clock.getMonotonicNs();
    if (thread == null || nowNs - lastTickNs <= STALL_TIMEOUT_NS) {
      return false;
    }
    if (nowNs - detectedAtNs.accumulateAndGet(nowNs, Math::min) >= REPORT_DELAY_NS
        && !isReported.getAndSet(true)) {
      var stack = new Throwable("the stack of thread " + thread.getName());
      stack.setStackTrace(thread.getStackTrace());
      logger.error("This replica is not ready: its event loop is stalled", stack);
    }
    return true;
  }
}
