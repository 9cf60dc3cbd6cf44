package dev.pulsecache.protocol;

final class ManualClock implements Clock {
  long nowNs = -7_000_000_000L;

  @Override
  public long getMonotonicNs() {
    return nowNs;
  }

  @Override
  public long getEpochMs() {
    return 1_800_000_000_000L + nowNs / 1_000_000;
  }
}
