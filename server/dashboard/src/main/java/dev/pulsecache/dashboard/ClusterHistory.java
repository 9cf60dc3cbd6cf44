package dev.pulsecache.dashboard;

import dev.pulsecache.config.CacheModes;
import dev.pulsecache.http.CacheRoutes.HotKeyReport;
import dev.pulsecache.protocol.FillCause;
import dev.pulsecache.protocol.UnsavedReason;
import dev.pulsecache.runtime.NodeDiagnostics;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The recent polls of a cluster, from which the page's documents are made. Not thread-safe. */
final class ClusterHistory {
  static final Duration POLL_INTERVAL = Duration.ofSeconds(2);

  private static final long RETENTION_MS = Duration.ofMinutes(15).toMillis();

  /** The figures of the tables are means over this many polls. */
  static final int WINDOW_POLL_COUNT = 5;

  /** The name under which the cluster's own series is kept. */
  private static final String CLUSTER = "";

  /** One poll in the charts. The components are those of {@link ClusterView.Summary}. */
  record Point(
      long timeMs,
      long silentCount,
      @Nullable Double rate,
      @Nullable Double errorRate,
      @Nullable Double hitShare,
      @Nullable Double savedShare,
      @Nullable Double readP50Ms,
      @Nullable Double readP99Ms,
      @Nullable Double writeP99Ms) {}

  /**
   * The JSON document that the page renders. {@code summary} and {@code history} are those of the
   * selected service, if there is one.
   *
   * @param summary null until every reachable process has been scraped twice
   */
  record State(
      String clusterName,
      long timeMs,
      long scrapeIntervalS,
      ClusterView.@Nullable Summary summary,
      List<Point> history,
      Map<String, Double> totals,
      List<IncidentLog.Incident> incidents,
      List<ZoneSummary> zones,
      List<ClusterView.Service> services,
      List<ClusterView.Edge> edges,
      List<ClusterView.Endpoint> endpoints,
      List<HotKeyReport> hotKeys,
      Map<String, String> writtenKeysByEndpoint,
      Map<String, String> reasonDescriptions) {}

  private final String clusterName;
  private final ClusterPoller poller;
  private final IncidentLog incidents = new IncidentLog();
  private final Deque<ClusterFigures> window = new ArrayDeque<>();
  private final Map<String, Deque<Point>> pointsByService = new HashMap<>();

  /** Edges are kept when their traffic ends, so that the layout stays the same. */
  private final Map<String, Set<String>> calleesByCaller = new TreeMap<>();

  private final Set<String> calledServices = new HashSet<>();
  private ClusterView view =
      new ClusterView(new ClusterFigures(), new ClusterFigures(), List.of(), Set.of());
  private List<ZoneSummary> zones = List.of();
  private long timeMs;

  ClusterHistory(String clusterName, ClusterPoller poller) {
    this.clusterName = clusterName;
    this.poller = poller;
  }

  void pollCluster() {
    timeMs = System.currentTimeMillis();
    List<ProcessMonitor> monitors = poller.pollProcesses();
    ClusterFigures figures = ClusterFigures.sumProcesses(monitors);
    monitors.forEach(this::addEarlierEdges);
    figures.byCaller.forEach(
        (caller, calls) -> calls.keySet().forEach(endpoint -> addEdge(caller, endpoint)));
    zones = ZoneSummary.listZones(monitors, calledServices);
    incidents.recordPoll(
        monitors, figures, zones, poller.getListingFailure(), timeMs, timeMs - RETENTION_MS);
    // Partial sums would look like a fall in traffic.
    if (window.isEmpty() && !monitors.stream().allMatch(ClusterHistory::isMeasured)) {
      view = new ClusterView(new ClusterFigures(), figures, monitors, calledServices);
      return;
    }
    var latest = new ClusterView(figures, figures, monitors, calledServices);
    addPoint(CLUSTER, latest.summarizeCluster());
    latest.getServiceNames().forEach(name -> addPoint(name, latest.summarizeService(name)));
    window.addLast(figures);
    if (window.size() > WINDOW_POLL_COUNT) {
      window.removeFirst();
    }
    view = new ClusterView(ClusterFigures.computeMean(window), figures, monitors, calledServices);
  }

  /** Returns the document for the whole cluster if {@code service} is empty. */
  State getState(String service) {
    ClusterView.Summary summary =
        service.equals(CLUSTER) ? view.summarizeCluster() : view.summarizeService(service);
    Map<String, String> reasonDescriptions = new HashMap<>();
    for (UnsavedReason reason : UnsavedReason.values()) {
      reasonDescriptions.put(
          reason.name().toLowerCase(Locale.ROOT),
          "not saved; " + NodeDiagnostics.describeReason(reason));
    }
    for (FillCause cause : FillCause.values()) {
      reasonDescriptions.put(
          cause.name().toLowerCase(Locale.ROOT), NodeDiagnostics.describeCause(cause));
    }
    return new State(
        clusterName,
        timeMs,
        poller.getCycleLength() * POLL_INTERVAL.toSeconds(),
        window.isEmpty() ? null : summary,
        List.copyOf(pointsByService.getOrDefault(service, new ArrayDeque<>())),
        view.sumProcessFigures().toMap(),
        incidents.listIncidents(),
        zones,
        view.listServices(),
        view.listEdges(calleesByCaller),
        view.listEndpoints(),
        view.listHotKeys(),
        poller.writtenKeys.findKeysByEndpoint(),
        reasonDescriptions);
  }

  private static boolean isMeasured(ProcessMonitor monitor) {
    ProcessMonitor.Reading reading = monitor.getReading();
    return reading.isUnreachable() || reading.rates() != null;
  }

  /** Only a first scrape shows the edges that have had no traffic since. */
  private void addEarlierEdges(ProcessMonitor monitor) {
    ProcessMonitor.Reading reading = monitor.getReading();
    Scrape scrape = reading.scrape();
    if (scrape != null && reading.rates() == null) {
      for (Figure figure : scrape.samples().keySet()) {
        if (figure.name().startsWith("call_") && !figure.endpoint().isEmpty()) {
          addEdge(monitor.getService(), figure.endpoint());
        }
      }
    }
  }

  private void addEdge(String caller, String endpoint) {
    String callee = CacheModes.getService(endpoint);
    if (!callee.equals(caller)) {
      calleesByCaller.computeIfAbsent(caller, _ -> new TreeSet<>()).add(callee);
      calledServices.add(callee);
    }
  }

  private void addPoint(String service, ClusterView.Summary summary) {
    Deque<Point> points = pointsByService.computeIfAbsent(service, _ -> new ArrayDeque<>());
    Traffic traffic = summary.traffic();
    points.addLast(
        new Point(
            timeMs,
            summary.silentCount(),
            traffic.rate(),
            traffic.errorRate(),
            traffic.hitShare(),
            summary.savedShare(),
            traffic.readP50Ms(),
            traffic.readP99Ms(),
            traffic.writeP99Ms()));
    while (points.getFirst().timeMs < timeMs - RETENTION_MS) {
      points.removeFirst();
    }
  }
}
