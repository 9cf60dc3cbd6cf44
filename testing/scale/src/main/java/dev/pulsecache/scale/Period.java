package dev.pulsecache.scale;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/** The totals of all nodes and clients over a period of simulated time. */
final class Period {
  final Histogram readLatenciesUs = new Histogram(2);
  final Histogram writeLatenciesUs = new Histogram(2);
  final Map<String, Long> frameCountsByType = new TreeMap<>();

  /** By "sender -> receiver", both services. */
  final Map<String, Long> frameCountsByEdge = new TreeMap<>();

  /** By "calling service -> endpoint". */
  final Map<String, Long> callCountsByEdge = new TreeMap<>();

  final Map<String, Long> frameCountsByHost = new TreeMap<>();
  final Map<String, Long> packetCountsByHost = new TreeMap<>();
  final Map<String, Long> busyNsByProcess = new TreeMap<>();
  final Map<String, Long> evictionCountsByService = new TreeMap<>();

  /** By sender, the processes that were sent a lease. */
  private final Map<Node, BitSet> leaseReceivers = new HashMap<>();

  long durationNs;
  long errorCount;
  long callCount;
  long frameCount;
  long leaseFrameCount;
  long writeCount;
  long handlerRunCount;
  long revokedResultCount;

  long getSuccessCount() {
    return readLatenciesUs.getTotalCount() + writeLatenciesUs.getTotalCount();
  }

  void addTraffic(Node node) {
    TrafficCounters traffic = node.traffic;
    leaseReceivers.computeIfAbsent(node, _ -> new BitSet()).or(traffic.leaseReceivers);
    callCount += traffic.callCount;
    frameCount += traffic.frameCount;
    leaseFrameCount += traffic.leaseFrameCount;
    writeCount += traffic.writeCount;
    frameCountsByHost.merge(node.getHost(), traffic.frameCount, Long::sum);
    packetCountsByHost.merge(node.getHost(), traffic.packetCount, Long::sum);
    String prefix = node.getServiceName() + " -> ";
    traffic.callCountsByEndpoint.forEach(
        (endpoint, count) -> callCountsByEdge.merge(prefix + endpoint, count, Long::sum));
    traffic.frameCountsByPeerService.forEach(
        (peerService, countsByType) ->
            countsByType.forEach(
                (type, count) -> {
                  frameCountsByType.merge(type.getSimpleName(), count, Long::sum);
                  frameCountsByEdge.merge(prefix + peerService, count, Long::sum);
                }));
  }

  void addClient(Client client) {
    readLatenciesUs.add(client.readLatenciesUs);
    writeLatenciesUs.add(client.writeLatenciesUs);
    errorCount += client.errorCount;
  }

  double toRate(long count) {
    return count * 1e9 / durationNs;
  }

  double divideByRequests(long count) {
    return (double) count / Math.max(1, getSuccessCount());
  }

  long countLeasedLinks() {
    return leaseReceivers.values().stream().mapToLong(BitSet::cardinality).sum();
  }

  long getBusyNs() {
    return busyNsByProcess.values().stream().mapToLong(Long::longValue).sum();
  }

  long getPacketCount() {
    return packetCountsByHost.values().stream().mapToLong(Long::longValue).sum();
  }
}
