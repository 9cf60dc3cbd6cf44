package dev.pulsecache.transport;

/** Lets a tool take part in the scheduling of an {@link EpollLoop}. Called on that loop. */
public interface LoopObserver {
  LoopObserver NONE = new LoopObserver() {};

  /** Precedes a poll of the sockets if no task is waiting. It may delay that poll. */
  default void awaitNextPoll() {}

  /** Follows each poll. */
  default void recordEvents(int eventCount) {}

  /** Runs when the loop has moved to another thread, and when it stops. */
  default void handleThreadChange() {}
}
