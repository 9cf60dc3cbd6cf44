package dev.pulsecache.runtime;

import dev.pulsecache.protocol.Clock;
import dev.pulsecache.transport.SystemClock;
import java.util.concurrent.atomic.AtomicLong;

/** The system's clocks, with offsets that a test changes. */
final class OffsetClock implements Clock {
  final AtomicLong monotonicOffsetNs = new AtomicLong();
  final AtomicLong epochOffsetMs = new AtomicLong();

  @Override
  public long getMonotonicNs() {
    return SystemClock.INSTANCE.getMonotonicNs() + monotonicOffsetNs.get();
  }

  @Override
  public long getEpochMs() {
    return SystemClock.INSTANCE.getEpochMs() + epochOffsetMs.get();
  }
}
