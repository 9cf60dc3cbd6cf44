package dev.pulsecache.dashboard;

import static java.util.Objects.requireNonNullElse;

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

  /** {@code NOT_READY} excludes the processes that are unready by intent. */
  enum Health {
    READY,
    DRAINED,
    WARMING_UP,
    NOT_READY,
    UNREACHABLE
  }

  /**
   * The state after a scrape.
   *
   * @param scrape null if the process did not answer, or has not been asked
   * @param rates null until two consecutive scrapes have succeeded
   * @param stalledCount the requests of over half a second that are running, or that have ended
   *     since the previous successful scrape
   */
  record Reading(
      boolean isUnreachable,
      @Nullable Scrape scrape,
      @Nullable Map<Figure, Double> rates,
      long stalledCount) {
    double getGauge(String name) {
      return scrape == null ? 0 : scrape.getGauge(name);
    }

    Health getHealth() {
      if (isUnreachable) {
        return Health.UNREACHABLE;
      } else if (getGauge("drained") > 0) {
        return Health.DRAINED;
      } else if (getGauge("gateway_warming_up") > 0) {
        return Health.WARMING_UP;
      }
      return getGauge("not_ready") > 0 ? Health.NOT_READY : Health.READY;
    }
  }

  final ProcessConfig process;

  private volatile Reading reading = new Reading(false, null, null, 0);
  private volatile @Nullable Scrape lastSuccessfulScrape;
  private boolean isScrapeLate;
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

  /**
   * Returns whether the process's present state is unknown. Its reading may still be an old one.
   */
  boolean isSilent() {
    return isScrapeLate || reading.isUnreachable();
  }

  boolean isLeader() {
    return !isSilent() && reading.getGauge("store_leader") > 0;
  }

  void finishPoll() {
    isScrapeLate = !pendingScrape.isDone();
  }

  /**
   * Starts a scrape, unless no poll has used the previous one yet. The future completes with the
   * new reading.
   */
  CompletableFuture<?> startScrape(AdminClient client, Map<String, Figure> figuresBySeries) {
    if (!isScrapeLate) {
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
    if (scrape == null) {
      return new Reading(true, null, null, 0);
    }
    Scrape previous = reading.scrape();
    long stalledCount =
        scrape.countStalledRequests(requireNonNullElse(lastSuccessfulScrape, scrape));
    lastSuccessfulScrape = scrape;
    return new Reading(
        false, scrape, previous == null ? null : scrape.computeRates(previous), stalledCount);
  }
}
