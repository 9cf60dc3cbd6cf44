package dev.pulsecache.dashboard;

import dev.pulsecache.http.Outcomes;
import dev.pulsecache.protocol.Status;
import dev.pulsecache.runtime.call.LatencyHistogram;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The requests to some endpoints. Rates are per second, and a figure with no sample is null.
 *
 * @param rate includes the hits in callers
 * @param hitShare of the reads
 * @param errorRates by status, the requests that an HTTP client would see as 5xx
 * @param readP50Ms like the other latencies, of the requests that reached an instance
 */
record Traffic(
    @Nullable Double rate,
    @Nullable Double hitShare,
    @Nullable Double errorRate,
    Map<String, Double> errorRates,
    @Nullable Double readP50Ms,
    @Nullable Double readP99Ms,
    @Nullable Double writeP99Ms) {
  /** The traffic of processes that cannot be scraped, and whose callers are outside the cluster. */
  static final Traffic UNKNOWN = new Traffic(null, null, null, Map.of(), null, null, null);

  private static final Map<String, String> ERROR_LABELS_BY_SUFFIX = createErrorLabels();

  /** Returns the traffic as the endpoints' own instances count it. */
  static Traffic ofRequests(Map<String, Figures> endpoints, Predicate<String> isWrite) {
    return computeTraffic("request", endpoints, isWrite);
  }

  /** Returns the traffic as its callers count it, which is without latencies. */
  static Traffic ofCalls(Map<String, Figures> endpoints, Predicate<String> isWrite) {
    return computeTraffic("call", endpoints, isWrite);
  }

  private static Traffic computeTraffic(
      String side, Map<String, Figures> endpoints, Predicate<String> isWrite) {
    var reads = new Figures();
    var writes = new Figures();
    endpoints.forEach((name, figures) -> (isWrite.test(name) ? writes : reads).addAll(figures, 1));
    String misses = side + "_misses_total";
    Map<String, Double> errorRates = new TreeMap<>();
    ERROR_LABELS_BY_SUFFIX.forEach(
        (suffix, label) -> {
          double rate = reads.get(side + suffix) + writes.get(side + suffix);
          if (rate > 0) {
            errorRates.put(label, rate);
          }
        });
    double ownHitRate = side.equals("request") ? reads.get("request_hits_total") : 0;
    double hitRate = ownHitRate + reads.get("call_hits_total");
    double readRate = hitRate + reads.sumQualifiers(misses);
    String buckets = side + "_miss_latency_total";
    return new Traffic(
        readRate + writes.sumQualifiers(misses),
        readRate > 0 ? hitRate / readRate : null,
        errorRates.values().stream().mapToDouble(Double::doubleValue).sum(),
        errorRates,
        estimateQuantileMs(reads.getByQualifier(buckets), ownHitRate, 0.5),
        estimateQuantileMs(reads.getByQualifier(buckets), ownHitRate, 0.99),
        estimateQuantileMs(writes.getByQualifier(buckets), 0, 0.99));
  }

  /**
   * Returns the upper limit of the bucket that holds a quantile. Hits are not timed, and count as
   * 0. Above the last finite limit, it returns that limit.
   */
  static @Nullable Double estimateQuantileMs(
      Map<String, Double> cumulativeRates, double hitRate, double quantile) {
    var ratesByLimit = new TreeMap<Double, Double>(Map.of(0.0, 0.0));
    cumulativeRates.forEach(
        (limit, rate) -> {
          if (!limit.equals("+Inf")) {
            ratesByLimit.put(1000 * Double.parseDouble(limit), rate);
          }
        });
    double totalRate = hitRate + cumulativeRates.getOrDefault("+Inf", 0.0);
    if (totalRate == 0) {
      return null;
    }
    return ratesByLimit.entrySet().stream()
        .filter(bucket -> hitRate + bucket.getValue() >= quantile * totalRate)
        .findFirst()
        .map(Map.Entry::getKey)
        .orElse(LatencyHistogram.getMaxLimitMs());
  }

  private static Map<String, String> createErrorLabels() {
    Map<String, String> labels = new HashMap<>();
    for (Status status : Status.values()) {
      String name = status.name().toLowerCase(Locale.ROOT);
      int statusCode = Outcomes.getStatusCode(status);
      if (statusCode >= 500) {
        labels.put("_misses_total:" + name, statusCode + " " + name);
      }
    }
    labels.put("_application_errors_total", "5xx application");
    return labels;
  }
}
