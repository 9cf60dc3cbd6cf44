package dev.pulsecache.simulator;

import dev.pulsecache.simulator.environment.SimulatedProcess;
import dev.pulsecache.simulator.environment.SimulatedSocket;

/** A process to which a {@link SimulatedCaller} can connect. */
interface Server {
  SimulatedProcess getProcess();

  void acceptConnection(SimulatedSocket socket);
}
