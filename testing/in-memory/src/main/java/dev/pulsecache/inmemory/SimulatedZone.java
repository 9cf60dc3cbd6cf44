package dev.pulsecache.inmemory;

import org.jspecify.annotations.Nullable;

/** An availability zone: a group of hosts. Only the simulation's driver may change it. */
public final class SimulatedZone {
  /** What the hosts of a zone cannot exchange packets with. */
  public enum Isolation {
    NONE,
    OTHER_ZONES,
    /** The other zones, and the hosts without a zone. */
    EVERYTHING
  }

  private final InMemorySimulation simulation;
  private final long latencyNs;
  private Isolation isolation = Isolation.NONE;

  /** {@code latencyNs} is added to each packet that leaves for another zone. */
  public SimulatedZone(InMemorySimulation simulation, long latencyNs) {
    this.simulation = simulation;
    this.latencyNs = latencyNs;
  }

  public void setIsolation(Isolation newIsolation) {
    isolation = newIsolation;
    simulation.retryBlockedMessages();
  }

  boolean isConnectedTo(@Nullable SimulatedZone other) {
    return switch (isolation) {
      case NONE -> true;
      case OTHER_ZONES -> other == null || equals(other);
      case EVERYTHING -> equals(other);
    };
  }

  long getLatencyNs(@Nullable SimulatedZone receiver) {
    return receiver == null || equals(receiver) ? 0 : latencyNs;
  }
}
