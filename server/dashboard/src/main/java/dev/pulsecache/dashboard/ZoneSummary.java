package dev.pulsecache.dashboard;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * One availability zone at the latest poll.
 *
 * @param summary the requests of the zone's entry processes
 */
record ZoneSummary(
    String name,
    int processCount,
    long unreachableCount,
    long notReadyCount,
    long leaderCount,
    ClusterView.Summary summary) {
  /** Returns an empty list if the cluster uses no zones. */
  static List<ZoneSummary> listZones(List<ProcessMonitor> monitors, Set<String> calledServices) {
    return monitors.stream()
        .filter(monitor -> monitor.process.zone() != null)
        .collect(
            groupingBy(
                monitor -> Objects.requireNonNull(monitor.process.zone()), TreeMap::new, toList()))
        .entrySet()
        .stream()
        .map(zone -> summarizeZone(zone.getKey(), zone.getValue(), calledServices))
        .toList();
  }

  private static ZoneSummary summarizeZone(
      String name, List<ProcessMonitor> monitors, Set<String> calledServices) {
    ClusterFigures figures = ClusterFigures.sumProcesses(monitors);
    var readings = monitors.stream().map(ProcessMonitor::getReading).toList();
    return new ZoneSummary(
        name,
        monitors.size(),
        readings.stream().filter(ProcessMonitor.Reading::isUnreachable).count(),
        readings.stream().filter(reading -> reading.getGauge("not_ready") > 0).count(),
        readings.stream().filter(reading -> reading.getGauge("store_leader") > 0).count(),
        new ClusterView(figures, figures, monitors, calledServices).summarizeCluster());
  }
}
