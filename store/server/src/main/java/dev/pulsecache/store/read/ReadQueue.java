package dev.pulsecache.store.read;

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
public final class ReadQueue {
  public static final long TIME_SLICE_NS = 5_000_000;
  static final long MAX_DELAY_NS = 500_000_000;

  /** The same for a read that is not {@linkplain Read#isSheddable sheddable} earlier. */
  private static final long MAX_EXEMPT_DELAY_NS = 2 * MAX_DELAY_NS;

  /**
   * While reads wait, they get this share of the time of the loop's other work, such as reclaims.
   */
  private static final double MIN_TIME_SHARE = 0.5;

  private static final long MAX_TIME_SLICE_NS = 10 * TIME_SLICE_NS;

  /** It is either evaluated or shed, unless the term ends first. */
  interface Read {
    void evaluateRead();

    void shedRead();

    default boolean isSheddable() {
      return true;
    }

    /** Returns whether a congested leader sheds the read after {@code delayNs} in a queue. */
    default boolean isOverdue(long delayNs) {
      return delayNs > (isSheddable() ? MAX_DELAY_NS : MAX_EXEMPT_DELAY_NS);
    }
  }

  private record QueuedRead(Read read, long arrivalNs) {}

  private final Clock clock;
  private final Queue<QueuedRead> reads = new ArrayDeque<>();

  private long lastSliceEndNs = Long.MIN_VALUE;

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
    long otherWorkNs = startNs - Math.max(lastSliceEndNs, reads.element().arrivalNs);
    long sliceNs =
        Math.clamp((long) (MIN_TIME_SHARE * otherWorkNs), TIME_SLICE_NS, MAX_TIME_SLICE_NS);
    for (long nowNs = startNs; !reads.isEmpty(); nowNs = clock.getMonotonicNs()) {
      if (isCongested && reads.element().read.isOverdue(getDelayNs(nowNs))) {
        reads.remove().read.shedRead();
      } else if (nowNs - startNs < sliceNs) {
        reads.remove().read.evaluateRead();
      } else {
        lastSliceEndNs = nowNs;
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
