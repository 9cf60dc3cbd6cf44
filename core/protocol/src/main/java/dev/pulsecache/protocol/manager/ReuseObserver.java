package dev.pulsecache.protocol.manager;

/** Learns whether saved responses were reused. Each one is reported once, barring a race. */
public interface ReuseObserver {
  /** Called at a response's first hit, on any thread. */
  void recordFirstHit();

  /** Called when a response that had no hit is removed. It must not call the manager. */
  void recordUnusedRemoval();
}
