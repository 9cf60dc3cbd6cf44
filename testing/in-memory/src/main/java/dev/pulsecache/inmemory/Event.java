package dev.pulsecache.inmemory;

import java.util.Queue;

/** A timer or a packet. Its order does not depend on which thread created it first. */
abstract class Event implements Comparable<Event> {
  /** Must not change while the event is in a priority queue. */
  long timeNs;

  private final long sequence;

  Event(long timeNs, SimulatedProcess source) {
    this.timeNs = timeNs;
    this.sequence = source.allocateSequence();
  }

  /** Returns the time of the head of {@code events}, or {@link Long#MAX_VALUE}. */
  static long getFirstTimeNs(Queue<? extends Event> events) {
    Event first = events.peek();
    return first == null ? Long.MAX_VALUE : first.timeNs;
  }

  @Override
  public final int compareTo(Event other) {
    return timeNs != other.timeNs
        ? Long.compare(timeNs, other.timeNs)
        : Long.compare(sequence, other.sequence);
  }
}
