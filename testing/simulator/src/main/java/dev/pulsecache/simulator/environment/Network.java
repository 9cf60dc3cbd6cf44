package dev.pulsecache.simulator.environment;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Connections between processes, with delay, resets and one-way partitions. */
public final class Network {
  /** Selects traffic by its sender and its receiver. */
  public interface Route extends BiPredicate<SimulatedProcess, SimulatedProcess> {}

  private record Impairment(Route route, long extraDelayNs, long endNs) {}

  private final Scheduler scheduler;
  private final SeededRandom random;
  private final List<SimulatedSocket> clientSockets = new ArrayList<>();
  private final List<Impairment> impairments = new ArrayList<>();
  private final LongSupplier delaysNs;

  /** Creates a network that takes each one-way delay from {@code delaysNs}. */
  public Network(Scheduler scheduler, SeededRandom random, LongSupplier delaysNs) {
    this.scheduler = scheduler;
    this.random = random;
    this.delaysNs = delaysNs;
  }

  /** Returns the client's socket at once. {@code acceptor} later receives the server's. */
  public SimulatedSocket connect(
      SimulatedProcess client, SimulatedProcess server, Consumer<SimulatedSocket> acceptor) {
    var clientSocket = new SimulatedSocket(this, scheduler, client);
    var serverSocket = new SimulatedSocket(this, scheduler, server);
    clientSocket.peer = serverSocket;
    serverSocket.peer = clientSocket;
    if (server.isAlive()) {
      clientSockets.add(clientSocket);
      clientSocket.sendToPeer(
          () -> {
            if (!serverSocket.isClosed()) {
              acceptor.accept(serverSocket);
            }
          });
    } else {
      clientSocket.reset(getDelayNs(server, client));
    }
    return clientSocket;
  }

  /** Drops the packets on {@code route}. TCP delivers their frames when the partition ends. */
  public void addPartition(Route route, long durationNs) {
    addDelay(route, durationNs, durationNs);
  }

  /** Delays the frames on {@code route} by {@code extraDelayNs}, but not beyond the duration. */
  public void addDelay(Route route, long extraDelayNs, long durationNs) {
    var impairment = new Impairment(route, extraDelayNs, scheduler.getNowNs() + durationNs);
    impairments.add(impairment);
    scheduler.schedule(durationNs, () -> impairments.remove(impairment));
  }

  /**
   * Resets each connection whose client and server match {@code route}. Each end learns of it
   * independently, within {@code maxDetectionDelayNs}.
   */
  public void resetConnections(Route route, long maxDetectionDelayNs) {
    clientSockets.removeIf(socket -> socket.isClosed() && socket.peer.isClosed());
    for (SimulatedSocket socket : clientSockets) {
      if (route.test(socket.process, socket.peer.process)) {
        socket.reset(random.nextLong(maxDetectionDelayNs + 1));
        socket.peer.reset(random.nextLong(maxDetectionDelayNs + 1));
      }
    }
  }

  long getDelayNs(SimulatedProcess sender, SimulatedProcess receiver) {
    long extraDelayNs = 0;
    for (Impairment impairment : impairments) {
      if (impairment.route().test(sender, receiver)) {
        long remainingNs = impairment.endNs() - scheduler.getNowNs();
        extraDelayNs = Math.max(extraDelayNs, Math.min(impairment.extraDelayNs(), remainingNs));
      }
    }
    return delaysNs.getAsLong() + extraDelayNs;
  }
}
