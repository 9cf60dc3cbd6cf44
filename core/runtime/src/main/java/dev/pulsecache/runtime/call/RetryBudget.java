package dev.pulsecache.runtime.call;

import dev.pulsecache.protocol.Clock;

/**
 * A token bucket for everything that a process sends because something failed or stalled. It keeps
 * that traffic at a fraction of the normal traffic, however many peers are affected. Event loop
 * only.
 */
public final class RetryBudget {
  private static final double TOKENS_PER_CALL = 0.05;
  private static final double TOKENS_PER_NS = 100 / 1e9;

  /** Only probes may take these, so that retries cannot prevent a recovery. */
  private static final int RESERVED_TOKEN_COUNT = 300;

  private static final int MAX_TOKEN_COUNT = RESERVED_TOKEN_COUNT + 500;

  private final Clock clock;
  private double tokenCount = MAX_TOKEN_COUNT;
  private long lastRefillNs;

  RetryBudget(Clock clock) {
    this.clock = clock;
    this.lastRefillNs = clock.getMonotonicNs();
  }

  /** Returns whether a call may be repeated, hedged or diverted. */
  public boolean tryAcquireRetry() {
    return tryAcquireToken(RESERVED_TOKEN_COUNT);
  }

  /** Returns whether a peer may be probed or reconnected on behalf of all of its calls. */
  public boolean tryAcquireProbe() {
    return tryAcquireToken(0);
  }

  /** Counts a call, before its first attempt. */
  public void recordCall() {
    tokenCount += TOKENS_PER_CALL;
  }

  private boolean tryAcquireToken(int minRemainingCount) {
    long nowNs = clock.getMonotonicNs();
    tokenCount = Math.min(MAX_TOKEN_COUNT, tokenCount + (nowNs - lastRefillNs) * TOKENS_PER_NS);
    lastRefillNs = nowNs;
    if (tokenCount < minRemainingCount + 1) {
      return false;
    }
    tokenCount--;
    return true;
  }
}
