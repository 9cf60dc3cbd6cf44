package dev.pulsecache.runtime;

import java.util.concurrent.atomic.LongAdder;

/**
 * Counts the requests that a process serves without an endpoint, such as plain gRPC calls, so that
 * a drain waits for them. Thread-safe.
 */
public final class PlainRequests {
  private final LongAdder startedCount = new LongAdder();
  private final LongAdder finishedCount = new LongAdder();

  /** The caller must call {@link #finishRequest} exactly once afterwards. */
  public void startRequest() {
    startedCount.increment();
  }

  public void finishRequest() {
    finishedCount.increment();
  }

  public long getStartedCount() {
    return startedCount.sum();
  }

  boolean areFinished() {
    return finishedCount.sum() == startedCount.sum();
  }
}
