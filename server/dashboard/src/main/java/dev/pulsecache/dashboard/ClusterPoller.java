package dev.pulsecache.dashboard;

import dev.pulsecache.config.ProcessConfig;
import dev.pulsecache.config.ReplicaConfig;
import dev.pulsecache.http.AdminClient;
import dev.pulsecache.http.CacheRoutes;
import dev.pulsecache.http.CacheRoutes.HotKeyReport;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Scrapes every process on demand, at most once per second. Not thread-safe. */
final class ClusterPoller {
  private static final long MIN_POLL_INTERVAL_NS = 1_000_000_000;
  private static final long SCRAPE_TIMEOUT_S = 3;

  private final String clusterName;
  private final DashboardServer.ProcessSource processSource;
  private final AdminClient client;
  private Map<String, Scrape> scrapesById = Map.of();
  private @Nullable ClusterState state;
  private long stateTimeNs;

  ClusterPoller(
      String clusterName, DashboardServer.ProcessSource processSource, AdminClient client) {
    this.clusterName = clusterName;
    this.processSource = processSource;
    this.client = client;
  }

  ClusterState getState() throws IOException {
    if (state == null || System.nanoTime() - stateTimeNs >= MIN_POLL_INTERVAL_NS) {
      state = pollProcesses(processSource.listProcesses());
      stateTimeNs = System.nanoTime();
    }
    return state;
  }

  private ClusterState pollProcesses(List<ProcessConfig> processes) {
    var responses = processes.stream().map(this::scrapeProcess).toList();
    var newState = new ClusterState(clusterName);
    Map<String, Scrape> newScrapesById = new HashMap<>();
    for (int index = 0; index < processes.size(); index++) {
      ProcessConfig process = processes.get(index);
      Optional<Scrape> response = responses.get(index).join();
      response.ifPresent(scrape -> newScrapesById.put(process.id(), scrape));
      newState.addProcess(process, response.orElse(null), scrapesById.get(process.id()));
    }
    scrapesById = newScrapesById;
    return newState;
  }

  private CompletableFuture<Optional<Scrape>> scrapeProcess(ProcessConfig process) {
    CompletableFuture<HotKeyReport[]> hotKeys =
        process instanceof ReplicaConfig
            ? client.getJson(
                process.adminAddress(), CacheRoutes.HOT_KEYS_PATH, HotKeyReport[].class)
            : CompletableFuture.completedFuture(new HotKeyReport[0]);
    return client
        .getText(process.adminAddress(), "/metrics")
        .thenCombine(
            hotKeys,
            (text, keys) ->
                new Scrape(System.nanoTime(), MetricSeries.parseSamples(text), List.of(keys)))
        .orTimeout(SCRAPE_TIMEOUT_S, TimeUnit.SECONDS)
        .handle((scrape, _) -> Optional.ofNullable(scrape));
  }
}
