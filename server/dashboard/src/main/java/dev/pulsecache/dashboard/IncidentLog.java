package dev.pulsecache.dashboard;

import dev.pulsecache.config.CacheModes;
import dev.pulsecache.config.ReplicaConfig;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What is failing or has failed recently, and since when. Not thread-safe. */
final class IncidentLog {
  /** A condition that returns within this time continues its incident. */
  private static final long MAX_GAP_MS = 7000;

  private static final int MAX_ENDED_COUNT = 200;

  /** In the order in which the page lists them: causes before their effects. */
  enum Kind {
    MEMBERSHIP_UNKNOWN,
    ZONE_DOWN,
    NO_QUORUM,
    NO_LEADER,
    LEADER_AWAITED,
    UNREACHABLE,
    NOT_READY,
    AUDIT_FAILED,
    WRITES_WAITED,
    REQUESTS_STALLED,
    REQUESTS_FAILING,
    LEASE_OVERDUE,
    LEADER_CHANGED,
    DRAINED,
    WARMING_UP
  }

  /** {@code service} is the one that has the fault, or empty if that is unknown. */
  record Condition(Kind kind, String service, String subject) {}

  record Incident(Condition condition, long firstSeenMs, long lastSeenMs, boolean isActive) {}

  private final Map<Condition, Incident> activeIncidents = new HashMap<>();
  private final List<Incident> endedIncidents = new ArrayList<>();
  private final Map<Integer, ProcessMonitor> lastLeadersByShard = new HashMap<>();
  private long nowMs;

  /** Records one poll, and drops the incidents that ended before {@code oldestMs}. */
  void recordPoll(
      List<ProcessMonitor> monitors,
      ClusterFigures figures,
      List<ZoneSummary> zones,
      @Nullable String listingFailure,
      long timeMs,
      long oldestMs) {
    nowMs = timeMs;
    if (listingFailure != null) {
      recordCondition(Kind.MEMBERSHIP_UNKNOWN, "", listingFailure);
    }
    zones.stream()
        .filter(zone -> 2 * zone.unreachableCount() > zone.processCount())
        .forEach(zone -> recordCondition(Kind.ZONE_DOWN, "", zone.name()));
    checkProcesses(monitors);
    checkShards(monitors);
    ClusterFigures.sumAll(figures.byService.values())
        .getByQualifier("awaited_grants_total")
        .keySet()
        .forEach(holder -> recordCondition(Kind.WRITES_WAITED, "", holder));
    checkEndpoints(figures);
    for (Incident incident : List.copyOf(activeIncidents.values())) {
      if (nowMs - incident.lastSeenMs > MAX_GAP_MS) {
        activeIncidents.remove(incident.condition);
        endedIncidents.addFirst(
            new Incident(incident.condition, incident.firstSeenMs, incident.lastSeenMs, false));
      }
    }
    while (endedIncidents.size() > MAX_ENDED_COUNT
        || (!endedIncidents.isEmpty() && endedIncidents.getLast().lastSeenMs < oldestMs)) {
      endedIncidents.removeLast();
    }
  }

  /** Returns the active incidents by kind and age, then the ended ones from the most recent. */
  List<Incident> listIncidents() {
    List<Incident> incidents = new ArrayList<>(activeIncidents.values());
    incidents.sort(
        Comparator.comparing((Incident incident) -> incident.condition.kind)
            .thenComparingLong(Incident::firstSeenMs)
            .thenComparing(incident -> incident.condition.subject));
    incidents.addAll(endedIncidents);
    return incidents;
  }

  private void checkProcesses(List<ProcessMonitor> monitors) {
    for (ProcessMonitor monitor : monitors) {
      ProcessMonitor.Reading reading = monitor.getReading();
      String id = monitor.process.id();
      switch (reading.getHealth()) {
        case UNREACHABLE -> recordCondition(Kind.UNREACHABLE, monitor.getService(), id);
        case NOT_READY -> recordCondition(Kind.NOT_READY, monitor.getService(), id);
        case DRAINED -> recordCondition(Kind.DRAINED, "", id);
        case WARMING_UP -> recordCondition(Kind.WARMING_UP, "", id);
        case READY -> {}
      }
      // The fault is that of a callee or of the network, and not of this service.
      if (reading.stalledCount() > 0) {
        recordCondition(Kind.REQUESTS_STALLED, "", monitor.getService());
      }
      if (reading.getGauge("late_links") > 0) {
        recordCondition(Kind.LEASE_OVERDUE, "", monitor.getService());
      }
    }
  }

  private void checkShards(List<ProcessMonitor> monitors) {
    Map<Integer, List<ProcessMonitor>> replicasByShard = new TreeMap<>();
    for (ProcessMonitor monitor : monitors) {
      if (monitor.process instanceof ReplicaConfig replica) {
        replicasByShard.computeIfAbsent(replica.shardIndex(), _ -> new ArrayList<>()).add(monitor);
      }
    }
    replicasByShard.forEach(
        (shard, replicas) -> {
          checkLeader(shard, replicas);
          var readings = replicas.stream().map(ProcessMonitor::getReading).toList();
          if (2 * readings.stream().filter(ProcessMonitor.Reading::isUnreachable).count()
              >= readings.size()) {
            recordCondition(Kind.NO_QUORUM, Figure.STORE, "shard " + shard);
          } else if (readings.stream()
              .allMatch(
                  reading ->
                      reading.getGauge("store_leader") == 0
                          && (reading.isUnreachable() || reading.scrape() != null))) {
            recordCondition(Kind.NO_LEADER, Figure.STORE, "shard " + shard);
          }
        });
  }

  /** An election is usually over before the next poll, so only a comparison of polls shows it. */
  private void checkLeader(int shard, List<ProcessMonitor> replicas) {
    ProcessMonitor previous = lastLeadersByShard.get(shard);
    if (previous != null && !replicas.contains(previous)) {
      previous = null;
    } else if (previous != null && previous.isLeader()) {
      return;
    }
    ProcessMonitor leader =
        replicas.stream().filter(ProcessMonitor::isLeader).findAny().orElse(null);
    if (leader != null) {
      lastLeadersByShard.put(shard, leader);
    }
    if (previous == null) {
      return;
    }
    String previousId = previous.process.id();
    // One late scrape of a replica that may still lead is no incident.
    if (leader == null ? previous.getReading().isUnreachable() : previous.isSilent()) {
      recordCondition(Kind.LEADER_AWAITED, Figure.STORE, previousId);
    }
    if (leader != null) {
      recordCondition(Kind.LEADER_CHANGED, "", previousId + " → " + leader.process.id());
    }
  }

  private void checkEndpoints(ClusterFigures figures) {
    figures.byEndpoint.forEach(
        (endpoint, values) -> {
          if (values.get("audit_failed") > 0) {
            recordCondition(Kind.AUDIT_FAILED, CacheModes.getService(endpoint), endpoint);
          }
          // Only its callers count the failures of an endpoint that does not answer.
          Map<String, Figures> selection = Map.of(endpoint, values);
          if (!Traffic.ofRequests(selection, figures::isWrite).errorRates().isEmpty()
              || !Traffic.ofCalls(selection, figures::isWrite).errorRates().isEmpty()) {
            recordCondition(Kind.REQUESTS_FAILING, "", endpoint);
          }
        });
  }

  private void recordCondition(Kind kind, String service, String subject) {
    var condition = new Condition(kind, service, subject);
    Incident earlier = activeIncidents.get(condition);
    activeIncidents.put(
        condition,
        new Incident(condition, earlier == null ? nowMs : earlier.firstSeenMs, nowMs, true));
  }
}
