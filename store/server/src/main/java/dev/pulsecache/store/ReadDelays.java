package dev.pulsecache.store;

import dev.pulsecache.protocol.Clock;
import dev.pulsecache.transport.IoLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Delays the reads of external keys while another database commits a change of them. Event loop
 * only.
 *
 * <p>A read that is answered during the commit runs its query, but cannot be saved. After the
 * commit, one query serves all readers. The delay affects only cost, since a delayed read is
 * evaluated like any other.
 */
final class ReadDelays {
  /** Covers a commit with a synchronous standby. A reader holds a database connection meanwhile. */
  static final long MAX_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(10);

  private final Clock clock;
  private final IoLoop loop;
  private final Map<RowKey, Delay> delaysByKey = new HashMap<>();

  ReadDelays(Clock clock, IoLoop loop) {
    this.clock = clock;
    this.loop = loop;
  }

  /** The delay that one commit causes. */
  final class Delay {
    private final List<RowKey> keys;
    private final long deadlineNs = clock.getMonotonicNs() + MAX_DELAY_NS;
    private final List<Runnable> reads = new ArrayList<>(0);

    private Delay(List<RowKey> keys) {
      this.keys = keys;
    }

    /** Runs the delayed reads. Idempotent. */
    void endDelay() {
      keys.forEach(key -> delaysByKey.remove(key, this));
      List<Runnable> delayedReads = List.copyOf(reads);
      reads.clear();
      delayedReads.forEach(Runnable::run);
    }
  }

  /** Delays reads of {@code keys} until {@link Delay#endDelay}, or for {@link #MAX_DELAY_NS}. */
  Delay beginDelay(List<byte[]> keys) {
    var delay = new Delay(keys.stream().map(RowKey::new).toList());
    delay.keys.forEach(key -> delaysByKey.put(key, delay));
    return delay;
  }

  /** Returns false if the caller must run {@code read} itself. */
  boolean tryDelayRead(byte[] key, Runnable read) {
    Delay delay = delaysByKey.isEmpty() ? null : delaysByKey.get(new RowKey(key));
    long remainingNs = delay == null ? 0 : delay.deadlineNs - clock.getMonotonicNs();
    if (delay == null || remainingNs <= 0) {
      return false;
    }
    if (delay.reads.isEmpty()) {
      loop.schedule(delay::endDelay, remainingNs);
    }
    delay.reads.add(read);
    return true;
  }
}
