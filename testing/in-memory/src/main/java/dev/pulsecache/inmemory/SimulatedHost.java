package dev.pulsecache.inmemory;

import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A machine: its cores and its two packet queues. One thread at a time runs it, in time order.
 *
 * <p>Event loops and packet queues take turns on the cores, a time slice each, in the order in
 * which they became runnable. Steal time delays a slice, and keeps both its thread and its core.
 */
public final class SimulatedHost {
  private static final long TIME_SLICE_NS = 3_000_000;

  final HostCapacity capacity;

  private final InMemorySimulation simulation;
  private final List<SimulatedThread> threads = new ArrayList<>();
  private final long[] coreIdleTimesNs;

  /** The packets that will enter one of the queues, or pass between two local processes. */
  private final Queue<Packet> scheduledPackets = new PriorityQueue<>();

  private final PacketQueue sendQueue;
  private final PacketQueue receiveQueue;

  /** Packets from other threads. It is also the lock of itself and of {@link #firstInboxNs}. */
  private final List<Packet> inbox = new ArrayList<>();

  private long firstInboxNs = Long.MAX_VALUE;
  private long busyNs;
  private final RandomGenerator random;

  /** The CPU time after which the hypervisor next takes a core. */
  private double remainingUnstolenNs;

  private @Nullable SimulatedZone zone;
  private long sentPacketCount;
  private double stealRatio;
  private long sendDelayNs;

  /** When the last sent packet left the delay. A shorter delay must not reorder packets. */
  private long lastDelayEndNs;

  SimulatedHost(InMemorySimulation simulation, HostCapacity capacity, RandomGenerator random) {
    this.simulation = simulation;
    this.capacity = capacity;
    this.random = random;
    this.stealRatio = capacity.stealRatio();
    this.coreIdleTimesNs = new long[capacity.coreCount()];
    this.sendQueue = new PacketQueue(capacity, random, this::schedulePacket);
    this.receiveQueue = new PacketQueue(capacity, random, this::schedulePacket);
    threads.addAll(List.of(sendQueue, receiveQueue));
  }

  /** Driver only. A host without a zone stands for a client outside the cluster. */
  public void setZone(SimulatedZone newZone) {
    zone = newZone;
  }

  /** Sets the steal ratio, and the added delay of each packet to another host. Driver only. */
  public void setContention(double newStealRatio, long newSendDelayNs) {
    stealRatio = newStealRatio;
    remainingUnstolenNs = 0;
    sendDelayNs = newSendDelayNs;
  }

  /** Returns whether the zones let packets pass between this host and {@code other}. */
  boolean isConnectedTo(SimulatedHost other) {
    return (zone == null || zone.isConnectedTo(other.zone))
        && (other.zone == null || other.zone.isConnectedTo(zone));
  }

  public HostCapacity getCapacity() {
    return capacity;
  }

  /** Returns the CPU time that processes, packets and the hypervisor have consumed so far. */
  public long getBusyNs() {
    return busyNs;
  }

  public long getSentPacketCount() {
    return sentPacketCount;
  }

  public long getDroppedPacketCount() {
    return sendQueue.getDropCount() + receiveQueue.getDropCount();
  }

  /** Returns how long the oldest queued packet has waited. */
  public long getQueueDelayNs() {
    long nowNs = simulation.getTimeNs();
    return Math.max(sendQueue.getDelayNs(nowNs), receiveQueue.getDelayNs(nowNs));
  }

  void addLoop(SimulatedLoop loop) {
    threads.removeIf(thread -> thread instanceof SimulatedLoop other && other.process.isStopped());
    threads.add(loop);
  }

  void schedulePacket(Packet packet) {
    scheduledPackets.add(packet);
  }

  /** Returns a time before which the host has no work. Driver only. */
  long getNextWorkNs() {
    long nextNs = Math.min(firstInboxNs, getNextPacketStepNs());
    for (SimulatedThread thread : threads) {
      nextNs = Math.min(nextNs, thread.getRunnableNs());
    }
    return nextNs;
  }

