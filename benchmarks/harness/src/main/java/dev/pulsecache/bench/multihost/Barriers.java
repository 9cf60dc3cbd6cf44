package dev.pulsecache.bench.multihost;

import dev.pulsecache.bench.load.RunClock;
import dev.pulsecache.bench.multihost.CoordinatorMessages.Arrival;
import java.time.Duration;
import java.util.Collection;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Which participants have reached each {@link Stage}, and which stages are open. Thread-safe. */
final class Barriers {
  private static final int MAX_LISTED_NAME_COUNT = 10;

  private final Map<Stage, Map<String, Arrival>> arrivals = new EnumMap<>(Stage.class);
  private final Set<Stage> openStages = EnumSet.noneOf(Stage.class);
  private final Consumer<String> progressLog;

  Barriers(Consumer<String> progressLog) {
    this.progressLog = progressLog;
  }

  /** Returns whether the barrier is open. */
  synchronized boolean addArrival(Arrival arrival) {
    getArrivals(arrival.stage()).put(arrival.sender().name(), arrival);
    return openStages.contains(arrival.stage());
  }

  synchronized void openBarrier(Stage stage) {
    openStages.add(stage);
  }

  synchronized List<Arrival> listArrivals(Stage stage) {
    return List.copyOf(getArrivals(stage).values());
  }

  /**
   * Waits for the participants, and returns those that have not arrived. A failed start ends the
   * wait, because other hosts may be waiting for the failed processes.
   */
  List<String> waitForArrivals(Stage stage, Collection<String> names, Duration timeout)
      throws InterruptedException {
    var clock = RunClock.startAfter(Duration.ZERO);
    for (int nextLogS = CoordinatorMessages.PROGRESS_INTERVAL_S;
        ;
        Thread.sleep(Duration.ofMillis(50))) {
      List<String> missing = listMissing(stage, names);
      boolean hasFailedStart =
          stage == Stage.READY
              && listArrivals(stage).stream().anyMatch(arrival -> !arrival.problems().isEmpty());
      if (missing.isEmpty() || hasFailedStart || clock.getTimeNs() > timeout.toNanos()) {
        return missing;
      }
      if (clock.getTimeS() > nextLogS) {
        progressLog.accept("waiting for stage " + stage + " of " + formatNames(missing));
        nextLogS += CoordinatorMessages.PROGRESS_INTERVAL_S;
      }
    }
  }

  static String formatNames(List<String> names) {
    int count = Math.min(names.size(), MAX_LISTED_NAME_COUNT);
    return String.join(", ", names.subList(0, count))
        + (count < names.size() ? " and " + (names.size() - count) + " more" : "");
  }

  private synchronized List<String> listMissing(Stage stage, Collection<String> names) {
    return names.stream().filter(name -> !getArrivals(stage).containsKey(name)).toList();
  }

  private Map<String, Arrival> getArrivals(Stage stage) {
    return arrivals.computeIfAbsent(stage, _ -> new TreeMap<>());
  }
}
