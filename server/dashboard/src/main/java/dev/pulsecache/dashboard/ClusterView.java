package dev.pulsecache.dashboard;

import dev.pulsecache.config.CacheModes;
import dev.pulsecache.config.InstanceConfig;
import dev.pulsecache.http.CacheRoutes;
import dev.pulsecache.http.CacheRoutes.HotKeyReport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Derives what the page shows from the figures of one period. Rates are per second. */
final class ClusterView {
  /**
   * The headline figures of the cluster or of one service.
   *
   * @param savedRunRate handler runs that hits have saved, at every level beneath them
   * @param savedShare of the handler runs that there would be without the cache
   * @param silentCount entry processes that do not answer. Nobody counts their clients' requests,
   *     errors and stalls, so those figures are then lower bounds.
   * @param stalledCount see {@link ProcessMonitor.Reading#stalledCount}. The other figures count a
   *     request only when it ends.
   */
  record Summary(
      Traffic traffic,
      long silentCount,
      long stalledCount,
      double savedRunRate,
      @Nullable Double savedShare) {}

  record Service(
      String name,
      int processCount,
      Traffic traffic,
      double revokedResultRate,
      double evictionRate,
      double maxResultBudgetShare,
      double maxDependencyBudgetShare) {}

  record Edge(String caller, String callee, Traffic traffic) {}

  /** {@code missRates} is by unsaved reason, or by fill cause for the misses that were saved. */
  record Endpoint(
      String name,
      String service,
      Set<String> modes,
      Traffic traffic,
      Map<String, Double> missRates) {}

  private final ClusterFigures figures;
  private final ClusterFigures latestFigures;
  private final Set<String> calledServices;
  private final Map<String, List<ProcessMonitor>> monitorsByService = new TreeMap<>();

  /** Modes come from {@code latestFigures}, and rates from {@code figures}. */
  ClusterView(
      ClusterFigures figures,
      ClusterFigures latestFigures,
      List<ProcessMonitor> monitors,
      Set<String> calledServices) {
    this.calledServices = calledServices;
    this.figures = figures;
    this.latestFigures = latestFigures;
    for (ProcessMonitor monitor : monitors) {
      monitorsByService.computeIfAbsent(monitor.getService(), _ -> new ArrayList<>()).add(monitor);
    }
  }

  Set<String> getServiceNames() {
    return monitorsByService.keySet();
  }

  Summary summarizeCluster() {
    Map<String, Figures> entryEndpoints = new TreeMap<>();
    List<ProcessMonitor> entryMonitors = new ArrayList<>();
    monitorsByService.forEach(
        (name, monitors) -> {
          if (isEntry(monitors.getFirst())) {
            entryMonitors.addAll(monitors);
            entryEndpoints.putAll(figures.getRequestedEndpoints(name));
          }
        });
    Traffic traffic =
        hasUnknownTraffic(entryMonitors)
            ? Traffic.UNKNOWN
            : Traffic.ofRequests(entryEndpoints, figures::isWrite);
    return createSummary(traffic, entryMonitors, figures.byEndpoint);
  }

  Summary summarizeService(String name) {
    return createSummary(
        getTraffic(name),
        monitorsByService.getOrDefault(name, List.of()),
        figures.getEndpoints(name));
  }

  Figures sumProcessFigures() {
    return ClusterFigures.sumAll(figures.byService.values());
  }

  List<Service> listServices() {
    List<Service> services = new ArrayList<>();
    monitorsByService.forEach(
        (name, monitors) -> {
          Figures sums = figures.byService.getOrDefault(name, new Figures());
          services.add(
              new Service(
                  name,
                  monitors.size(),
                  getTraffic(name),
                  sums.get("revoked_results_total"),
                  sums.get("evictions_total"),
                  getMaxBudgetShare(monitors, "result"),
                  getMaxBudgetShare(monitors, "dependency")));
        });
    return services;
  }

  /** Returns an edge for each of {@code calleesByCaller}, also if it has no traffic now. */
  List<Edge> listEdges(Map<String, Set<String>> calleesByCaller) {
    List<Edge> edges = new ArrayList<>();
    calleesByCaller.forEach(
        (caller, callees) -> {
          Map<String, Figures> calls = figures.byCaller.getOrDefault(caller, Map.of());
          for (String callee : callees) {
            if (getServiceNames().containsAll(List.of(caller, callee))) {
              edges.add(
                  new Edge(
                      caller,
                      callee,
                      Traffic.ofCalls(
                          ClusterFigures.selectEndpoints(calls, callee), figures::isWrite)));
            }
          }
        });
    return edges;
  }

