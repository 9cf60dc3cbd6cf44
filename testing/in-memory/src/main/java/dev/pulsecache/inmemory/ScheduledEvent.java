package dev.pulsecache.inmemory;

import java.util.Queue;

/** A timer or a packet. Its order does not depend on which thread created it first. */
abstract class ScheduledEvent implements Comparable<ScheduledEvent> {
  /** Must not change while the event is in a priority queue. */
  long timeNs;

  private final long sequence;

  ScheduledEvent(long timeNs, InMemoryProcess source) {
    this.timeNs = timeNs;
    this.sequence = source.allocateSequence();
  }

  /** Returns the time of the head of {@code events}, or {@link Long#MAX_VALUE}. */
  static long getFirstTimeNs(Queue<? extends ScheduledEvent> events) {
    ScheduledEvent first = events.peek();
    return first == null ? Long.MAX_VALUE : first.timeNs;
  }

  @Override
  public final int compareTo(ScheduledEvent other) {
    return timeNs != other.timeNs
        ? Long.compare(timeNs, other.timeNs)
        : Long.compare(sequence, other.sequence);
  }
}
