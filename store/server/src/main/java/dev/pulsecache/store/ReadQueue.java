package dev.pulsecache.store;

import dev.pulsecache.protocol.Clock;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The reads that a leader has received and not evaluated, in arrival order. Event loop only.
 *
 * <p>Reads get one time slice per loop iteration, normally the one in which they arrive. A backlog
 * therefore waits here, where its age is known, and not in the sockets ahead of heartbeats, leases
 * and writes. See journal/store-tail-latency.md.
 */
final class ReadQueue {
  static final long TIME_SLICE_NS = 5_000_000;
  static final long MAX_DELAY_NS = 500_000_000;

  /** It is either evaluated or shed, unless the term ends first. */
  interface Read {
    void evaluateRead();

    void shedRead();

    default boolean isSheddable() {
      return true;
    }
  }

  private record QueuedRead(Read read, long arrivalNs) {}

  private final Clock clock;
  private final Queue<QueuedRead> reads = new ArrayDeque<>();

  ReadQueue(Clock clock) {
    this.clock = clock;
  }

  void addRead(Read read) {
    reads.add(new QueuedRead(read, clock.getMonotonicNs()));
  }

  /**
   * Sheds overdue reads and evaluates others for one time slice. Returns whether reads remain.
   *
   * @param isCongested if false, nothing is shed, because the delay comes from a pause
   */
  boolean runTimeSlice(boolean isCongested) {
    if (reads.isEmpty()) {
      return false;
    }
    long startNs = clock.getMonotonicNs();
    for (long nowNs = startNs; !reads.isEmpty(); nowNs = clock.getMonotonicNs()) {
      if (isCongested && getDelayNs(nowNs) > MAX_DELAY_NS && reads.element().read.isSheddable()) {
        reads.remove().read.shedRead();
      } else if (nowNs - startNs < TIME_SLICE_NS) {
        reads.remove().read.evaluateRead();
      } else {
        return true;
      }
    }
    return false;
  }

  /** Returns the age of the oldest read, or 0 if there is none. */
  long getDelayNs(long nowNs) {
    return reads.isEmpty() ? 0 : nowNs - reads.element().arrivalNs;
  }
}
