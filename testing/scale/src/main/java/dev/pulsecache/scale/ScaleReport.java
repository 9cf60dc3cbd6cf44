package dev.pulsecache.scale;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.pulsecache.bench.fault.FaultOutcome;
import dev.pulsecache.bench.report.ObjectiveOutcome;
import dev.pulsecache.checker.CheckReport;
import dev.pulsecache.workload.Objective;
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
 * The result of a run; docs/internals/scale-simulation.md describes its fields.
 *
 * @param check null if the replies were not checked
 */
record ScaleReport(
    String workload,
    String codec,
    double scale,
    double keyShare,
    long seed,
    int processCount,
    int hostCount,
    @JsonUnwrapped Summary scored,
    Breakdown breakdown,
    Idle idle,
    List<Summary> timeline,
    List<ObjectiveOutcome> objectives,
    List<FaultOutcome> faults,
    @Nullable Check check) {
  private static final int BUSIEST_PROCESS_COUNT = 10;

  /** The scored period in detail. Each map is in descending order. */
  record Breakdown(
      Map<String, Double> framesPerRequestByType,
      Map<String, Double> framesPerRequestByEdge,
      Map<String, Double> remoteCallsPerRequestByEdge,
      Map<String, Double> writesBetweenHostsPerRequestByEdge,
      Map<String, Double> packetsPerRequestByKind,
      Map<String, Long> linkCountByEdge,
      Map<String, ServiceUsage.Totals> usageByService,
      Map<String, Double> evictionsPerRequestByService,
      Spread framesPerHostPerSecond,
      Spread writesToOtherHostsPerHostPerSecond,
      Spread packetsPerHostPerSecond,
      Map<String, Double> packetsPerSecondOfBusiestHosts,
      Map<String, Double> utilizationOfBusiestHosts,
      Map<String, Double> coresOfBusiestProcesses) {
    static Breakdown summarize(Period period, Map<String, Long> linkCountsByEdge) {
      return new Breakdown(
          sortDescending(period.frameCountsByType, period::divideByRequests, Integer.MAX_VALUE),
          sortDescending(period.frameCountsByEdge, period::divideByRequests, Integer.MAX_VALUE),
          sortDescending(period.callCountsByEdge, period::divideByRequests, Integer.MAX_VALUE),
          sortDescending(period.packetCountsByEdge, period::divideByRequests, Integer.MAX_VALUE),
          sortDescending(period.packetCountsByKind, period::divideByRequests, Integer.MAX_VALUE),
          sortDescending(linkCountsByEdge, count -> count, Integer.MAX_VALUE),
          ServiceUsage.summarize(period),
          sortDescending(
              period.evictionCountsByService, period::divideByRequests, Integer.MAX_VALUE),
          Spread.summarize(period, period.frameCountsByHost),
          Spread.summarize(period, period.packetCountsByHost),
          Spread.summarize(period, period.sentPacketCountsByHost),
          sortDescending(period.sentPacketCountsByHost, period::toRate, BUSIEST_PROCESS_COUNT),
          sortDescending(
              period.busyNsPerCoreByHost,
              busyNs -> period.toRate(busyNs) / 1e9,
              BUSIEST_PROCESS_COUNT),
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

  /** Adds the checker's verdict, and the saved calls, which need its count of uncached runs. */
  ScaleReport withCheck(CheckReport result) {
    double uncachedRunsPerRequest =
        (double) result.countUncachedHandlerRuns(0, Integer.MAX_VALUE)
            / Math.max(1, result.replyCount());
    return new ScaleReport(
        workload,
        codec,
        scale,
        keyShare,
        seed,
        processCount,
        hostCount,
        scored,
        breakdown,
        idle,
        timeline,
        objectives.stream()
            .map(objective -> scoreCallsSaved(objective, uncachedRunsPerRequest))
            .toList(),
        faults,
        new Check(
            result.replyCount(),
            result.checkedCount(),
            result.getViolationCount(),
            result.examples()));
  }

  private ObjectiveOutcome scoreCallsSaved(
      ObjectiveOutcome objective, double uncachedRunsPerRequest) {
    Objective.Metric metric = Objective.Metric.MIN_CALLS_SAVED;
    List<Summary> rows =
        timeline.stream()
            .filter(
                row ->
                    row.endS() > objective.windowS().getFirst()
                        && row.startS() < objective.windowS().getLast())
            .toList();
    long successCount = rows.stream().mapToLong(Summary::successCount).sum();
    if (!objective.name().equals(metric.getFieldName()) || successCount == 0) {
      return objective;
    }
    double value =
        1
            - rows.stream().mapToDouble(Summary::handlerRunCount).sum()
                / (successCount * uncachedRunsPerRequest);
    return new ObjectiveOutcome(
        objective.stream(),
        objective.name(),
        objective.limit(),
        value,
        metric.isMet(value, objective.limit()),
        objective.windowS());
  }
}
