package dev.pulsecache.scale;

import static java.util.Objects.requireNonNull;

import dev.pulsecache.config.yaml.YamlFiles;
import dev.pulsecache.workload.Overrides;
import dev.pulsecache.workload.StreamSpec;
import dev.pulsecache.workload.StreamSpec.RatePoint;
import dev.pulsecache.workload.Workload;
import dev.pulsecache.workload.WorkloadFile;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A workload that is small enough for one heap, but has all its instances and its full rate.
 *
 * <p>Every 1 / {@code keyShare} neighboring keys are merged into one, and the schedule runs that
 * many times faster. A key is then requested as often, by each point of the schedule, as in the
 * original, so the caches are equally warm. The smallest of the {@code scaled_params} counts
 * tenants, such as shops. It determines which instances call each other, and is kept. See
 * journal/scale-simulation.md for the error of this method.
 *
 * @param file without most of the padding of its responses and rows
 * @param realTimeStartS the time of the schedule from which it is not shortened
 */
record ScaledWorkload(WorkloadFile file, double keyShare, int realTimeStartS) {
  /** The padding and the budget for results are both divided by this. */
  static final int PADDING_DIVISOR = 32;

  /** The requests of a run whose caches fit a heap of 16 GiB. */
  private static final double MAX_REQUEST_COUNT = 6e6;

  /** A parameter up to this is a loop bound or a size, and not a count of keys. */
  private static final long MAX_KEPT_VALUE = 100;

  private static final String ZIPF_CALL = "zipf_index(";

  /** Reads {@code files}. With a null {@code keyShare}, merges keys only as far as needed. */
  static ScaledWorkload read(
      List<Path> files,
      Overrides overrides,
      @Nullable Double keyShare,
      int instanceFactor,
      boolean isRealTimeAfterWarmUp) {
    WorkloadFile original = WorkloadFile.read(files, overrides);
    double share =
        keyShare != null
            ? keyShare
            : 1 / Math.max(1, Math.ceil(countArrivals(original.workload()) / MAX_REQUEST_COUNT));
    Map<String, Object> document =
        asMap(
            YamlFiles.parse(
                "workload", original.mergedText(), root -> requireNonNull(root.toPlainValue())));
    if (share < 1) {
      mergeKeys(document, share);
    }
    for (Map<String, Object> service : listSections(document, "services")) {
      multiplyInteger(service, "instances", instanceFactor);
    }
    for (Map<String, Object> table : listSections(document, "tables")) {
      multiplyInteger(table, "value_bytes", 1.0 / PADDING_DIVISOR);
    }
    for (Map<String, Object> endpoint : listSections(document, "endpoints")) {
      multiplyInteger(endpoint, "response_bytes", 1.0 / PADDING_DIVISOR);
    }
    return new ScaledWorkload(
        WorkloadFile.parse(YamlFiles.format(document), overrides),
        share,
        isRealTimeAfterWarmUp ? original.workload().warmupS() : original.workload().durationS());
  }

  Workload getWorkload() {
    return file.workload();
  }

  /** Returns the simulated time from the start of the traffic to a time of the schedule. */
  long toSimulatedNs(double scheduleTimeS) {
    double shortenedS = Math.min(scheduleTimeS, realTimeStartS);
    return Math.round((shortenedS * keyShare + scheduleTimeS - shortenedS) * 1e9);
  }

  /** Is the inverse of {@link #toSimulatedNs}. */
  long toScheduleNs(long simulatedNs) {
    long shortenedNs = Math.min(simulatedNs, toSimulatedNs(realTimeStartS));
    return Math.round(shortenedNs / keyShare) + simulatedNs - shortenedNs;
  }

  /** Returns the rate of {@code stream} over simulated seconds. */
  List<RatePoint> getRate(StreamSpec stream) {
    List<RatePoint> points = new ArrayList<>();
    for (RatePoint point : stream.rate()) {
      if (!points.isEmpty()
          && points.getLast().timeS() < realTimeStartS
          && point.timeS() > realTimeStartS) {
        points.add(interpolateRate(points.getLast(), point, realTimeStartS));
      }
      points.add(point);
    }
    return points.stream()
        .map(point -> new RatePoint(toSimulatedNs(point.timeS()) / 1e9, point.arrivalsPerSecond()))
        .toList();
  }

  private static RatePoint interpolateRate(RatePoint from, RatePoint to, double timeS) {
    double slope =
        (to.arrivalsPerSecond() - from.arrivalsPerSecond()) / (to.timeS() - from.timeS());
    return new RatePoint(timeS, from.arrivalsPerSecond() + slope * (timeS - from.timeS()));
  }

