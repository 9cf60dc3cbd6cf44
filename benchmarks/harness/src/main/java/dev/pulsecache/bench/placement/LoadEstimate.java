package dev.pulsecache.bench.placement;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.bench.load.Balancing;
import dev.pulsecache.config.ClusterConfig;
import dev.pulsecache.workload.Overrides;
import dev.pulsecache.workload.StreamSpec;
import dev.pulsecache.workload.Workload;
import dev.pulsecache.workload.WorkloadEditor;
import dev.pulsecache.workload.WorkloadFile;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The cores that each process and each link is expected to use at a workload's peak. The costs are
 * those of the virtual machines in journal/placement.md; only their ratios matter.
 */
public final class LoadEstimate {
  private static final double MAX_ARRIVAL_COUNT = 50_000;

  /**
   * The share of the requests that find cold caches after a zone's loss. Hosts are fullest then,
   * and misses load other services than hits do.
   */
  private static final double COLD_SHARE = 0.2;

  private static final double HANDLER_RUN_CPU_S = 5e-6;

  // The CPU time at each end of a link.
  private static final double EXCHANGE_CPU_S = 5e-6;
  private static final double PACKET_PAIR_CPU_S = 100e-6;
  private static final double WAKE_UP_CPU_S = 200e-6;

  // Exchanges within these times share their packets, or a wake-up of their process.
  private static final double LINK_BATCH_INTERVAL_S = 3e-3;
  private static final double WAKE_UP_INTERVAL_S = 500e-6;

  /** What the packets of a link cost each of its hosts, unless both ends are on one. */
  final Map<Flow.Exchanges, Double> linkLoads = new LinkedHashMap<>();

  private final Map<ProcessId, Double> processLoads = new HashMap<>();

  /** {@code rates} has the amount of each flow per second. */
  LoadEstimate(Map<Flow, Double> rates) {
    Map<ProcessId, Double> packetRates = new HashMap<>();
    rates.forEach(
        (flow, rate) -> {
          switch (flow) {
            case Flow.HandlerRuns(ProcessId process) -> addLoad(process, rate * HANDLER_RUN_CPU_S);
            case Flow.HandlerTime(ProcessId process) -> addLoad(process, rate);
            case Flow.Exchanges link -> {
              double packetRate =
                  link.caller().isInstance() ? computeBatchRate(rate, LINK_BATCH_INTERVAL_S) : rate;
              linkLoads.put(link, packetRate * PACKET_PAIR_CPU_S);
              for (ProcessId process : List.of(link.caller(), link.callee())) {
                addLoad(process, rate * EXCHANGE_CPU_S);
                packetRates.merge(process, packetRate, Double::sum);
              }
            }
          }
        });
    packetRates.forEach(
        (process, rate) ->
            addLoad(process, computeBatchRate(rate, WAKE_UP_INTERVAL_S) * WAKE_UP_CPU_S));
  }

  /**
   * Takes two samples of the traffic. One has merged keys, so that few requests warm its caches; it
   * gives the totals by service. The other has all keys, and divides those totals among the
   * instances.
   */
  public static LoadEstimate sampleWorkload(
      WorkloadFile file, ClusterConfig config, Balancing balancing, boolean isCaching) {
    Workload workload = file.workload();
    double totalRate = workload.streams().stream().mapToDouble(StreamSpec::getPeakRate).sum();
    if (totalRate == 0) {
      return new LoadEstimate(Map.of());
    }
    var coldSample = new TrafficSample(workload, workload.streams(), config, balancing, isCaching);
    Map<Flow, Double> rates =
        coldSample.runArrivals(
            (long) Math.clamp(workload.countArrivals() / 2, 1, MAX_ARRIVAL_COUNT));
    long arrivalCount = coldSample.getArrivalCount();
    var editor = new WorkloadEditor(file);
    editor.mergeKeys(2 * arrivalCount / workload.countArrivals());
    Workload merged =
        editor.createFile(new Overrides(workload.scale(), 1, 1, null, null)).workload();
    var warmSample = new TrafficSample(workload, merged.streams(), config, balancing, isCaching);
    warmSample.runArrivals(arrivalCount);
    var warmTotals = sumByRoles(warmSample.runArrivals(arrivalCount));
    var coldTotals = sumByRoles(rates);
    rates.keySet().removeIf(flow -> !coldTotals.containsKey(flow.listRoles()));
    double coldShare = config.zones().getCount() < 2 ? 0 : COLD_SHARE;
    rates.replaceAll(
        (flow, amount) -> {
          double warmRatio =
              warmTotals.getOrDefault(flow.listRoles(), 0.0)
                  / requireNonNull(coldTotals.get(flow.listRoles()));
          return totalRate * amount * (coldShare + (1 - coldShare) * warmRatio);
        });
    return new LoadEstimate(rates);
  }

  private static Map<List<String>, Double> sumByRoles(Map<Flow, Double> amounts) {
    Map<List<String>, Double> totals = new HashMap<>();
    // Handler time scales with the runs, whose cost only the sample with all keys shows.
    amounts.forEach(
        (flow, amount) -> {
          if (!(flow instanceof Flow.HandlerTime)) {
            totals.merge(flow.listRoles(), amount, Double::sum);
          }
        });
    return totals;
  }

  private static double computeBatchRate(double rate, double intervalS) {
    return rate / (1 + rate * intervalS);
  }

  private void addLoad(ProcessId process, double load) {
    processLoads.merge(process, load, Double::sum);
  }

  /** Returns the load of a process without that of its packets. */
  double getProcessLoad(ProcessId process) {
    return processLoads.getOrDefault(process, 0.0);
  }
}
