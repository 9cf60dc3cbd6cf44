package dev.pulsecache.bench.cluster;

import dev.pulsecache.bench.process.Metric;
import dev.pulsecache.checker.history.Event;
import java.util.Map;
import java.util.Optional;

/**
 * The metrics of one process or host at one time. Those that could not be read are absent.
 *
 * @param pid changes when the counters start again from zero
 */
public record Sample(String sourceId, long pid, long timeNs, Map<Metric, Long> values) {
  /** Returns the event from which the checker decides the memory invariant. */
  public Optional<Event> toMemoryEvent() {
    return Optional.ofNullable(values.get(Metric.RESULT_BYTES))
        .map(
            resultBytes ->
                new Event.MemorySample(
                    sourceId,
                    timeNs,
                    resultBytes,
                    values.getOrDefault(Metric.DEPENDENCY_BYTES, 0L)));
  }
}
