package dev.pulsecache.dashboard;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingLong;

import dev.pulsecache.http.AdminClient;
import dev.pulsecache.http.CacheRoutes;
import dev.pulsecache.runtime.diagnostics.WrittenKey;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Finds the key whose writes cause most of each endpoint's misses. Metrics hold no keys, so each
 * poll asks one instance of every service that has such misses, in turn. Not thread-safe.
 */
final class WrittenKeySampler {
  private final AdminClient client;
  private final Deque<List<CompletableFuture<List<WrittenKey>>>> window = new ArrayDeque<>();
  private int pollCount;

  WrittenKeySampler(AdminClient client) {
    this.client = client;
  }

  void requestSamples(List<ProcessMonitor> monitors) {
    pollCount++;
    window.addLast(
        monitors.stream()
            .filter(WrittenKeySampler::hasMissesAfterWrites)
            .collect(groupingBy(ProcessMonitor::getService))
            .values()
            .stream()
            .map(instances -> fetchKeys(instances.get(Math.floorMod(pollCount, instances.size()))))
            .toList());
    if (window.size() > ClusterHistory.WINDOW_POLL_COUNT) {
      window.removeFirst();
    }
  }

  Map<String, String> findKeysByEndpoint() {
    Map<String, String> keys = new HashMap<>();
    window.stream()
        .flatMap(List::stream)
        .flatMap(response -> response.getNow(List.of()).stream())
        .collect(
            groupingBy(
                WrittenKey::endpoint,
                groupingBy(WrittenKey::key, summingLong(WrittenKey::sampleCount))))
        .forEach(
            (endpoint, counts) ->
                keys.put(
                    endpoint,
                    Collections.max(counts.entrySet(), Map.Entry.comparingByValue()).getKey()));
    return keys;
  }

  private CompletableFuture<List<WrittenKey>> fetchKeys(ProcessMonitor monitor) {
    return client
        .getJson(monitor.process.adminAddress(), CacheRoutes.WRITTEN_KEYS_PATH, WrittenKey[].class)
        .handle((keys, _) -> keys == null ? List.of() : List.of(keys));
  }

  private static boolean hasMissesAfterWrites(ProcessMonitor monitor) {
    Map<Figure, Double> rates = monitor.getReading().rates();
    return rates != null
        && rates.keySet().stream()
            .anyMatch(figure -> figure.name().equals("request_fills_total:written"));
  }
}