  List<Endpoint> listEndpoints() {
    List<Endpoint> endpoints = new ArrayList<>();
    figures.byEndpoint.forEach(
        (name, values) -> {
          Figures latest = latestFigures.byEndpoint.getOrDefault(name, new Figures());
          Set<String> modes = new TreeSet<>(latest.getByQualifier("endpoint_mode").keySet());
          // An endpoint has no mode if no instance reports it: the store, or an unreachable
          // service.
          String side = modes.isEmpty() ? "call" : "request";
          Map<String, Figures> selection = Map.of(name, values);
          String service = CacheModes.getService(name);
          Traffic traffic =
              modes.isEmpty()
                  ? Traffic.ofCalls(selection, figures::isWrite)
                  : Traffic.ofRequests(selection, figures::isWrite);
          endpoints.add(
              new Endpoint(
                  name,
                  service,
                  figures.isWrite(name) ? Set.of("write") : modes,
                  hasUnknownTraffic(monitorsByService.getOrDefault(service, List.of()))
                      ? Traffic.UNKNOWN
                      : traffic,
                  figures.isWrite(name) ? Map.of() : getMissRates(values, side)));
        });
    return endpoints;
  }

  List<HotKeyReport> listHotKeys() {
    return monitorsByService.getOrDefault(Figure.STORE, List.of()).stream()
        .map(monitor -> monitor.getReading().scrape())
        .filter(Objects::nonNull)
        .flatMap(scrape -> scrape.hotKeys().stream())
        .sorted(Comparator.comparingDouble(HotKeyReport::writeRate).reversed())
        .limit(CacheRoutes.MAX_HOT_KEY_COUNT)
        .toList();
  }

  private Traffic getTraffic(String service) {
    if (hasUnknownTraffic(monitorsByService.getOrDefault(service, List.of()))) {
      return Traffic.UNKNOWN;
    }
    // Only callers count the requests to the store, and to a service that does not answer.
    return service.equals(Figure.STORE) || !latestFigures.byService.containsKey(service)
        ? Traffic.ofCalls(figures.getEndpoints(service), figures::isWrite)
        : Traffic.ofRequests(figures.getRequestedEndpoints(service), figures::isWrite);
  }

  /** Clients reach the entry services, and those that nothing in the cluster calls. */
  private boolean isEntry(ProcessMonitor monitor) {
    return monitor.process instanceof InstanceConfig instance
        && (instance.httpAddress() != null || !calledServices.contains(instance.service()));
  }

  private boolean hasUnknownTraffic(List<ProcessMonitor> monitors) {
    List<ProcessMonitor.Reading> readings =
        monitors.stream().filter(this::isEntry).map(ProcessMonitor::getReading).toList();
    return !readings.isEmpty() && readings.stream().allMatch(reading -> reading.rates() == null);
  }

  private Summary createSummary(
      Traffic traffic, List<ProcessMonitor> monitors, Map<String, Figures> endpoints) {
    Figures sums = ClusterFigures.sumAll(endpoints.values());
    double savedRate = sums.get("request_saved_runs_total") + sums.get("call_saved_runs_total");
    double uncachedRate = savedRate + sums.get("handler_runs_total");
    return new Summary(
        traffic,
        monitors.stream().filter(this::isEntry).filter(ProcessMonitor::isSilent).count(),
        monitors.stream().mapToLong(monitor -> monitor.getReading().stalledCount()).sum(),
        savedRate,
        uncachedRate > 0 && traffic.rate() != null ? savedRate / uncachedRate : null);
  }

  private static Map<String, Double> getMissRates(Figures values, String side) {
    Map<String, Double> rates = values.getByQualifier(side + "_unsaved_total");
    rates.putAll(values.getByQualifier(side + "_fills_total"));
    return rates;
  }

  private static double getMaxBudgetShare(List<ProcessMonitor> monitors, String budget) {
    return monitors.stream()
        .map(ProcessMonitor::getReading)
        .mapToDouble(
            reading ->
                reading.getGauge(budget + "_bytes")
                    / Math.max(1, reading.getGauge(budget + "_budget_bytes")))
        .max()
        .orElse(0);
  }
}
