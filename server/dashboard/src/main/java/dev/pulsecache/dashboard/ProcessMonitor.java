package dev.pulsecache.dashboard;

import dev.pulsecache.config.InstanceConfig;
import dev.pulsecache.config.ProcessConfig;
import dev.pulsecache.config.ReplicaConfig;
import dev.pulsecache.http.AdminClient;
import dev.pulsecache.http.CacheRoutes;
import dev.pulsecache.http.CacheRoutes.HotKeyReport;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The latest scrape of one process. One thread calls it; responses arrive on others. */
final class ProcessMonitor {
  private static final long SCRAPE_TIMEOUT_S = 3;

  /**
   * The state after a scrape.
   *
   * @param scrape null if the process did not answer, or has not been asked
   * @param rates null until two consecutive scrapes have succeeded
   */
  record Reading(
      boolean isUnreachable, @Nullable Scrape scrape, @Nullable Map<Figure, Double> rates) {
    double getGauge(String name) {
      return scrape == null ? 0 : scrape.getGauge(name);
    }
  }

  final ProcessConfig process;

  private volatile Reading reading = new Reading(false, null, null);
  private CompletableFuture<?> pendingScrape = CompletableFuture.completedFuture(null);

  ProcessMonitor(ProcessConfig process) {
    this.process = process;
  }

  String getService() {
    return process instanceof InstanceConfig instance ? instance.service() : Figure.STORE;
  }

  Reading getReading() {
    return reading;
  }

  /** Starts a scrape unless one is in progress. The future completes with the new reading. */
  CompletableFuture<?> startScrape(AdminClient client, Map<String, Figure> figuresBySeries) {
    if (pendingScrape.isDone()) {
      pendingScrape =
          client
              .getText(process.adminAddress(), "/metrics")
              .thenApply(
                  text ->
                      new Scrape(
                          System.nanoTime(), Scrape.parseSamples(text, figuresBySeries), List.of()))
              .thenCompose(scrape -> addHotKeys(client, scrape))
              .orTimeout(SCRAPE_TIMEOUT_S, TimeUnit.SECONDS)
              .handle((scrape, _) -> reading = createReading(scrape));
    }
    return pendingScrape;
  }

  private CompletableFuture<Scrape> addHotKeys(AdminClient client, Scrape scrape) {
    if (!(process instanceof ReplicaConfig) || scrape.getGauge("store_leader") == 0) {
      return CompletableFuture.completedFuture(scrape);
    }
    return client
        .getJson(process.adminAddress(), CacheRoutes.HOT_KEYS_PATH, HotKeyReport[].class)
        .thenApply(keys -> new Scrape(scrape.timeNs(), scrape.samples(), List.of(keys)));
  }

  private Reading createReading(@Nullable Scrape scrape) {
    Scrape previous = reading.scrape();
    return new Reading(
        scrape == null,
        scrape,
        scrape == null || previous == null ? null : scrape.computeRates(previous));
  }
}
