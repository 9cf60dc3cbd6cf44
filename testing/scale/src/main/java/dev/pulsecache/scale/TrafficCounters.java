package dev.pulsecache.scale;

import dev.pulsecache.inmemory.SimulatedProcess;
import dev.pulsecache.inmemory.WriteObserver;
import dev.pulsecache.protocol.Frame;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/** What one node has sent since {@link #reset}. Confined to its loop, and to the driver. */
final class TrafficCounters implements WriteObserver {
  /** By the name of the callee's or the caller's service, then by frame type. */
  final Map<String, Object2LongOpenHashMap<Class<?>>> frameCountsByPeerService = new HashMap<>();

  final Object2LongOpenHashMap<String> callCountsByEndpoint = new Object2LongOpenHashMap<>();

  /** The indexes of the processes that were sent a lease. */
  final BitSet leaseReceivers = new BitSet();

  long frameCount;
  long leaseFrameCount;
  long callCount;
  long writeCount;

  /** The writes to processes on other hosts. */
  long packetCount;

  private final Node sender;
  private final IntFunction<Node> nodesByProcessIndex;

  TrafficCounters(Node sender, IntFunction<Node> nodesByProcessIndex) {
    this.sender = sender;
    this.nodesByProcessIndex = nodesByProcessIndex;
  }

  @Override
  public void recordWrite(SimulatedProcess process, List<Frame> frames) {
    Node receiver = nodesByProcessIndex.apply(process.getIndex());
    writeCount++;
    packetCount += receiver.getHost().equals(sender.getHost()) ? 0 : 1;
    frameCount += frames.size();
    var countsByType =
        frameCountsByPeerService.computeIfAbsent(
            receiver.getServiceName(), _ -> new Object2LongOpenHashMap<>());
    for (Frame frame : frames) {
      countsByType.addTo(frame.getClass(), 1);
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

  void reset() {
    frameCountsByPeerService.clear();
    callCountsByEndpoint.clear();
    leaseReceivers.clear();
    frameCount = 0;
    leaseFrameCount = 0;
    callCount = 0;
    writeCount = 0;
    packetCount = 0;
  }
}
