package dev.pulsecache.runtime.call;

import dev.pulsecache.protocol.Clock;
import org.jspecify.annotations.Nullable;

/**
 * Gives a new or restarted instance a share of its calls that grows linearly, so that its cache and
 * its compiled code warm up under partial load. Event loop only.
 */
public final class SlowStart {
  private static final long DURATION_NS = 10_000_000_000L;

  /** No process restarts this quickly, so a shorter outage was only that of a link. */
  private static final long MIN_RESTART_NS = 500_000_000;

  private final Clock clock;
  private @Nullable Long lostNs;
  private @Nullable Long startNs;

  /** The shares of the refused calls, of which a whole one admits the next call. */
  private double credit;

  SlowStart(Clock clock) {
    this.clock = clock;
  }

  public void beginWarmUp() {
    startNs = clock.getMonotonicNs();
  }

  void recordLinkLost() {
    if (lostNs == null) {
      lostNs = clock.getMonotonicNs();
    }
  }

  void recordLinkRestored() {
    if (lostNs != null && clock.getMonotonicNs() - lostNs >= MIN_RESTART_NS) {
      beginWarmUp();
    }
    lostNs = null;
  }

  public boolean isWarm() {
    if (startNs != null && clock.getMonotonicNs() - startNs >= DURATION_NS) {
      startNs = null;
    }
    return startNs == null;
  }

  /** Returns whether the instance should take a call that it owns. */
  public boolean admitCall() {
    if (startNs == null || isWarm()) {
      return true;
    }
    credit += (double) (clock.getMonotonicNs() - startNs) / DURATION_NS;
    boolean isAdmitted = credit >= 1;
    credit %= 1;
    return isAdmitted;
  }
}
