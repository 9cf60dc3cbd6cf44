package dev.pulsecache.dashboard;

import dev.pulsecache.config.CacheModes;
import dev.pulsecache.runtime.handler.Authenticator;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The figures of all processes, summed by service, by endpoint and by call-graph edge. */
final class ClusterFigures {
  /** The figures of whole processes. */
  final Map<String, Figures> byService = new TreeMap<>();

  /** The {@code request_*} figures of an endpoint's instances, and its callers' {@code call_*}. */
  final Map<String, Figures> byEndpoint = new TreeMap<>();

  /** The {@code call_*} figures by calling service, then by called endpoint. */
  final Map<String, Map<String, Figures>> byCaller = new TreeMap<>();

  static ClusterFigures sumProcesses(List<ProcessMonitor> monitors) {
    var sum = new ClusterFigures();
    for (ProcessMonitor monitor : monitors) {
      Map<Figure, Double> rates = monitor.getReading().rates();
      if (rates != null) {
        rates.forEach((figure, value) -> sum.addFigure(monitor.getService(), figure, value));
      }
    }
    return sum;
  }

  static ClusterFigures computeMean(Collection<ClusterFigures> polls) {
    var mean = new ClusterFigures();
    double weight = 1.0 / polls.size();
    for (ClusterFigures poll : polls) {
      addAll(mean.byService, poll.byService, weight);
      addAll(mean.byEndpoint, poll.byEndpoint, weight);
      poll.byCaller.forEach((caller, calls) -> addAll(mean.getCalls(caller), calls, weight));
    }
    return mean;
  }

  static Figures sumAll(Collection<Figures> parts) {
    var sum = new Figures();
    parts.forEach(part -> sum.addAll(part, 1));
    return sum;
  }

  /** Returns the endpoints of {@code service}, with their figures. */
  Map<String, Figures> getEndpoints(String service) {
    return selectEndpoints(byEndpoint, service);
  }

  /** Like {@link #getEndpoints}, but counts an authentication only if its request ends with it. */
  Map<String, Figures> getRequestedEndpoints(String service) {
    Map<String, Figures> endpoints = getEndpoints(service);
    endpoints.computeIfPresent(
        Authenticator.getEndpointName(service), (_, figures) -> selectFailures(figures));
    return endpoints;
  }

  private static Figures selectFailures(Figures figures) {
    Map<String, Double> ratesByStatus = figures.getByQualifier("request_misses_total");
    ratesByStatus.remove("ok");
    var failures = new Figures();
    ratesByStatus.forEach((status, rate) -> failures.add("request_misses_total:" + status, rate));
    return failures;
  }

  static Map<String, Figures> selectEndpoints(Map<String, Figures> endpoints, String service) {
    Map<String, Figures> selected = new TreeMap<>(endpoints);
    selected.keySet().removeIf(endpoint -> !CacheModes.getService(endpoint).equals(service));
    return selected;
  }

  boolean isWrite(String endpoint) {
    Figures figures = byEndpoint.get(endpoint);
    return endpoint.equals(Figure.STORE + ".write")
        || (figures != null && figures.get("endpoint_mode:write") > 0);
  }

  private void addFigure(String service, Figure figure, double value) {
    if (figure.endpoint().isEmpty()) {
      getFigures(byService, service).add(figure.name(), value);
      return;
    }
    getFigures(byEndpoint, figure.endpoint()).add(figure.name(), value);
    if (figure.name().startsWith("call_")) {
      getFigures(getCalls(service), figure.endpoint()).add(figure.name(), value);
    }
  }

  private Map<String, Figures> getCalls(String caller) {
    return byCaller.computeIfAbsent(caller, _ -> new TreeMap<>());
  }

  private static void addAll(Map<String, Figures> sums, Map<String, Figures> parts, double weight) {
    parts.forEach((name, part) -> getFigures(sums, name).addAll(part, weight));
  }

  private static Figures getFigures(Map<String, Figures> figuresByName, String name) {
    return figuresByName.computeIfAbsent(name, _ -> new Figures());
  }
}
