package dev.pulsecache.bench.report;

import dev.pulsecache.bench.cluster.ServerUsage;
import dev.pulsecache.bench.load.RequestStatistics;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;

/**
 * The figures of the requests that were due in {@code [startS, endS)}, and of the servers in that
 * period.
 *
 * @param sendDelayP99Ms the part of the latency that passed inside the load generator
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
    long maxDependencyEdges,
    long maxDependencyBytes,
    long maxResultBytes,
    long maxResultsRevokedPerSecond,
    Map<String, Long> errors) {

  static PeriodReport of(
      int startS, int endS, RequestStatistics requests, ServerUsage usage, long maxRevokedCount) {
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
        usage.cpuTimeNs() / 1e9 / durationS,
        usage.cpuTimeNs() / 1e3 / successCount,
        usage.handlerRunCount() / successCount,
        usage.maxDependencyEdgeCount(),
        usage.maxDependencyBytes(),
        usage.maxResultBytes(),
        maxRevokedCount,
        errors);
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
