package dev.pulsecache.bench.report;

import dev.pulsecache.bench.cluster.Usage;
import dev.pulsecache.bench.load.RequestStatistics;
import dev.pulsecache.bench.process.Metric;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The figures of the requests that were due in {@code [startS, endS)}, and of the servers in that
 * period.
 *
 * @param sendDelayP99Ms the part of the latency that passed inside the load generator
 * @param crossZoneByteShare of the bytes between service instances; null without zones
 * @param errors failed requests by cause
 */
public record PeriodReport(
    int startS,
    int endS,
    double offeredRps,
    double achievedRps,
    double errorShare,
    long maxInFlight,
    double readP50Ms,
    double readP99Ms,
    double readMaxMs,
    double writeP50Ms,
    double writeP99Ms,
    double writeMaxMs,
    double sendDelayP99Ms,
    double serverCpuCores,
    double serverCpuUsPerRequest,
    double handlerRunsPerRequest,
    double remoteCallsPerRequest,
    double framesPerRequest,
    double leaseFramesPerRequest,
    double socketWritesPerRequest,
    long linkCount,
    double maxCollectorPauseMs,
    long maxDependencyEdges,
    long maxDependencyBytes,
    long maxResultBytes,
    long maxResultsRevokedPerSecond,
    @Nullable Double crossZoneByteShare,
    Map<String, Double> cpuCoresByZone,
    Map<String, Long> errors) {

  static PeriodReport of(
      int startS,
      int endS,
      RequestStatistics requests,
      Usage usage,
      long maxRevokedCount,
      Map<String, Double> cpuCoresByZone) {
    double durationS = Math.max(1, endS - startS);
    double successCount = (double) Math.max(1, requests.getSuccessCount());
    Map<String, Long> errors = new LinkedHashMap<>();
    requests
        .getFailureCounts()
        .forEach((failure, count) -> errors.put(failure.name().toLowerCase(Locale.ROOT), count));
    return new PeriodReport(
        startS,
        endS,
        requests.getOfferedCount() / durationS,
        requests.getSuccessCount() / durationS,
        requests.getErrorShare(),
        requests.getMaxInFlightCount(),
        requests.getReadLatencyMs(50),
        requests.getReadLatencyMs(99),
        requests.getReadLatencyMs(100),
        requests.getWriteLatencyMs(50),
        requests.getWriteLatencyMs(99),
        requests.getWriteLatencyMs(100),
        requests.getSendDelayMs(99),
        usage.getValue(Metric.CPU_TIME_NS) / 1e9 / durationS,
        usage.getValue(Metric.CPU_TIME_NS) / 1e3 / successCount,
        usage.getValue(Metric.HANDLER_RUNS) / successCount,
        usage.getValue(Metric.REMOTE_CALLS) / successCount,
        usage.getValue(Metric.FRAMES) / successCount,
        usage.getValue(Metric.LEASE_FRAMES) / successCount,
        usage.getValue(Metric.SOCKET_WRITES) / successCount,
        Math.round(usage.getValue(Metric.LINKS)),
        usage.getValue(Metric.COLLECTOR_PAUSE_NS) / 1e6,
        Math.round(usage.getValue(Metric.DEPENDENCY_EDGES)),
        Math.round(usage.getValue(Metric.DEPENDENCY_BYTES)),
        Math.round(usage.getValue(Metric.RESULT_BYTES)),
        maxRevokedCount,
        usage.getValue(Metric.SERVICE_BYTES) == 0
            ? null
            : usage.getValue(Metric.CROSS_ZONE_BYTES) / usage.getValue(Metric.SERVICE_BYTES),
        cpuCoresByZone,
        errors);
  }

  /** Returns the handler runs of the whole period. */
  double countHandlerRuns() {
    return handlerRunsPerRequest * Math.max(1, achievedRps * (endS - startS));
  }

  /** Returns the main figures on one line. */
  public String formatLine() {
    double pendingShare = offeredRps == 0 ? 0 : 1 - errorShare - achievedRps / offeredRps;
    return String.format(
        Locale.ROOT,
        "%,8.0f req/s  read p50 %5.2f p99 %6.1f ms  write p99 %6.1f ms  %4.1f cores  %5.2f runs/req  errors %.2f%%%s%s",
        offeredRps,
        readP50Ms,
        readP99Ms,
        writeP99Ms,
        serverCpuCores,
        handlerRunsPerRequest,
        100 * errorShare,
        errors.isEmpty() ? "" : " " + errors,
        pendingShare < 0.05 ? "" : "  pending " + Math.round(100 * pendingShare) + "%");
  }
}
