package dev.pulsecache.protocol;

/** A clock that a test advances. Like {@link System#nanoTime}, it may be negative. */
public final class ManualClock implements Clock {
  public long nowNs;

  public ManualClock(long nowNs) {
    this.nowNs = nowNs;
  }

  public ManualClock() {
    this(-7_000_000_000L);
  }

  @Override
  public long getMonotonicNs() {
    return nowNs;
  }

  @Override
  public long getEpochMs() {
    return 1_800_000_000_000L + nowNs / 1_000_000;
  }
}
