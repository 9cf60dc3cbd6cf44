package dev.pulsecache.scale;

import dev.pulsecache.bench.load.Failure;
import dev.pulsecache.bench.load.RequestStatistics;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The figures of a period of the workload's schedule. A request counts in the period in which it
 * was due, and "per request" means per successful one.
 *
 * @param timedOutCount the requests that got status 504, or no response in time
 * @param maxHostUtilization the busy share of the cores of the busiest host, packets included
 * @param crossZoneByteShare of the bytes between service instances; null without zones
 * @param meters the increase of each counter, and the last value of each gauge, of {@code --meter}
 */
record Summary(
    int startS,
    int endS,
    double offeredRps,
    double achievedRps,
    long successCount,
    long errorCount,
    long refusedCount,
    long timedOutCount,
    double readP50Ms,
    double readP99Ms,
    double writeP99Ms,
    double writeMaxMs,
    long linkCount,
    long leasedLinkCount,
    long lateLinkCount,
    long cachedRecordCount,
    long cachedResultCount,
    long electionCount,
    Map<String, Integer> leaderCountsByZone,
    long retryCount,
    long handlerRunCount,
    double handlerRunsPerRequest,
    double remoteCallsPerRequest,
    double framesPerRequest,
    double leaseFramesPerRequest,
    double socketWritesPerRequest,
    double writesBetweenHostsPerRequest,
    double revokedResultsPerSecond,
    long suspendedResultCount,
    long migratedEntryCount,
    double busyCores,
    Map<String, Double> cpuCoresByZone,
    @Nullable Double crossZoneByteShare,
    double maxHostUtilization,
    double maxPacketQueueMs,
    long droppedPacketCount,
    Map<String, Long> frameCountsByType,
    Map<String, Long> meters) {
  static final String HEADER =
      "second offered/s success/s refused timeout read p50   p99 write p99   max   calls  frames   results revoked/s suspended migrated  late elections retries  cores max host queue ms   drops";

  static Summary summarize(int startS, int endS, Period period) {
    RequestStatistics requests = period.requests;
    Map<Failure, Long> failureCounts = requests.getFailureCounts();
    Map<String, Long> meters = new TreeMap<>(period.counterIncreases);
    meters.putAll(period.gaugeValues);
    meters.remove(Sampler.RETRY_METER);
    Map<String, Double> coresByZone = new TreeMap<>();
    period.busyNsByZone.forEach(
        (zone, busyNs) -> coresByZone.put(zone, period.toRate(busyNs) / 1e9));
    return new Summary(
        startS,
        endS,
        period.toRate(requests.getOfferedCount()),
        period.toRate(requests.getSuccessCount()),
        requests.getSuccessCount(),
        requests.getFailureCount(),
        failureCounts.getOrDefault(Failure.REFUSED, 0L),
        failureCounts.getOrDefault(Failure.TIMEOUT, 0L)
            + failureCounts.getOrDefault(Failure.OUTCOME_UNKNOWN, 0L),
        requests.getReadLatencyMs(50),
        requests.getReadLatencyMs(99),
        requests.getWriteLatencyMs(99),
        requests.getWriteLatencyMs(100),
        period.linkCount,
        period.countLeasedLinks(),
        period.lateLinkCount,
        period.recordCount,
        period.resultCount,
        period.electionCount,
        period.leaderCountsByZone,
        period.counterIncreases.getOrDefault(Sampler.RETRY_METER, 0L),
        period.handlerRunCount,
        period.divideByRequests(period.handlerRunCount),
        period.divideByRequests(period.callCount),
        period.divideByRequests(period.frameCount),
        period.divideByRequests(period.leaseFrameCount),
        period.divideByRequests(period.writeCount),
        period.divideByRequests(period.getPacketCount()),
        period.toRate(period.revokedResultCount),
        period.suspendedResultCount,
        period.migratedEntryCount,
        period.toRate(period.getBusyNs()) / 1e9,
        coresByZone,
        period.serviceBytes == 0
            ? null
            : (double) period.crossZoneBytes / (double) period.serviceBytes,
        period.toRate(Collections.max(period.busyNsPerCoreByHost.values())) / 1e9,
        period.maxPacketQueueNs / 1e6,
        period.droppedPacketCount,
        period.frameCountsByType,
        meters);
  }

  String formatRow() {
    return "%6d %9.0f %9.0f %7d %7d %8.0f %5.0f %9.0f %5.0f %7.2f %7.2f %9d %9.0f %9d %8d %5d %9d %7d %6.1f %8.2f %8.0f %7d%s"
        .formatted(
            startS,
            offeredRps,
            achievedRps,
            refusedCount,
            timedOutCount,
            readP50Ms,
            readP99Ms,
            writeP99Ms,
            writeMaxMs,
            remoteCallsPerRequest,
            framesPerRequest,
            cachedResultCount,
            revokedResultsPerSecond,
            suspendedResultCount,
            migratedEntryCount,
            lateLinkCount,
            electionCount,
            retryCount,
            busyCores,
            maxHostUtilization,
            maxPacketQueueMs,
            droppedPacketCount,
            meters.isEmpty() ? "" : " " + meters);
  }
}
