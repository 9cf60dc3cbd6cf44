package dev.pulsecache.protocol.manager;

/** Tells when something that is polled now and then has been unused for the idle timeout (R19). */
final class IdleTimer {
  private final Manager manager;
  private long lastUseNs;

  IdleTimer(Manager manager) {
    this.manager = manager;
    this.lastUseNs = manager.clock.getMonotonicNs();
  }

  /** Returns whether the timeout has passed, and if so restarts it. */
  boolean pollTimeout(boolean wasUsed, long nowNs) {
    boolean hasPassed = !wasUsed && nowNs - lastUseNs >= manager.idleTimeoutNs;
    if (wasUsed || hasPassed) {
      lastUseNs = nowNs;
    }
    return hasPassed;
  }
}
