package dev.pulsecache.scale;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/**
 * The result of a run; docs/verification.md describes its fields.
 *
 * @param check null if the replies were not checked
 */
record ScaleReport(
    String workload,
    double scale,
    double keyShare,
    long seed,
    int processCount,
    int hostCount,
    @JsonUnwrapped Summary scored,
    Breakdown breakdown,
    Idle idle,
    List<Summary> timeline,
    @Nullable Check check) {
  private static final int BUSIEST_PROCESS_COUNT = 10;

  /**
   * The figures of a period, per successful request.
   *
   * @param endS the end of the period, in the workload's schedule
   */
  record Summary(
      double endS,
      double achievedRps,
      long errorCount,
      double readP50Ms,
      double readP99Ms,
      double writeP99Ms,
      long linkCount,
      long leasedLinkCount,
      long cachedRecordCount,
      double handlerRunsPerRequest,
      double remoteCallsPerRequest,
      double framesPerRequest,
      double leaseFramesPerRequest,
      double socketWritesPerRequest,
      double writesBetweenHostsPerRequest,
      double revokedResultsPerSecond,
      double busyCores) {
    static final String HEADER =
        "  time  requests/s  errors  read p99  write p99    links  handlers   calls  frames  leases  writes  revoked/s  cores     records";

    static Summary summarize(double endS, Period period, Sampler sampler) {
      return new Summary(
          endS,
          period.toRate(period.getSuccessCount()),
          period.errorCount,
          period.readLatenciesUs.getValueAtPercentile(50) / 1e3,
          period.readLatenciesUs.getValueAtPercentile(99) / 1e3,
          period.writeLatenciesUs.getValueAtPercentile(99) / 1e3,
          sampler.countLinks(),
          period.countLeasedLinks(),
          sampler.countRecords(),
          period.divideByRequests(period.handlerRunCount),
          period.divideByRequests(period.callCount),
          period.divideByRequests(period.frameCount),
          period.divideByRequests(period.leaseFrameCount),
          period.divideByRequests(period.writeCount),
          period.divideByRequests(period.getPacketCount()),
          period.toRate(period.revokedResultCount),
          period.toRate(period.getBusyNs()) / 1e9);
    }

    String formatRow() {
      return "%6.1f %11.0f %7d %9.1f %10.1f %8d %9.2f %7.2f %7.2f %7.2f %7.2f %10.0f %6.1f %11d"
          .formatted(
              endS,
              achievedRps,
              errorCount,
              readP99Ms,
              writeP99Ms,
              linkCount,
              handlerRunsPerRequest,
              remoteCallsPerRequest,
              framesPerRequest,
              leaseFramesPerRequest,
              socketWritesPerRequest,
              revokedResultsPerSecond,
              busyCores,
              cachedRecordCount);
    }
  }

  /** The scored period in detail. Each map is in descending order. */
  record Breakdown(
      Map<String, Double> framesPerRequestByType,
      Map<String, Double> framesPerRequestByEdge,
      Map<String, Double> remoteCallsPerRequestByEdge,
      Map<String, Long> linkCountByEdge,
      Map<String, Double> evictionsPerRequestByService,
      Spread framesPerHostPerSecond,
      Spread writesToOtherHostsPerHostPerSecond,
      Map<String, Double> coresOfBusiestProcesses) {
    static Breakdown summarize(Period period, Sampler sampler) {
      return new Breakdown(
          sortDescending(period.frameCountsByType, period::divideByRequests, Integer.MAX_VALUE),
          sortDescending(period.frameCountsByEdge, period::divideByRequests, Integer.MAX_VALUE),
          sortDescending(period.callCountsByEdge, period::divideByRequests, Integer.MAX_VALUE),
          sortDescending(sampler.countLinksByEdge(), count -> count, Integer.MAX_VALUE),
          sortDescending(
              period.evictionCountsByService, period::divideByRequests, Integer.MAX_VALUE),
          Spread.summarize(period, period.frameCountsByHost),
          Spread.summarize(period, period.packetCountsByHost),
          sortDescending(
              period.busyNsByProcess,
              busyNs -> period.toRate(busyNs) / 1e9,
              BUSIEST_PROCESS_COUNT));
    }

    private static <V> Map<String, V> sortDescending(
        Map<String, Long> counts, LongFunction<V> converter, int maxCount) {
      Map<String, V> sorted = new LinkedHashMap<>();
      counts.entrySet().stream()
          .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
          .limit(maxCount)
          .forEach(entry -> sorted.put(entry.getKey(), converter.apply(entry.getValue())));
      return sorted;
    }
  }

  /** A rate over all hosts. */
  record Spread(double median, double max) {
    static Spread summarize(Period period, Map<String, Long> countsByHost) {
      List<Long> counts = countsByHost.values().stream().sorted().toList();
      return new Spread(
          period.toRate(counts.get(counts.size() / 2)), period.toRate(counts.getLast()));
    }
  }

  /** The second half of the time without traffic. */
  record Idle(long linkCount, double framesPerSecond, double busyCores) {}

  /** The checker's verdict on the whole run. */
  record Check(
      long repliesReceived, long repliesChecked, long violationCount, List<String> examples) {}

  void writeJson(Path file) throws IOException {
    var mapper =
        JsonMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();
    Files.writeString(
        file, mapper.writerWithDefaultPrettyPrinter().writeValueAsString(this) + "\n");
  }

  ScaleReport withCheck(Check newCheck) {
    return new ScaleReport(
        workload,
        scale,
        keyShare,
        seed,
        processCount,
        hostCount,
        scored,
        breakdown,
        idle,
        timeline,
        newCheck);
  }
}
