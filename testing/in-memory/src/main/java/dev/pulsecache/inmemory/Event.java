package dev.pulsecache.inmemory;

import dev.pulsecache.transport.IoLoop;
import org.jspecify.annotations.Nullable;

/** A timer or a message. Its order does not depend on which thread created it first. */
final class Event implements Comparable<Event>, IoLoop.Timer {
  final long timeNs;
  final SimulatedProcess source;
  final long sequence;

  /** Null once it is cancelled. */
  volatile @Nullable Runnable task;

  Event(long timeNs, SimulatedProcess source, Runnable task) {
    this.timeNs = timeNs;
    this.source = source;
    this.sequence = source.allocateSequence();
    this.task = task;
  }

  @Override
  public void cancel() {
    task = null;
  }

  @Override
  public int compareTo(Event other) {
    return timeNs != other.timeNs
        ? Long.compare(timeNs, other.timeNs)
        : Long.compare(sequence, other.sequence);
  }
}
