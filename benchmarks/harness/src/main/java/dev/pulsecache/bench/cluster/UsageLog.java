package dev.pulsecache.bench.cluster;

import dev.pulsecache.bench.load.RunClock;
import dev.pulsecache.bench.process.Metric;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The usage of a set of processes or hosts in each second of a run. The increment of a counter is
 * spread over the time since its previous reading, so a late or missed sample causes no spike.
 * Thread-safe.
 */
public final class UsageLog {
  private record Reading(long timeNs, long value) {}

  private static final class Source {
    final NavigableMap<Integer, Usage> seconds = new TreeMap<>();
    final Map<Metric, Reading> readings = new EnumMap<>(Metric.class);
    long pid;
    long startNs;
    long lastSampleNs = Long.MIN_VALUE;
  }

  private final Map<String, Source> sources = new HashMap<>();
  private final NavigableMap<Integer, Usage> totals = new TreeMap<>();
  private int completeUntilS;

  /** Adds a sample, unless its source has a later one. A source's first sample is its baseline. */
  public synchronized void addSample(Sample sample) {
    Source source = sources.computeIfAbsent(sample.sourceId(), _ -> new Source());
    long timeNs = sample.timeNs();
    if (timeNs <= source.lastSampleNs) {
      return;
    }
    if (source.lastSampleNs == Long.MIN_VALUE) {
      source.startNs = timeNs;
    } else if (source.pid != sample.pid()) {
      source.readings.clear();
      source.startNs = Math.max(source.lastSampleNs, timeNs - RunClock.SECOND_NS);
    }
    int second = getSecond(timeNs);
    boolean isFirstOfSecond = second > getSecond(source.lastSampleNs);
    source.pid = sample.pid();
    source.lastSampleNs = timeNs;
    sample
        .values()
        .forEach(
            (metric, value) -> {
              if (metric.getKind() == Metric.Kind.COUNTER) {
                addReading(source, metric, new Reading(timeNs, value));
              } else if (isFirstOfSecond || metric.getKind() == Metric.Kind.PEAK) {
                addValue(source, second - 1, metric, (double) value);
              }
            });
  }

  /** Declares that no more samples will arrive for the seconds before {@code endS}. */
  public synchronized void markComplete(int endS) {
    completeUntilS = Math.max(completeUntilS, endS);
    notifyAll();
  }

  public synchronized void waitUntilComplete(int endS) throws InterruptedException {
    while (completeUntilS < endS) {
      wait();
    }
  }

  /** Returns the usage of all sources in {@code [startS, endS)}. */
  public synchronized Usage getUsage(int startS, int endS) {
    return combineSeconds(totals, startS, endS);
  }

  /** Like {@link #getUsage}, by source. */
  public synchronized Map<String, Usage> getUsageBySource(int startS, int endS) {
    Map<String, Usage> usage = new TreeMap<>();
    sources.forEach((id, source) -> usage.put(id, combineSeconds(source.seconds, startS, endS)));
    return usage;
  }

  private void addReading(Source source, Metric metric, Reading reading) {
    Reading previous = source.readings.getOrDefault(metric, new Reading(source.startNs, 0));
    source.readings.put(metric, reading);
    // A counter of a store leader starts again in each term.
    double increment = (double) Math.max(0, reading.value - previous.value);
    for (long fromNs = previous.timeNs; fromNs < reading.timeNs; ) {
      int second = getSecond(fromNs);
      long toNs = Math.min(reading.timeNs, (second + 1L) * RunClock.SECOND_NS);
      addValue(
          source,
          second,
          metric,
          increment * (double) (toNs - fromNs) / (double) (reading.timeNs - previous.timeNs));
      fromNs = toNs;
    }
  }

  private void addValue(Source source, int second, Metric metric, double value) {
    source.seconds.computeIfAbsent(second, _ -> new Usage()).addValue(metric, value);
    totals.computeIfAbsent(second, _ -> new Usage()).addValue(metric, value);
  }

  private static Usage combineSeconds(NavigableMap<Integer, Usage> seconds, int startS, int endS) {
    var usage = new Usage();
    seconds.subMap(startS, endS).values().forEach(usage::addSecond);
    return usage;
  }

  private static int getSecond(long timeNs) {
    return Math.clamp(
        Math.floorDiv(timeNs, RunClock.SECOND_NS), Integer.MIN_VALUE, Integer.MAX_VALUE);
  }
}
