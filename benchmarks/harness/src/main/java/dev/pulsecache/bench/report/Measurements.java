package dev.pulsecache.bench.report;

import dev.pulsecache.bench.cluster.UsageLog;
import dev.pulsecache.bench.load.LoadStatistics;
import dev.pulsecache.bench.process.Metric;
import dev.pulsecache.bench.process.ProcessZones;
import dev.pulsecache.config.Zones;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The client-side and server-side measurements of a run. */
public record Measurements(LoadStatistics load, UsageLog servers, Zones zones) {
  /** Returns the figures that have been recorded so far. */
  public PeriodReport getPeriod(int startS, int endS) {
    double maxRevokedCount =
        IntStream.range(startS, endS)
            .mapToDouble(
                second -> servers.getUsage(second, second + 1).getValue(Metric.REVOKED_RESULTS))
            .max()
            .orElse(0);
    return PeriodReport.of(
        startS,
        endS,
        load.getWindow(startS, endS),
        servers.getUsage(startS, endS),
        Math.round(maxRevokedCount),
        getCpuCoresByZone(startS, endS));
  }

  private Map<String, Double> getCpuCoresByZone(int startS, int endS) {
    Map<String, Double> coresByZone = new LinkedHashMap<>();
    if (!zones.isEmpty()) {
      zones.names().forEach(zone -> coresByZone.put(zone, 0.0));
      getCpuCoresByProcess(startS, endS)
          .forEach(
              (id, cores) ->
                  coresByZone.merge(ProcessZones.findZone(zones, id), cores, Double::sum));
    }
    return coresByZone;
  }

  /** Like {@link #getPeriod}, once the servers have been sampled at {@code endS}. */
  public PeriodReport awaitPeriod(int startS, int endS) throws InterruptedException {
    servers.waitUntilComplete(endS);
    return getPeriod(startS, endS);
  }

  public Map<String, Double> getCpuCoresByProcess(int startS, int endS) {
    return getByProcess(Metric.CPU_TIME_NS, startS, endS, 1e9 * (endS - startS));
  }

  public Map<String, Double> getMaxPauseMsByProcess(int startS, int endS) {
    return getByProcess(Metric.COLLECTOR_PAUSE_NS, startS, endS, 1e6);
  }

  private Map<String, Double> getByProcess(Metric metric, int startS, int endS, double divisor) {
    Map<String, Double> values = new TreeMap<>();
    servers
        .getUsageBySource(startS, endS)
        .forEach((id, usage) -> values.put(id, usage.getValue(metric) / divisor));
    return values;
  }
}
