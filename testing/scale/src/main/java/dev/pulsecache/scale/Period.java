package dev.pulsecache.scale;

import dev.pulsecache.bench.load.RequestStatistics;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** The totals of all nodes and hosts over a period of simulated time. */
final class Period {
  final Map<String, Long> frameCountsByType = new TreeMap<>();

  /** By "sender -> receiver", both services. */
  final Map<String, Long> frameCountsByEdge = new TreeMap<>();

  /** The writes to other hosts, by the same edges. */
  final Map<String, Long> packetCountsByEdge = new TreeMap<>();

  /** The packets between hosts, with pure TCP acknowledgements and without HTTP. */
  final Map<String, Long> packetCountsByKind = new HashMap<>();

  /** By "calling service -> endpoint". */
  final Map<String, Long> callCountsByEdge = new TreeMap<>();

  final Map<String, Long> frameCountsByHost = new TreeMap<>();
  final Map<String, Long> packetCountsByHost = new TreeMap<>();
  final Map<String, Long> busyNsByProcess = new TreeMap<>();
  final Map<String, Long> busyNsByZone = new TreeMap<>();
  final Map<String, Long> evictionCountsByService = new TreeMap<>();

  final Map<String, ServiceUsage> usagesByService = new TreeMap<>();

  final Map<String, Long> busyNsPerCoreByHost = new TreeMap<>();

  /** Includes HTTP and Raft. */
  final Map<String, Long> sentPacketCountsByHost = new TreeMap<>();

  // By the meter's name, over all nodes.
  final Map<String, Long> counterIncreases = new TreeMap<>();
  final Map<String, Long> gaugeValues = new TreeMap<>();

  /** By sender, the processes that were sent a lease. */
  private final Map<Node, BitSet> leaseReceivers = new HashMap<>();

  long durationNs;
  long electionCount;
  long droppedPacketCount;
  long callCount;
  long frameCount;
  long leaseFrameCount;
  long writeCount;
  long serviceBytes;
  long crossZoneBytes;
  long handlerRunCount;
  long revokedResultCount;
  long suspendedResultCount;
  long migratedEntryCount;

  // At the end of the period.
  final Map<String, Integer> leaderCountsByZone = new TreeMap<>();
  long linkCount;
  long recordCount;
  long resultCount;
  long lateLinkCount;
  long maxPacketQueueNs;

  /** The requests that were due in the period, once all have ended. */
  RequestStatistics requests = new RequestStatistics();

  void startSample(long sampleDurationNs) {
    durationNs += sampleDurationNs;
    linkCount = 0;
    recordCount = 0;
    resultCount = 0;
    lateLinkCount = 0;
    maxPacketQueueNs = 0;
    gaugeValues.clear();
    leaderCountsByZone.clear();
  }

  void addTraffic(Node node) {
    TrafficCounters traffic = node.traffic;
    leaseReceivers.computeIfAbsent(node, _ -> new BitSet()).or(traffic.leaseReceivers);
    callCount += traffic.callCount;
    frameCount += traffic.frameCount;
    leaseFrameCount += traffic.leaseFrameCount;
    writeCount += traffic.writeCount;
    serviceBytes += traffic.serviceBytes;
    crossZoneBytes += traffic.crossZoneBytes;
    frameCountsByHost.merge(node.getHost(), traffic.frameCount, Long::sum);
    packetCountsByHost.merge(node.getHost(), traffic.packetCount, Long::sum);
    String prefix = node.getServiceName() + " -> ";
    traffic.callCountsByEndpoint.forEach(
        (endpoint, count) -> callCountsByEdge.merge(prefix + endpoint, count, Long::sum));
    traffic.packetCountsByKind.forEach(
        (kind, count) -> packetCountsByKind.merge(kind.toString(), count, Long::sum));
    traffic.addFrameCounts(frameCountsByType, frameCountsByEdge);
    traffic.addPacketCounts(packetCountsByEdge);
  }

  double toRate(long count) {
    return count * 1e9 / durationNs;
  }

  double divideByRequests(long count) {
    return (double) count / Math.max(1, requests.getSuccessCount());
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
