package dev.pulsecache.inmemory;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * One direction of a host's network interface: a FIFO queue with tail drop, and the thread that
 * forwards its packets.
 *
 * <p>A dropped packet returns after TCP's retransmission timeout, which doubles with each drop. The
 * later writes of its stream wait, and then share its packet. So overload makes most streams slow,
 * and stalls a few for seconds.
 */
final class PacketQueue implements SimulatedThread {
  /** Linux's TCP_RTO_MIN. */
  private static final long MIN_RETRANSMISSION_TIMEOUT_NS = 200_000_000;

  private static final int MAX_BACKOFF_EXPONENT = 8;

  private final Queue<Packet> queuedPackets = new ArrayDeque<>();

  /** The forwarded packets, each with the time at which it leaves. */
  private final Queue<Packet> departingPackets = new ArrayDeque<>();

  private final Map<TcpStream, Packet> droppedPackets = new HashMap<>();
  private final HostCapacity capacity;
  private final Consumer<Packet> retransmitter;
  private final RandomGenerator random;
  private long stallStartNs;
  private long stallEndNs;
  private long sliceEndNs;
  private long dropCount;

  /** {@code retransmitter} must pass a packet to {@link #addPacket} again at its new time. */
  PacketQueue(HostCapacity capacity, RandomGenerator random, Consumer<Packet> retransmitter) {
    this.random = random;
    this.capacity = capacity;
    this.retransmitter = retransmitter;
  }

  void addPacket(Packet packet) {
    Packet dropped = droppedPackets.isEmpty() ? null : droppedPackets.get(packet.stream);
    if (dropped != null && !dropped.equals(packet)) {
      dropped.appendPacket(packet);
    } else if (queuedPackets.size() >= capacity.maxQueuedPacketCount()) {
      dropCount++;
      droppedPackets.put(packet.stream, packet);
      // Streams differ in their estimates of the round trip.
      packet.timeNs +=
          (MIN_RETRANSMISSION_TIMEOUT_NS + random.nextLong(2 * getDelayNs(packet.timeNs) + 1))
              << Math.min(packet.dropCount++, MAX_BACKOFF_EXPONENT);
      retransmitter.accept(packet);
    } else {
      if (dropped != null) {
        droppedPackets.remove(packet.stream);
      }
      queuedPackets.add(packet);
    }
  }

  @Override
  public long getRunnableNs() {
    return Math.max(sliceEndNs, ScheduledEvent.getFirstTimeNs(queuedPackets));
  }

  @Override
  public long runTimeSlice(long startNs, long maxDurationNs) {
    long packetNs = capacity.scaleDurationNs(capacity.packetNs());
    sliceEndNs = startNs + capacity.scaleDurationNs(capacity.packetBatchNs());
    do {
      Packet packet = queuedPackets.remove();
      sliceEndNs += packetNs;
      packet.timeNs = drawDepartureNs(sliceEndNs);
      departingPackets.add(packet);
    } while (!queuedPackets.isEmpty() && sliceEndNs - startNs < maxDurationNs);
    return sliceEndNs - startNs;
  }

  private long drawDepartureNs(long forwardedNs) {
    while (capacity.meanStallNs() > 0 && stallEndNs < forwardedNs) {
      stallStartNs = stallEndNs + (long) (2 * capacity.meanStallNs() * random.nextExponential());
      stallEndNs = stallStartNs + (long) (capacity.meanStallNs() * random.nextExponential());
    }
    return forwardedNs < stallStartNs ? forwardedNs : Math.max(forwardedNs, stallEndNs);
  }

  long getNextDepartureNs() {
    return ScheduledEvent.getFirstTimeNs(departingPackets);
  }

  Packet removeDepartingPacket() {
    return departingPackets.remove();
  }

  /** Returns how long the oldest queued packet has waited. */
  long getDelayNs(long nowNs) {
    return Math.max(0, nowNs - ScheduledEvent.getFirstTimeNs(queuedPackets));
  }

  long getDropCount() {
    return dropCount;
  }
}
