package dev.pulsecache.scale;

import dev.pulsecache.inmemory.InMemoryProcess;
import dev.pulsecache.inmemory.PacketObserver;
import dev.pulsecache.inmemory.WriteObserver;
import dev.pulsecache.protocol.Frame;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** What one node has sent since {@link #reset}. Confined to its loop, and to the driver. */
final class TrafficCounters implements WriteObserver, PacketObserver {
  private static final List<Class<?>> FRAME_TYPES = streamRecordTypes(Frame.class).toList();

  private static final int FRAME_BYTES = 20;

  /** A group of the packets between hosts. */
  record PacketKind(String senderTier, String receiverTier, PacketType type, String content) {
    @Override
    public String toString() {
      String prefix = type == PacketType.PURE_ACK ? "TCP ACK of " : "";
      return senderTier + " -> " + receiverTier + ": " + prefix + content;
    }
  }

  /** By the index of the receiver's service, then by that of the frame type. */
  private final int[] frameCounts;

  /** The writes to processes on other hosts, by the index of the receiver's service. */
  private final int[] packetCounts;

  final Object2LongOpenHashMap<String> callCountsByEndpoint = new Object2LongOpenHashMap<>();

  final Object2LongOpenHashMap<PacketKind> packetCountsByKind = new Object2LongOpenHashMap<>();

  /** The indexes of the processes that were sent a lease. */
  final BitSet leaseReceivers = new BitSet();

  long frameCount;
  long leaseFrameCount;
  long callCount;
  long writeCount;

  /** The writes to processes on other hosts. */
  long packetCount;

  /** An estimate of the bytes to other instances, and of those that cross zones. */
  long serviceBytes;

  long crossZoneBytes;

  /** "entry", "service" or "store". */
  private final String tier;

  private final Node sender;
  private final SimulatedCluster cluster;

  TrafficCounters(Node sender, SimulatedCluster cluster) {
    this.sender = sender;
    this.cluster = cluster;
    String serviceName = sender.getServiceName();
    boolean isEntry = serviceName.equals(cluster.workload.getEntryService().name());
    this.tier = serviceName.equals(Node.STORE) ? Node.STORE : isEntry ? "entry" : "service";
    this.frameCounts = new int[cluster.serviceNames.size() * FRAME_TYPES.size()];
    this.packetCounts = new int[cluster.serviceNames.size()];
  }

  private static Stream<Class<?>> streamRecordTypes(Class<?> type) {
    return type.isSealed()
        ? Stream.of(type.getPermittedSubclasses()).flatMap(TrafficCounters::streamRecordTypes)
        : Stream.of(type);
  }

  /** Adds the frames to counts by frame type, and by "sender's service -> receiver's service". */
  void addFrameCounts(Map<String, Long> countsByType, Map<String, Long> countsByEdge) {
    for (int index = 0; index < frameCounts.length; index++) {
      long count = frameCounts[index];
      if (count > 0) {
        countsByType.merge(
            FRAME_TYPES.get(index % FRAME_TYPES.size()).getSimpleName(), count, Long::sum);
        countsByEdge.merge(formatEdge(index / FRAME_TYPES.size()), count, Long::sum);
      }
    }
  }

  /** Adds the writes to other hosts to counts by the edges of {@link #addFrameCounts}. */
  void addPacketCounts(Map<String, Long> countsByEdge) {
    for (int index = 0; index < packetCounts.length; index++) {
      if (packetCounts[index] > 0) {
        countsByEdge.merge(formatEdge(index), (long) packetCounts[index], Long::sum);
      }
    }
  }

  private String formatEdge(int receiverServiceIndex) {
    return sender.getServiceName() + " -> " + cluster.serviceNames.get(receiverServiceIndex);
  }

  @Override
  public void recordWrite(InMemoryProcess process, List<Frame> frames) {
    Node receiver = cluster.getNode(process);
    writeCount++;
    if (!process.getHost().equals(sender.process.getHost())) {
      packetCount++;
      packetCounts[receiver.serviceIndex]++;
    }
    frameCount += frames.size();
    String zone = sender.config.zone();
    if (zone != null && sender.store == null && receiver.store == null) {
      long bytes = frames.stream().mapToLong(this::estimateBytes).sum();
      serviceBytes += bytes;
      crossZoneBytes += zone.equals(receiver.config.zone()) ? 0 : bytes;
    }
    for (Frame frame : frames) {
      frameCounts[
          receiver.serviceIndex * FRAME_TYPES.size() + FRAME_TYPES.indexOf(frame.getClass())]++;
      if (frame instanceof Frame.Request request) {
        callCount++;
        callCountsByEndpoint.addTo(
            receiver.store == null ? request.key().getEndpoint() : Node.STORE, 1);
      } else if (frame instanceof Frame.Lease
          || frame instanceof Frame.ClockSample
          || frame instanceof Frame.EndLease) {
        leaseFrameCount++;
        if (frame instanceof Frame.Lease) {
          leaseReceivers.set(process.getIndex());
        }
      }
    }
  }

  @Override
  public void recordPacket(InMemoryProcess receiver, PacketType type, String content) {
    packetCountsByKind.addTo(
        new PacketKind(tier, cluster.getNode(receiver).traffic.tier, type, content), 1);
  }

  /** Frames are not encoded. A request counts for its response, which takes the same way back. */
  private long estimateBytes(Frame frame) {
    return FRAME_BYTES
        + (frame instanceof Frame.Request request
            ? cluster.responseBytesByEndpoint.getOrDefault(request.key().getEndpoint(), 0L)
            : 0);
  }

  void reset() {
    serviceBytes = 0;
    crossZoneBytes = 0;
    Arrays.fill(frameCounts, 0);
    Arrays.fill(packetCounts, 0);
    callCountsByEndpoint.clear();
    packetCountsByKind.clear();
    leaseReceivers.clear();
    frameCount = 0;
    leaseFrameCount = 0;
    callCount = 0;
    writeCount = 0;
    packetCount = 0;
  }
}
