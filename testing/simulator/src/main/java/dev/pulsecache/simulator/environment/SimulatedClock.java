package dev.pulsecache.simulator.environment;

import static dev.pulsecache.simulator.environment.Scheduler.MILLISECOND_NS;

import dev.pulsecache.protocol.Clock;

/** A clock with its own origin and rate, and a wall clock that can be stepped. */
public final class SimulatedClock implements Clock {
  private static final long START_EPOCH_NS = 1_800_000_000_000L * MILLISECOND_NS;

  private final Scheduler scheduler;
  private final long originNs;
  private final double rate;
  private long epochOriginNs;

  /** Creates a clock that advances by {@code rate} nanoseconds per nanosecond of true time. */
  public SimulatedClock(Scheduler scheduler, long originNs, double rate) {
    this.scheduler = scheduler;
    this.originNs = originNs;
    this.rate = rate;
    setWallClockErrorNs(0);
  }

  @Override
  public long getMonotonicNs() {
    return originNs + getElapsedNs();
  }

  @Override
  public long getEpochMs() {
    return (epochOriginNs + getElapsedNs()) / MILLISECOND_NS;
  }

  /** Steps the wall clock to true time plus {@code errorNs}. */
  public void setWallClockErrorNs(long errorNs) {
    epochOriginNs = START_EPOCH_NS + scheduler.getNowNs() + errorNs - getElapsedNs();
  }

  /** Returns the true time at which the wall clock reaches {@code epochMs} if it is not stepped. */
  public long getTrueTimeNs(long epochMs) {
    return (long) Math.ceil((double) (epochMs * MILLISECOND_NS - epochOriginNs) / rate);
  }

  private long getElapsedNs() {
    return (long) ((double) scheduler.getNowNs() * rate);
  }
}
