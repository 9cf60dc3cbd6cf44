package dev.pulsecache.store;

import dev.pulsecache.protocol.Clock;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Detects a replica's event loop that has stopped. */
final class StallDetector {
  private static final Logger logger = LoggerFactory.getLogger(StallDetector.class);
  private static final long STALL_TIMEOUT_NS = 5_000_000_000L;

  private final Clock clock;
  private final AtomicBoolean isReported = new AtomicBoolean();
  private volatile long lastTickNs;
  private volatile @Nullable Thread loopThread;

  StallDetector(Clock clock) {
    this.clock = clock;
  }

  /** Event loop only. */
  void recordTick() {
    lastTickNs = clock.getMonotonicNs();
    loopThread = Thread.currentThread();
    isReported.set(false);
  }

  /** Logs the loop's stack once per stall. Thread-safe. */
  boolean isStalled() {
    Thread thread = loopThread;
    if (thread == null || clock.getMonotonicNs() - lastTickNs <= STALL_TIMEOUT_NS) {
      return false;
    }
    if (!isReported.getAndSet(true)) {
      var stack = new Throwable("the stack of thread " + thread.getName());
      stack.setStackTrace(thread.getStackTrace());
      logger.error("This replica is not ready: its event loop is stalled", stack);
    }
    return true;
  }
}
