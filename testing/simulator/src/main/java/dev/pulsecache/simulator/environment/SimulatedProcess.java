package dev.pulsecache.simulator.environment;

/** One run of an operating system process. A restart creates a new object. */
public final class SimulatedProcess {
  private static final long MAX_RESUME_JITTER_NS = 100_000;

  private final String name;
  private final Scheduler scheduler;
  private final SeededRandom random;
  private final SimulatedClock clock;
  private long pausedUntilNs;
  private boolean isAlive = true;

  public SimulatedProcess(
      String name, Scheduler scheduler, SeededRandom random, SimulatedClock clock) {
    this.name = name;
    this.scheduler = scheduler;
    this.random = random;
    this.clock = clock;
  }

  public SimulatedClock getClock() {
    return clock;
  }

  public boolean isAlive() {
    return isAlive;
  }

  /**
   * Runs {@code action} after {@code delayNs}, unless the process has been killed. Actions that
   * become due during a pause run after it, in random order.
   */
  public void schedule(long delayNs, Runnable action) {
    scheduler.schedule(delayNs, () -> execute(action));
  }

  private void execute(Runnable action) {
    long remainingPauseNs = pausedUntilNs - scheduler.getNowNs();
    if (remainingPauseNs > 0) {
      schedule(remainingPauseNs + random.nextLong(MAX_RESUME_JITTER_NS), action);
    } else if (isAlive) {
      action.run();
    }
  }

  public void pause(long durationNs) {
    scheduler.writeTrace(() -> name + " pauses for " + durationNs + " ns");
    pausedUntilNs = Math.max(pausedUntilNs, scheduler.getNowNs() + durationNs);
  }

  /** Stops the process without informing its peers; see {@link Network#resetConnections}. */
  public void kill() {
    scheduler.writeTrace(() -> name + " is killed");
    isAlive = false;
  }

  @Override
  public String toString() {
    return name;
  }
}
