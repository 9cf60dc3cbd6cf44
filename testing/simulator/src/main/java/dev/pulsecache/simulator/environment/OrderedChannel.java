package dev.pulsecache.simulator.environment;

import java.util.ArrayDeque;

/** Delivers actions to a process in FIFO order, whatever their individual delays. */
public final class OrderedChannel {
  private final Scheduler scheduler;
  private final SimulatedProcess receiver;
  private final ArrayDeque<Runnable> actions = new ArrayDeque<>(4);
  private long lastArrivalNs;

  public OrderedChannel(Scheduler scheduler, SimulatedProcess receiver) {
    this.scheduler = scheduler;
    this.receiver = receiver;
  }

  public void send(long delayNs, Runnable action) {
    lastArrivalNs = Math.max(lastArrivalNs, scheduler.getNowNs() + delayNs);
    actions.add(action);
    receiver.schedule(lastArrivalNs - scheduler.getNowNs(), () -> actions.remove().run());
  }
}
