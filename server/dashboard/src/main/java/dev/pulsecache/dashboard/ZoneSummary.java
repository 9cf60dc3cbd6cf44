package dev.pulsecache.dashboard;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.pulsecache.dashboard.ProcessMonitor.Health;
import java.util.Collections;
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
    long drainedCount,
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
    List<Health> healths =
        monitors.stream().map(monitor -> monitor.getReading().getHealth()).toList();
    return new ZoneSummary(
        name,
        monitors.size(),
        Collections.frequency(healths, Health.UNREACHABLE),
        Collections.frequency(healths, Health.NOT_READY),
        Collections.frequency(healths, Health.DRAINED),
        monitors.stream().filter(ProcessMonitor::isLeader).count(),
        new ClusterView(figures, figures, monitors, calledServices).summarizeCluster());
  }
}
