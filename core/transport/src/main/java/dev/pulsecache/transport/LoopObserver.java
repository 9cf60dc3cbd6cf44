package dev.pulsecache.transport;

/** Lets a tool take part in the scheduling of an {@link EpollLoop}. Called on that loop. */
public interface LoopObserver {
  LoopObserver NONE = new LoopObserver() {};

  /** Returns a lower bound for the interval of the loop's {@link PollThrottle}. */
  default long getMinPollIntervalNs() {
    return 0;
  }

  /** Runs when the loop has moved to another thread, and when it stops. */
  default void handleThreadChange() {}
}
