package dev.pulsecache.bench.process;

import java.util.List;

/** A quantity that is sampled once a second from a process or a host. */
public enum Metric {
  /** The operating system's user and system time. */
  CPU_TIME_NS(Kind.COUNTER, ""),
  /** The longest collector pause or allocation stall since the previous sample. */
  COLLECTOR_PAUSE_NS(Kind.PEAK, ""),
  HANDLER_RUNS(Kind.COUNTER, "handlerRunCount", "pulse.handler.runs"),
  REVOKED_RESULTS(Kind.COUNTER, "revokedResultCount", "pulse.revoked.results"),
  REMOTE_CALLS(Kind.COUNTER, "remoteCallCount", "pulse.link.sent.requests"),
  FRAMES(Kind.COUNTER, "frameCount", "pulse.link.sent.frames"),
  LEASE_FRAMES(Kind.COUNTER, "leaseFrameCount", "pulse.lease.frames", "pulse.clock.frames"),
  SOCKET_WRITES(Kind.COUNTER, "socketWriteCount", "pulse.link.writes"),
  /** The bytes that instances send to instances, and those of them that cross zones. */
  SERVICE_BYTES(Kind.COUNTER, "serviceBytes", ZoneNetwork.SERVICE_BYTES_METER),
  CROSS_ZONE_BYTES(Kind.COUNTER, "crossZoneBytes", ZoneNetwork.CROSS_ZONE_BYTES_METER),
  /** The links that a process has opened, so that each link counts once in a sum. */
  LINKS(Kind.LEVEL, "linkCount", "pulse.upstream.links"),
  RESULT_BYTES(Kind.PEAK, "resultBytes", "pulse.result.bytes"),
  DEPENDENCY_BYTES(Kind.PEAK, "dependencyBytes", "pulse.dependency.bytes"),
  DEPENDENCY_EDGES(Kind.PEAK, "dependencyEdgeCount", "pulse.dependency.edges"),
  SENT_PACKETS(Kind.COUNTER, ""),
  RECEIVED_PACKETS(Kind.COUNTER, ""),
  RETRANSMITTED_SEGMENTS(Kind.COUNTER, ""),
  USED_MEMORY_BYTES(Kind.PEAK, "");

  /** How samples combine. */
  public enum Kind {
    /** A running total. Its increments are summed over sources and over time. */
    COUNTER,
    /** Summed over sources; the maximum over time. */
    LEVEL,
    /** The maximum over sources and over time. */
    PEAK
  }

  private final Kind kind;
  private final String fieldName;

  @SuppressWarnings("ImmutableEnumChecker")
  private final List<String> meterNames;

  Metric(Kind kind, String fieldName, String... meterNames) {
    this.kind = kind;
    this.fieldName = fieldName;
    this.meterNames = List.of(meterNames);
  }

  public Kind getKind() {
    return kind;
  }

  /**
   * Returns its field in {@link BenchRoutes#SAMPLE}, or the empty string. The names are fixed,
   * because servers of other builds are sampled too.
   */
  public String getFieldName() {
    return fieldName;
  }

  List<String> getMeterNames() {
    return meterNames;
  }
}
