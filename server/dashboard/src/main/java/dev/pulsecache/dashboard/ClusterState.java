package dev.pulsecache.dashboard;

import dev.pulsecache.config.CacheModes;
import dev.pulsecache.config.InstanceConfig;
import dev.pulsecache.config.ProcessConfig;
import dev.pulsecache.http.CacheRoutes.HotKeyReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates one poll by service. The public fields are the JSON document that the page renders.
 * Metrics are summed over labels and processes, and counters become rates per second.
 */
final class ClusterState {
  /** The node for all shards, and the prefix of their endpoint names. */
  private static final String STORE = "$store";

  static final class Service {
    public int processCount;
    public final List<String> unreachableIds = new ArrayList<>();
    public final Set<String> auditFailures = new TreeSet<>();
    public final Map<String, Double> metrics = new TreeMap<>();

    /** The {@code call_*} metrics by called service. */
    public final Map<String, Map<String, Double>> callees = new TreeMap<>();

    /** By budget, the highest used share in any process. */
    public final Map<String, Double> maxBudgetShares = new TreeMap<>();
  }

  public final String clusterName;
  public final Map<String, Service> services = new TreeMap<>();
  public final List<HotKeyReport> hotKeys = new ArrayList<>();

  ClusterState(String clusterName) {
    this.clusterName = clusterName;
  }

  /** Adds one process. A null {@code scrape} means that it did not answer. */
  void addProcess(ProcessConfig process, @Nullable Scrape scrape, @Nullable Scrape previous) {
    String serviceName = process instanceof InstanceConfig instance ? instance.service() : STORE;
    Service service = services.computeIfAbsent(serviceName, _ -> new Service());
    service.processCount++;
    if (scrape == null) {
      service.unreachableIds.add(process.id());
      return;
    }
    hotKeys.addAll(scrape.hotKeys());
    for (Map.Entry<MetricSeries, Double> sample : scrape.samples().entrySet()) {
      if (sample.getValue() > 0) {
        addSample(service, sample.getKey(), scrape.getValueOrRate(sample.getKey(), previous));
      }
    }
    for (String budget : List.of("result", "dependency")) {
      Double usedBytes = scrape.samples().get(new MetricSeries(budget + "_bytes", Map.of()));
      Double maxBytes = scrape.samples().get(new MetricSeries(budget + "_budget_bytes", Map.of()));
      if (usedBytes != null && maxBytes != null && maxBytes > 0) {
        service.maxBudgetShares.merge(budget, usedBytes / maxBytes, Math::max);
      }
    }
  }

  private static void addSample(Service service, MetricSeries series, double value) {
    String reason = series.getLabel("reason");
    String name = reason.isEmpty() ? series.name() : series.name() + ":" + reason;
    String endpoint = series.getLabel("endpoint");
    service.metrics.merge(name, value, Double::sum);
    if (name.equals("audit_failed")) {
      service.auditFailures.add(endpoint);
    } else if (name.startsWith("call_") && !endpoint.isEmpty()) {
      String callee = endpoint.startsWith(STORE) ? STORE : CacheModes.getService(endpoint);
      service.callees.computeIfAbsent(callee, _ -> new TreeMap<>()).merge(name, value, Double::sum);
    }
  }
}