  private long getNextPacketStepNs() {
    return Math.min(
        ScheduledEvent.getFirstTimeNs(scheduledPackets),
        Math.min(sendQueue.getNextDepartureNs(), receiveQueue.getNextDepartureNs()));
  }

  /** Does the work that starts before {@code endNs}, by which no further packet arrives. */
  void runUntil(long endNs) {
    synchronized (inbox) {
      scheduledPackets.addAll(inbox);
      inbox.clear();
      firstInboxNs = Long.MAX_VALUE;
    }
    long windowStartNs = simulation.getTimeNs();
    while (true) {
      SimulatedThread firstThread = null;
      long runnableNs = Long.MAX_VALUE;
      for (SimulatedThread thread : threads) {
        long threadRunnableNs = thread.getRunnableNs();
        if (threadRunnableNs < runnableNs) {
          firstThread = thread;
          runnableNs = threadRunnableNs;
        }
      }
      long sliceStartNs =
          Math.max(Math.max(runnableNs, windowStartNs), coreIdleTimesNs[findFirstIdleCore()]);
      long packetStepNs = getNextPacketStepNs();
      if (Math.min(sliceStartNs, packetStepNs) >= endNs) {
        return;
      } else if (firstThread == null || packetStepNs <= sliceStartNs) {
        advancePacket(packetStepNs);
      } else {
        long stealNs = drawStealNs();
        long cpuNs = firstThread.runTimeSlice(sliceStartNs + stealNs, TIME_SLICE_NS);
        remainingUnstolenNs -= (double) cpuNs;
        occupyCore(sliceStartNs, stealNs + cpuNs);
      }
    }
  }

  private long drawStealNs() {
    double stealNs = 0;
    while (stealRatio > 0 && remainingUnstolenNs < 0) {
      stealNs += getMeanStealNs() * random.nextExponential();
      remainingUnstolenNs += getMeanStealNs() / stealRatio * random.nextExponential();
    }
    return (long) stealNs;
  }

  /** Returns the mean time for which the hypervisor keeps a core. It grows with the contention. */
  private double getMeanStealNs() {
    return 3e6 + 6e6 * stealRatio;
  }

  private void advancePacket(long nowNs) {
    if (sendQueue.getNextDepartureNs() == nowNs) {
      Packet packet = sendQueue.removeDepartingPacket();
      sentPacketCount++;
      SimulatedHost receiver = packet.stream.receiver.host;
      lastDelayEndNs = Math.max(lastDelayEndNs, packet.timeNs + sendDelayNs);
      packet.timeNs =
          lastDelayEndNs
              + simulation.costs.latencyNs()
              + (zone == null ? 0 : zone.getLatencyNs(receiver.zone));
      receiver.addToInbox(packet);
    } else if (receiveQueue.getNextDepartureNs() == nowNs) {
      Packet packet = receiveQueue.removeDepartingPacket();
      packet.stream.receiver.loop.receivePacket(packet);
    } else {
      Packet packet = scheduledPackets.remove();
      if (!equals(packet.stream.sender.host)) {
        receiveQueue.addPacket(packet);
      } else if (!equals(packet.stream.receiver.host)) {
        sendQueue.addPacket(packet);
      } else {
        packet.stream.receiver.loop.receivePacket(packet);
      }
    }
  }

  private void addToInbox(Packet packet) {
    synchronized (inbox) {
      inbox.add(packet);
      firstInboxNs = Math.min(firstInboxNs, packet.timeNs);
    }
  }

  private void occupyCore(long nowNs, long durationNs) {
    int core = findFirstIdleCore();
    coreIdleTimesNs[core] = Math.max(coreIdleTimesNs[core], nowNs) + durationNs;
    busyNs += durationNs;
  }

  private int findFirstIdleCore() {
    int first = 0;
    for (int core = 1; core < coreIdleTimesNs.length; core++) {
      first = coreIdleTimesNs[core] < coreIdleTimesNs[first] ? core : first;
    }
    return first;
  }
}