  private static double countArrivals(Workload workload) {
    double arrivalCount = 0;
    for (StreamSpec stream : workload.streams()) {
      for (int index = 1; index < stream.rate().size(); index++) {
        RatePoint from = stream.rate().get(index - 1);
        RatePoint to = stream.rate().get(index);
        double lengthS = Math.min(to.timeS(), workload.durationS()) - from.timeS();
        if (lengthS > 0) {
          RatePoint end = interpolateRate(from, to, from.timeS() + lengthS);
          arrivalCount += lengthS * (from.arrivalsPerSecond() + end.arrivalsPerSecond()) / 2;
        }
      }
    }
    return arrivalCount;
  }

  private static void mergeKeys(Map<String, Object> document, double share) {
    Map<String, Object> params = asMap(document.getOrDefault("params", new HashMap<>()));
    Set<String> mergedNames = new HashSet<>(params.keySet());
    mergedNames.removeIf(name -> parseNumber(params.get(name)) <= MAX_KEPT_VALUE);
    ((List<?>) document.getOrDefault("scaled_params", List.of()))
        .stream()
            .map(Object::toString)
            .min(Comparator.comparingDouble(name -> parseNumber(params.get(name))))
            .ifPresent(mergedNames::remove);
    Map<String, Long> originalValues = new HashMap<>();
    mergedNames.forEach(name -> originalValues.put(name, (long) parseNumber(params.get(name))));
    for (String section : List.of("tables", "endpoints", "streams")) {
      document.computeIfPresent(
          section,
          (_, value) -> rewriteTexts(value, text -> mergeZipfIndexes(text, originalValues)));
    }
    mergedNames.forEach(name -> multiplyInteger(params, name, share));
    for (Map<String, Object> distribution : listSections(document, "distributions")) {
      // A Zipf density on [q, size + q) keeps its shape if both ends are scaled.
      if ("zipf".equals(distribution.get("type"))
          && mergedNames.contains(String.valueOf(distribution.get("size")))) {
        distribution.put(
            "q",
            BigDecimal.valueOf(parseNumber(distribution.getOrDefault("q", 1)) * share)
                .toPlainString());
      }
    }
  }

  /**
   * Draws each {@code zipf_index(x, NAME)} over the original keys, so that its tail keeps its mass.
   */
  static String mergeZipfIndexes(String expression, Map<String, Long> originalValues) {
    var text = new StringBuilder(expression);
    for (int start = text.lastIndexOf(ZIPF_CALL);
        start >= 0;
        start = text.lastIndexOf(ZIPF_CALL, start - 1)) {
      int end = start + ZIPF_CALL.length();
      for (int depth = 1; depth > 0 && end < text.length(); end++) {
        depth += text.charAt(end) == '(' ? 1 : text.charAt(end) == ')' ? -1 : 0;
      }
      int nameStart = text.lastIndexOf(",", end - 1) + 1;
      String name = text.substring(nameStart, end - 1).strip();
      Long size = originalValues.get(name);
      if (size != null) {
        text.replace(nameStart, end, " %d) * %s // %d)".formatted(size, name, size))
            .insert(start, '(');
      }
    }
    return text.toString();
  }

  private static Object rewriteTexts(Object value, UnaryOperator<String> rewriter) {
    return switch (value) {
      case String text -> rewriter.apply(text);
      case List<?> list -> list.stream().map(element -> rewriteTexts(element, rewriter)).toList();
      case Map<?, ?> _ -> {
        asMap(value).replaceAll((_, field) -> field == null ? null : rewriteTexts(field, rewriter));
        yield value;
      }
      default -> value;
    };
  }

  private static void multiplyInteger(Map<String, Object> fields, String name, double factor) {
    fields.computeIfPresent(
        name, (_, value) -> Math.max(1, Math.round(parseNumber(value) * factor)));
  }

  private static double parseNumber(@Nullable Object value) {
    return Double.parseDouble(String.valueOf(value).replace("_", ""));
  }

  private static List<Map<String, Object>> listSections(Map<String, Object> document, String name) {
    return asMap(document.getOrDefault(name, Map.of())).values().stream()
        .map(ScaledWorkload::asMap)
        .toList();
  }

  @SuppressWarnings("unchecked") // The document was validated as a workload.
  private static Map<String, Object> asMap(Object value) {
    return (Map<String, Object>) value;
  }
}
