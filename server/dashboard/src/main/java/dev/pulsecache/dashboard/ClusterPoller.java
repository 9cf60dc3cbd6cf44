package dev.pulsecache.dashboard;

import dev.pulsecache.config.ProcessConfig;
import dev.pulsecache.config.ReplicaConfig;
import dev.pulsecache.http.AdminClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Scrapes a bounded number of processes per poll. A larger cluster is covered by a cycle of polls,
 * each of which takes an equal share of every service. Not thread-safe.
 */
final class ClusterPoller {
  static final int MAX_SCRAPES_PER_POLL = 400;

  /** A slower response is used by a later poll. */
  private static final long RESPONSE_WAIT_MS = 1000;

  final WrittenKeySampler writtenKeys;
  private final DashboardServer.ProcessSource processSource;
  private final AdminClient client;
  private final Map<String, Figure> figuresBySeries = new ConcurrentHashMap<>();
  private List<ProcessMonitor> monitors = List.of();
  private @Nullable String listingFailure;
  private int pollIndex;

  ClusterPoller(DashboardServer.ProcessSource processSource, AdminClient client) {
    this.processSource = processSource;
    this.client = client;
    this.writtenKeys = new WrittenKeySampler(client);
  }

  /** Returns the monitor of every process, after scraping those that are due. */
  List<ProcessMonitor> pollProcesses() {
    if (pollIndex == 0) {
      updateMembership();
    }
    // The replicas of a shard are compared with each other, so their readings must be recent.
    Set<Integer> shardsWithLeader =
        monitors.stream()
            .filter(ProcessMonitor::isLeader)
            .map(monitor -> ((ReplicaConfig) monitor.process).shardIndex())
            .collect(Collectors.toSet());
    int cycleLength = getCycleLength();
    List<CompletableFuture<?>> scrapes = new ArrayList<>();
    for (int index = 0; index < monitors.size(); index++) {
      ProcessMonitor monitor = monitors.get(index);
      if (index % cycleLength == pollIndex
          || (monitor.process instanceof ReplicaConfig replica
              && !shardsWithLeader.contains(replica.shardIndex()))) {
        scrapes.add(monitor.startScrape(client, figuresBySeries));
      }
    }
    pollIndex = (pollIndex + 1) % cycleLength;
    CompletableFuture.allOf(scrapes.toArray(CompletableFuture<?>[]::new))
        .completeOnTimeout(null, RESPONSE_WAIT_MS, TimeUnit.MILLISECONDS)
        .join();
    monitors.forEach(ProcessMonitor::finishPoll);
    writtenKeys.requestSamples(monitors);
    return monitors;
  }

  /** Returns the number of polls between two scrapes of one process. */
  int getCycleLength() {
    return Math.max(1, Math.ceilDiv(monitors.size(), MAX_SCRAPES_PER_POLL));
  }

  /** Returns why the membership may be out of date, or null. */
  @Nullable String getListingFailure() {
    return listingFailure;
  }

  private void updateMembership() {
    Map<ProcessConfig, ProcessMonitor> known = new HashMap<>();
    monitors.forEach(monitor -> known.put(monitor.process, monitor));
    try {
      monitors =
          processSource.listProcesses().stream()
              .map(process -> known.computeIfAbsent(process, ProcessMonitor::new))
              .toList();
      listingFailure = null;
    } catch (IOException | RuntimeException e) {
      listingFailure = e.toString();
    }
  }
}
